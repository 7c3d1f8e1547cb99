# Rules and warnings skipped the further uses of a class

Found by the `answers` tester, a model, on local clusters. The clinical statements are model-labelled.

| symptom | cause | fix |
|---|---|---|
| `alk_inhibitor` led for MET exon 14 skipping after cabozantinib or amivantamab | The profile kept only the drug's network therapy | It keeps a drug that fails an alternative target |
| ATM in prostate cancer, or HER2-low, became context, and a worse therapy led without a warning | The warning knew only target genes | It names alternative targets too. The order of matching stays, since clients get it without a cancer type |
| `egfr_inhibitor` led beside KRAS G12D in anal cancer without the resistance warning | Only `standard_in` made resistance matter | So do this class's further uses, where it is ranked |
| `parp_inhibitor` led in prostate cancer from patients with ATM, which the context denied | Those patients made the majority | Such a denial leaves it `off_target` |
| MAP2K1 in a histiocytosis had "no targeted therapy" below a leading MEK inhibitor | The finding was not listed | It is |

**Tests.** `TestRulesHoldForFurtherUses`, `TestPriorDrugOfAnotherTherapyFailsAnAlternativeTarget` and `TestUsualTargetIsNamedOnlyAsACause`.
