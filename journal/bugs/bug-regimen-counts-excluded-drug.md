# A regimen counted for the drug that its remark excluded

The `web` tester, a model, found that `CAPOX (capecitabine d1-14 monotherapy)` and `FOLFOX w/o oxaliplatin` counted for platinum.

**Cause.** Any schedule in a remark canceled its restriction, and `w/o` was read as "with or without".

**Fix.** Only the word "only" can restrict a schedule, and `w/o` is "without". More schedules are recognized, so `(oxaliplatin only for 6 cycles)` keeps its regimen.

The `imports` tester, a model, found two regressions of that fix. `mFOLFOX6 w/o bolus` counted for nothing, so "without X" is now removed unless X can be a drug of the regimen.
`CAPOX (capecitabine only for 8 cycles)` counted for platinum, so a cycle count is a schedule only for a platinum or an anthracycline.

**Test.** `TestRemarkInRegimenCountsNoAbsentDrug`.
