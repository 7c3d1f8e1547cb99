# `standard_in` and an alternative target skipped the variant rules

The `answers` tester, a model, found both. With `standard_in=GIST`, imatinib led for PDGFRA D842V despite `except=PDGFRA:D842V`. A PALB2 amplification got the PARP inhibitor from patients with a truncating variant.

**Cause.** Whatever selected a therapy also waived its exceptions. That suits only a default class in its standard cancers, such as the EGFR antibodies in colon cancer.
Alternative targets had no exceptions, and were not compared with the patient's own variant.

**Fix.** A network's own rules hold in every cancer type. Alternative targets pass through `except`, and a matched gene that includes one needs it in the patient, which also covers a ROS1 amplification.
The same mistake let a targeted variant waive an `except` in another gene, as in `cetuximab EGFR except=KRAS`. The suggestions lost were not measured.

**Test.** `TestEveryRuleCombinesWithEveryOther` crosses all 256 subsets of eight rules with 90 patients and up to four placements of their findings.
`TestDefaultClassCombinesItsTargetsAndExceptions` does so for the PARP inhibitor.
