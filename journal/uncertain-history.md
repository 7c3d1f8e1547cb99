# Histories that leave a failure open, and rows that mix drugs

Model testers showed twelve kinds of wrong answers in which the rules misread a statement. Most had one root: the rules knew only "failed" and "not failed", and "ranked" and "not ranked".
Under either reading of `EGFR TKI` or `adjuvant FOLFOX`, some patient gets a wrong suggestion: the failed drug, or a worse one in place of the standard.

The options were compared on model-labelled cases, which are now in `eligibility/testdata/statements.txt`. No rate on real queries was measured.

| question | options | why |
|---|---|---|
| A name that can mean several drugs | refuse it; read it as all of them; **assess both readings** | Such names are ordinary. "All of them" gave chemotherapy for T790M. A therapy that only one reading bars gets an objection, so a rival must beat it to be suggested |
| Where the extra meaning is stored | a new field; new qualifiers; **affixes that the dictionary skips** | The earlier release refuses unknown qualifiers, and reads `adjuvant oxaliplatin` as it always did. The dictionary itself cannot change, because it is in the definition's digest |
| A class with a barred drug | unrank it; a caution; **an objection, unless the counted patients could not have that drug either** | Unranking lets a worse class lead. The exemption keeps osimertinib's class for a matched T790M, and every query with `after`. 19 cases of `assessments.txt` gained an objection |
| A term with a barred drug | an objection; **a caution** | The list declares its drugs interchangeable. An objection would block carboplatin regimens for every patient who is unfit for cisplatin |
| A class in a barred regimen | an objection; **a caution, and an objection if no other regimen remains** | Packets by class do not count such partners. An objection would block `platinum` in bowel cancer after FOLFIRI, for FOLFOXIRI alone. A consultation has the counts by regimen, and uses them. [This was reversed](bugs/bug-class-suggested-on-barred-regimen.md) |

Wrong guesses:

- "`after` always states a failure." The page proposes carboplatin for a platinum-sensitive relapse, whose standard is platinum.
- "A subclass can follow an order only if one rule names all of its drugs." The HER2 kinase inhibitors are spread over two rules, which gave trastuzumab deruxtecan an objection. Each drug is now looked up by itself.
- "An adjuvant class is any of its drugs." That cast doubt on fulvestrant for most patients with breast cancer.

Costs, from `go test ./internal/method/eligibility -run NONE -bench .`, three alternating runs on one core of a loaded machine:

| assessment | before, ms | after, ms |
|---|---|---|
| 12 classes, no history | 0.12 to 0.14 | 0.12 to 0.13 |
| 12 classes, two prior therapies | 0.12 to 0.13 | 0.36 to 0.37 |
| the lung regimens with their warnings | 1.1 | 1.2 to 1.4 |

The second row assesses the listed regimens too. It runs once for each query, and reads no packet. It took 1.5 ms while it assessed every row, and not only those with a rankable class.
