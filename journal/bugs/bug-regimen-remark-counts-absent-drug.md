# A remark in a regimen cell counted a drug that was not given

Found by a model that repaired the same mistake in prior therapies. An import read `FOLFOX (5-FU only)` and `FOLFOX (-oxaliplatin)` with oxaliplatin, `i.e.` as the regimen IE, and `daily ac` as the regimen AC.

The dictionary reads each name in a text as a given drug. `ResolveDrugs` now rewrites those abbreviations first. A regimen whose remark keeps or omits some of its drugs gets a note and counts for no therapy, unless `[drugs]` names it. The wider check for prior therapies was not reused, because it also refuses cells such as `FOLFOX (2 cycles only)`. The cost was not measured.

A later tester of the `imports` fixes, a model, found that `cisplatin + gemcitabine (cisplatin day 1 only)` then counted for no therapy: "only" was applied to the drug. A remark in which it restricts days or cycles now excludes no drug, and later remarks of the cell are examined too. The cost was not measured.

Test: `TestRemarkInRegimenCountsNoAbsentDrug`.
