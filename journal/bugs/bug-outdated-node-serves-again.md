# A coordinator that could not store the network file served under the old one again

**Found by** a model tester.

**How it showed.** A coordinator's `network.toml` was a mounted file, and it gave 503 after a change of `default_endpoint`. It then saved answers with the old endpoint:
73 in 20 s after an invalid edit at the authority, 70 in 15 s after a restart without the authority, and 2 after a plain restart.

**Cause.** The failure was only the result of the latest response, in memory. A response without files cleared it, and so did a restart.

**Fix.** The node keeps the digest of the file that it lacks, in the name of an empty file in `data_dir`, and checks that before its role starts.
The failure ends when the node has that file, or has the one that the authority sends. After a failure it reports no digest, so that a revert differs from withheld files.
Waiting for the authority at each start was rejected on paper: no coordinator could then start while the authority is down.

**Test.** `TestWithheldFilesLeaveANodeOutdatedUntilARevert` and `TestRestartLeavesANodeOutdatedUntilItHasTheFile`. The tester's three counts are now 0.

**Cost.** If the operator copies a still later file by hand while the authority is down, the node stays unready until the authority is back.
