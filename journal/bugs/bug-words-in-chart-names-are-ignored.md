# Words in the name of a test or Condition were ignored

Found by a model's audit of about 170 names of tests and Conditions. `MSI stable: Detected` was MSI-high, `HER2 low status: Positive` and `HER2 heterogeneity status: Present` were HER2-positive, and `KRAS and NRAS gene mutation: Detected` was KRAS. `EGFR exon 19 deletion` and `BRCA1/2 mutation` were not read at all. "Metastatic bone disease", "Metastatic cancer" and "Liver metastases, possible progression" left an early stage.

**Cause.** A name was matched by its first words, and the value then stood for the marker's usual positive result. A word of doubt anywhere in a Condition's name cancelled its metastasis.

**Fix.** A category or threshold in a test's name goes to the profile grammar if the value confirms it, and is unreadable if the value denies it. A test of several genes is read by the grammar, or reported for each gene. Any confirmed mention of a metastasis counts, and a metastatic cancer without a site or translation outdates the stage of every cancer of the chart. Names remain free text, so a word outside these patterns is still ignored. The time cost was not measured.

**Tests.** `TestWordsInATestNameApplyToItsValue`, `TestLaterSpreadOutdatesAnEarlyStage`.
