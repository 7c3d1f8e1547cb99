# Leads in the readers, and what became of each

Model testers of release fc7bf43e listed these without a script. This page records the state of the code for each.

| lead | result |
|---|---|
| A kick-off is always a GET | fixed: a 405 repeats it as a POST |
| `_until`, or a `_typeFilter` on `_lastUpdated` | fixed: refused, as is a [filter against later medications](bugs/bug-struck-cells-and-type-filters-count.md) |
| A requested type that the manifest lacks | fixed: a note |
| A response without a length ends between two lines | fixed: `lost connection without a length` in `TestDownloadSurvivesTheFaultsOfRealServers` |
| An issue `suppressed` of the severity `information` cannot be accepted | fixed: `[warnings]` |
| Trifluridine/tipiracil and ethinyl estradiol in OMOP | fixed in `cases.sql` |
| OMOP Genomic's DNA and RNA concepts beside the protein's | fixed: they yield to it |
| A metastasis is coded 40 days after a course starts | no bug, by reading: the manual requires its record by the start, and a later one can be a relapse under adjuvant therapy |
| Entra ID's access tokens of version 1 have another issuer | no bug: the manual now names the setting |
| A JWK with base64 padding is skipped | it was a bug: `parseKey` now removes the padding, and `TestPaddedKeyIsRead` fails without that |
| A download fills `data_dir` | fixed: a part of the free space is reserved |
| A date from a clock that was ahead is kept | fixed: `TestDateOfAClockThatWasAheadIsNotKept` |
| The officer's page ignores `proxy_url` | no bug: the provider is inside the hospital, and the manual now says so |
| CDS Hooks: a draft's intent, a recurrence beside stage II, neoadjuvant drugs, an abbreviated order | fixed: `TestSelectedOrderGivesItsSettingOrAnUnknownDrugCard`, `TestLaterRelapseStatusNeedsAReviewOfAnEarlyStage`, `TestCardNamesEachMedicationThatIsNoPriorTherapy` |
| A cBioPortal study's other headings | [fixed](bugs/bug-study-ignores-adjuvant-column.md) for the setting, and for a receptor or MSI status in the patient file |
