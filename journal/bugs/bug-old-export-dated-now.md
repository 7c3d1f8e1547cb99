# An earlier export was dated now

Found by the `site` and `imports` testers, both models. After one withdrawal, or with one more entry in the mapping, an export that had been imported before got the present time.

Dates were keyed by a hash of the stored records, which lack the withdrawn patients and depend on how the export is read. An import now also records a hash of all exported courses and one of the files' bytes, and any of the three restores a date.
The cost is a second read of the files, not measured. An export that only an earlier release imported has just the first hash.

Tests: `TestEarlierExportKeepsItsDateAfterAWithdrawal`, `TestSameFilesKeepTheirDateHoweverTheyAreRead`.
