# A restore over the old data lost the way to the published version

- **Found by** a model tester, also in a random history.
- **How it showed.** After both backups, a withdrawal, `site restore` without emptying `data_dir`, and a restore of the store, every step of the manual's recovery failed and asked for `--discard-guard-history`. With an empty `data_dir` the steps worked.
- **Cause.** The restore keeps the replaced disk's later settings, which name the published version. The site looked for the rebuilds that lead there only in the store, which had lost them.
- **Fix.** If the store's log lacks that version, the site reads the log of a head in `data_dir/replaced-*`. The digest still proves each repeated rebuild. Dropping the later settings was rejected: the guard would forget the packets of that version.
- **Cost.** One directory listing in such a start. No format changes. The operator must keep the replaced directory until the site is ready.
- **Test.** `TestRestoreInPlaceRepeatsTheRebuildsThatTheStoreLost`.
