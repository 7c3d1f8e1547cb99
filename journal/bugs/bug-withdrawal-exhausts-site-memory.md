# A withdrawal ended a site that had a memory limit, and so did every later start

A model tester withdrew one patient at a site of 70,000 that served with 130 MiB, under a limit of 415 MiB. The site ran out of memory. Each start repeated the rebuild and ended too, so queries saved escalations.

**Cause.** The serving process rebuilt the evidence, which takes about seven times the memory of serving. The same held for a new floor, noise or definition, the repeat of a logged rebuild,
the catalog, a paused site's bound, and the lookup of ids on the officer's page. A paused site also kept its last version in memory for good, as the key of that bound.

**Fix.** Each of these is a [task](../site-workers.md) that runs in the command's process or in a worker. A failed worker makes the site defer requests. The switch to the result no longer takes three copies.

**Cost.** The site reads the new version from its file, 0.7 CPU-seconds for 70,000 patients, and the task reads its input likewise. A load takes about 15% more CPU.

**Limit.** A site that restarts before the rebuild has ended counts as offline until it has.

**Test.** `TestSiteDefersRequestsUntilACommandReplacesItsFailedWorker` and the others in `internal/site/worker_test.go`; `TestDecodingInPartsAllocatesLittleMoreThanItsResult`.
