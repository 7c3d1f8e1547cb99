# CI in stages

CI took 1,395 s instead of 603, and [real timeouts decided tests](bugs/bug-tests-time-out-on-a-starved-machine.md).
The figures here are from six virtual cores with 45 to 65% steal, which also inflates CPU times.

## Scheduling

| option | result |
|---|---|
| longer timeouts or lighter workloads | Not tried: they are what the tests check. |
| `nice` for the steps that compute | Not tried: a host that withholds a virtual core does not see priorities in the guest. |
| one step at a time | Not tried: most tests with real timeouts wait, so the machine would be idle. |
| three stages: computations; real timeouts; the fault schedule alone. `GOMAXPROCS` gives a step 8 cores | Chosen. It costs wall time, because the fault schedule's 6 minutes overlap nothing. |

A package is in the second stage unless the script lists it as computing, so a new one is safe by default.

## Why the fault schedule needs idle cores

On the six cores, 306 of 83,771 requests missed the limit of 3 s, and no other check of the history failed. Most of them fell into the restarts of sites in `rolling-restart`, and the others into a stall of the whole cluster.
A query that needs a restarting site waits for it. A start makes its store calls in sequence, and took 1.3 to 4.9 s there, against about 1.2 s on idle cores.
`rolling-restart` lasted 127 s in that run, 95 s in CI, and 60 s in a later run that passed on the six cores at about 3% steal, with no call over 1.6 s in it.

The first guess was the nice value of 10 with which a site loads its evidence. A build that loaded at the usual priority after a planned stop ran beside the unchanged one, with 10 sites each:

| | mean start, s | longest start, s | calls over the limit |
|---|---|---|---|
| unchanged | 1.57 | 2.63 | 14 |
| usual priority | 1.54 | 2.11 | 4 |

That is one run each, and the mean did not move, so the change was dropped. It may matter for sites larger than these 10,000 patients.

## CPU time

| waste | measured | change |
|---|---|---|
| The token registry's poll formatted 64 keys and copied 64 shards. Tests simulate days of polls. | 8.4 of the API's 18 s | The keys are a table, and the shards are copied on a change. |
| The in-memory store sorted its index for each listing. | 9.9 of the follow-ups' 24 s | It stays sorted. |
| Each test site forced collections of the heap that all of them share, and that heap is small. | 22.3 s for six tests, and 17.6 s after | Only a site that owns its process does so after a load, and the tests use `GOGC=400`. |
| The guard's brute-force checks ran again with the race detector, although they have one goroutine. | about 340 of the package's 550 s without the detector | They run only without it. Its other tests still build versions concurrently under it. |
| All 140 tests of the page ran twice, and their work is the browser's. | 14 s of Go's CPU time in 334 s | The detector gets seven. |

`Definition.Digest` takes 2 to 8% in three packages. A cache in the vocabulary was built and dropped: a mapping's gene aliases change a copy of the vocabulary, which would have kept the old digest.
The first whole run in stages took 28 minutes and about 12,700 CPU-seconds, on a machine that lost a third to a half of its cores and ran other work. The total before was not measured.
It failed only in a new test of the Python client, whose remembered overload of 3 s ended within milliseconds of a call's timeout of 3 s.
Its longest step waited 6 minutes for one test of random board lists, which has one goroutine and takes 14 s without the race detector. It now runs only without it.

A model tester read the changed tests, and found these less strict: those that lost the race detector; the store's `awaitReady`, after which no test cut the power before the end of a recovery was synced (`TestPowerLossBeforeARecoveryIsSynced` and `TestPowerLossBeforeAColdStartIsSynced` now do, and the first fails if a reply does not wait for that fsync);
a polling client whose clock omits the pauses of the test's process; three store tests on real directories, which drop no unsynced write; and `TestRowsResponseHasABoundedSize`, which no longer bounds a time.
The coordinator's tests have no such waste. A fifth of their time is TLS handshakes.

A second whole run failed once in `TestOperationsInAnyOrderKeepThePromises`, with the race detector on starved cores: after a restore the site did not reply for 30 s.
The first guess was a stream that closed, and the test was made to ask again on a new one. That would also hide a site that closes its streams needlessly, so a second reader looked for the cause.
It failed once more with 48 seeds at once on one core, with an open stream and no deferral. The test waited for three attached streams, and sent on that to `c0`, or not at all if there was none.
A slow start dials the fourth coordinator too, so three streams need not include that one. Further starved runs ended the wait with a fourth stream about 30 times, and twice with `c0` unattached, though none failed again.
Delaying the dial of `c0` gives the same failure, with the request never sent, and passes once the harness waits for `c0`. So the cause is inferred and not observed; no run showed a request that a site received and ignored. The test sends each request once again.
