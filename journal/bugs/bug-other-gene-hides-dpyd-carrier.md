# Another gene's normal result hid a DPYD carrier

- **Found by** a model tester.
- **How it showed.** `DPYD*2A: Detected` beside `NAT2 phenotype: Normal metabolizer` gave a fluoropyrimidine without a warning.
- **Cause.** Any component could state that the gene is normal, unless a list of other genes had its name.
- **Fix.** Only the test's own code, or a name that consists of the gene and general words, outweighs an unread component. Letting no phenotype outweigh one was rejected: a laboratory lists benign variants beside its normal phenotype.
  A second try of the tester showed that `*1/*1` still hid c.2846A>T, which has no star name, so only a phenotype outweighs a variant. "DPD test" is now a name of the test.
- **Test.** `unlisted gene` and `three-letter variant` in `TestExcludingRecordIsSentOrGivesAWarning`.
- **Cost.** A normal phenotype under an unusual name, beside an unread value, now gives `Check the chart`.
