# Go clients deepened an overload

**Found by** the field measurements, by a model.

**Symptom.** On separate machines an overload left 310 answers a second. It repeats with 40 sites and 8 coordinators on two cores, which answer about 650
queries a second: of 15,000 calls in 10 s from 2,000 Go clients, 1,686, 2,504 and 1,132 got an answer.

**Cause.** Each client has its own retry budget, which few calls never exhaust. A call made six to eight attempts, and hedges of slow attempts took the credit
of other queries and were then canceled. Each refusal also started a probe that read the store.

**Fix.** After a call's second refusal, a client assumes an overload for 3 s. It then waits for all of `Retry-After`, and hedges only an attempt that has been
silent for 600 ms. Probes use `/readyz`. Alternating with the earlier client on a busy machine, 3,891, 3,289 and 5,074 calls got an answer, and the others 503.

That is still below the capacity, because a refusal costs processor time too. Ending a call at its second refusal gave 4,697 in one run. It was rejected,
because two coordinators of a region that is cut off refuse in the same way.

The refusals that count have the header `Oncopool-Overload`. When any 503 counted, as in these runs, a call lost its hedge after a partition and failed.

**Test.** `TestOverloadGetsFewAttemptsAndOnlySilenceIsHedged` in `client`.
