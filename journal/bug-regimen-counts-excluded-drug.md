# A regimen counted for the drug that its remark excluded

The `web` tester, a model, found that `CAPOX (capecitabine d1-14 monotherapy)` and `FOLFOX w/o oxaliplatin` counted for platinum.

**Cause.** Any schedule in a remark canceled its restriction, and `w/o` was read as "with or without".

**Fix.** Only the word "only" can restrict a schedule, and `w/o` is "without". More schedules are recognized, so `(oxaliplatin only for 6 cycles)` keeps its regimen.

**Test.** `TestRemarkInRegimenCountsNoAbsentDrug`.
