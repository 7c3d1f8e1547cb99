# `network define` and `token resume` blamed the store while they waited for a site

**Found by** a model tester. At `--timeout` both reported that no store node was connected, although all were ready.

**Cause.** The loops slept past the timeout, and returned the error of the next read, whose client the same timeout had closed.

**Fix.** A timeout between two reads names the sites that are not prepared. One that falls within a read still names the store.

**Test.** `TestTimeoutOfASwitchDoesNotBlameTheStore`.
