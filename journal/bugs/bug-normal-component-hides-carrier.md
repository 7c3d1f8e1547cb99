# A result that excludes a drug was lost without a warning

Found by a model tester. A DPYD panel with one heterozygous variant, `DPD deficiency (CMS/HCC)`, a UGT1A1 variant and an LVEF named `MUGA EF` gave neither a qualifier nor a warning.

One readable component made a whole panel read, variants were skipped, and a name was either known or ignored. Each component must now be read unless the panel states a normal phenotype, and a name that only mentions such a test or condition is unread.

Test: `TestExcludingRecordIsSentOrGivesAWarning`.
