# A refresh without its next treatments passed

Found by the `imports` tester, a model. With every `next_treatment_day` emptied, one TCGA site's packet went from 93/118 to 85/108, with exit code 0. The test of this case had been changed to other columns.

**Cause.** The importer derives most of the lost dates, so too few patients changed for the comparison of courses.

**Fix.** `head.cbor` keeps the value counts of the setting, next treatment, report and end columns, in an optional field. Losing over 25% of one, plus 3, needs `--confirm-changes`. The first import after an upgrade has no counts to compare with. The time cost was not measured.

**Tests.** TestLostColumnNeedsConfirmation, and TestDamagedRefreshOfTCGACoursesIsHeld with its original column.
