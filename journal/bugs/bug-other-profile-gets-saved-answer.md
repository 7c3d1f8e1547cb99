# Another profile got an answer saved before network version 3

**Found by** the `ops` tester, a model, in the fix of [the identical request](bug-identical-request-refused.md). `TNBC`, which matches on ER and ERBB2, got the answer of a
breast profile that had matched on ER and PR. `Stage IV LUAD` with stage II got the answer for stage II.

**Cause.** The term-by-term comparison for a record without a request digest let the record decide which findings of a diagnosis were matched, and it
ignored the stage in the diagnosis if the request also had a `stage`. It also took stage 0 for no stage.

**Fix.** The request alone decides the matched findings, in the order of the diagnosis. Both stages must be that of the record, and stage 0 matches none.
The comparison still runs for valid requests, because the first release arranged `TNBC` with `ERBB2 low` otherwise than today's does.

**Cost.** A request with stage 0 that an earlier release accepted gets 422; `GET` returns its answer.

**Test.** `TestOtherProfileDoesNotMatchARecordWithoutRequestDigest`.
