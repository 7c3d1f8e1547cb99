# An ended pause returned after a downgrade and an upgrade

- **Found by** a model tester, who paused a site without the store, enabled it, ran the earlier release, and upgraded again. The site then refused every query.
- **Cause.** A coordinator keeps its [copy of a pause](../pause-copies.md) for good, and only the stamp in the settings covered it. The earlier release drops that field.
- **Fix.** `data_dir` also has the stamp in `pause-stamp.cbor`, which that release leaves alone. It is written once the marker or the settings there have the pause, so a rollback of the directory removes both.
  Deleting the copies was rejected, because a coordinator can be down at that time.
- **Cost.** One more synced file for each pause.
- **Test.** `TestCopyOfAnEndedPauseHasNoEffectAfterADowngrade`.
