# A workbook lost rows, sheets and cells

The `imports` tester, a model, found it. A vertical tab in a comment dropped 30 of 40 patients. A second sheet with one renamed heading was skipped,
merged cells and formulas without a result were empty, and dates that a spreadsheet had half converted were read as written. Each import exited with 0
and no remark.

**Cause.** The row iterator of excelize 2.11 discards the XML decoder's errors, and gives neither a cell's type nor the merged ranges. The importer
took whatever it returned for the whole sheet.

**Fix.** `platform/workbook` decodes the parts with `encoding/xml` into sparse rows, and returns every error. It uses excelize only for cell
references and number formats. The importer uses, notes or refuses each sheet and cell. A numeric id keeps its stored value, because withdrawals are
hashes of it, and its displayed text is an alias. Half-converted dates are refused when the pattern has a chance below 1% in a file that only mixes
spellings; a column that is wholly converted shows no pattern. Files that imported before can now be refused. `site check` of 95,000 rows takes 7.4 to
7.7 s of CPU and about 200 MiB, against 5.3 to 6.0 s and 280 MiB before (three alternating runs on a shared machine).

**Test.** `internal/platform/workbook/workbook_test.go` and `internal/ingest/importer/workbook_test.go`.
