# Four tests outside the store failed on a starved machine

**Found by** CI, on 32 virtual cores that probably got under half of their time.

**Symptom.** `TestFaultSchedule` failed, and with the race detector `TestRowsResponseHasABoundedSize`, `TestFailedFileOperationAndPowerLoss` and `TestBackupRestoresAfterTheRebuildLogOutgrowsOneRegister`.

**Cause.** Four steps ran at once, and each started 32 packages or 32 parallel tests, so the product's real timeouts decided results.

| test | what took the time | fix |
|---|---|---|
| rows response | Parsing exceeded its 2.5 s. | It runs on simulated time. |
| file faults | A withdrawal in a trial's set-up failed. One goroutine serves the system calls of all trials, and 18 ran at once. | Two run at once. |
| large rebuild log | Encoding 100,000 withdrawals takes 25 s of CPU time with the race detector, beside timeouts of 3 to 30 s. The failure was not reproduced. | It runs only without the detector. |
| fault schedule | CI's log lacked the failed check. On six starved cores only the limit of 3 s for a call failed, in 306 of 83,771 requests. | It runs alone, unchanged. |

**Fix.** `.ci/run` has [three stages](../ci-stages.md), and its output ends with each failure's own lines.

**Test.** The file faults passed twice with the race detector on six cores with about 60% steal, beside other tests. The fault schedule passed on those cores when the host took little of them.
