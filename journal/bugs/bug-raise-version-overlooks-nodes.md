# `raise-version` overlooked the authority and sites, and could lose a coordinator

**Found by** the `operator`, `network` and `recovery` testers, models.

**Symptom.** It exited with 0 while a site was stopped, while an enrolled site ran the first release, and while the authority was outdated, which then withheld
every setting. Beside `add-coordinator` it dropped 5 of 40 additions.

**Cause.** It read the sites' versions from the roster, which is old and lacks a site that was never enabled, and never asked the authority. It edited the
network file without the lock.

**Fix.** Each node states its version when it asks the authority for updates. The command asks the running authority for its own version, and for a contact of
every enrolled site since the command began. That takes up to 5 s in a healthy network. It edits the file under the lock. A local cluster has no authority, and
is still judged by its roster.

**Test.** `internal/identity/authority/versions_test.go`.

## It exited before the sites had the version

**Found by** the `operator` tester, a model. An import in the 6 s after the command still used the earlier rules, and `site status` asked for another import only seconds later.

**Cause.** An import reads the version from the site's copy of the network file, and the command did not wait for its distribution. The warning was true.

**Fix.** The command waits until every enrolled site has reported the digest of the current files, which takes up to two of its 5 s polls. After 24 s it names the other sites in a warning.
With `--force` it does not wait.

**Test.** `TestWaitForSiteFilesNamesASiteWithoutTheCurrentFiles`.
