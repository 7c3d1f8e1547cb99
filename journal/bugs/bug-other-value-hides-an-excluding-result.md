# Another value, or its own form, hid a result that excludes a drug

- **Found by** a model tester.
- **How it showed.** A card had neither a qualifier nor a warning for an LVEF of 30% before a "Baseline LVEF", a limit of normal or a future date; for a DPYD variant whose value is only a code; for Karnofsky "30 - Severely disabled"; and for an ECOG beside PD-L1 in one panel.
- **Cause.** Any name with `LVEF` was the measurement, a value without a text was absent, a Karnofsky text was harmless, and a record had only one kind.
- **Fix.** A value for comparison is only a mention, and a future day outdates nothing. A coded value is unread unless it means absent. The leading number of a Karnofsky text can be poor. A Karnofsky value in words is unread. Any Observation also gives the score among its components.
- **Test.** The cases from `limit of an LVEF` to `ECOG beside a marker` of `TestExcludingRecordIsSentOrGivesAWarning`.
- **Cost.** A reduced "Baseline LVEF" gives `Check the chart` in place of the qualifier.
