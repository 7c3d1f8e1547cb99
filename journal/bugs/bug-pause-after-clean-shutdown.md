# Old directories lose a pause that follows a clean shutdown

**Open.** A model tester stopped a site cleanly, started it while the store was unreachable, and paused it. After a crash, both directories went back to copies from two starts before, and the site sent packets.

**Cause.** [Old directories](bug-both-copies-go-back.md) pause a site unless the store records a clean shutdown. A process that never reaches the store cannot clear that record.

**Why it stays.** The store and both directories are exactly as after a planned rollback of a stopped host. Dropping the exception would pause every such rollback, and would still miss a copy from the last run.

**Test.** `TestKnownIssueOldDirectoriesLoseAPauseThatFollowsACleanShutdown`.
