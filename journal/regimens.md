# Regimens as rows

## Problem

Of 25 board questions on real records, 10 needed regimens as rows, 3 a performance status and 2 a history. Regimens in a therapies file overlapped: FOLFIRINOX also counted as FOLFOX.

## Decision

A list is data. A row is a sequence of slots, each a set of interchangeable drugs, and a set of optional drugs. Two rows overlap exactly if the drugs that both permit fill every slot of both,
so the parser proves exclusivity and the order of the rows means nothing. A slot is a component of the clinical rules, as a class already was, so no rule was written twice.

| question | choice | rejected |
|---|---|---|
| overlap | refuse the file | First match wins: a new row would silently take another's courses |
| digest | the built-in lists are frozen and not part of it; a network's own file is | Including them changes every released definition's id, so nodes of two releases could not run together. The price: later built-in lists must arrive as a file |
| rows per list | 63 and `other`, as sets are 64-bit masks | Three lists are full. Wider masks would touch the packet codec and the posterior |
| a failed member of a slot | bars the slot | Keeping the others would rank "aromatase inhibitor" after letrozole on letrozole's results |
| `line` beside `after` | becomes a qualifier, from which broadening restores it | An error would make every client drop it; dropping it would broaden to first-line patients |
| fallback to classes | both levels at once | In sequence it costs a round trip at each step. Concurrently it costs a fourth query per consultation; both levels count as one profile |

The choices were reasoned, and the rejected ones were not built. When classes are shown, their other endpoints still take a second round trip.

## Wrong guesses

The table of patients in `eligibility/testdata/regimens.txt` found two holes in the existing rules. A failed backbone skipped its negative predictors.
Cisplatin's backbone in germ cell tumors also held for an unspecified ovarian cancer, which allowed platinum with gemcitabine in platinum-resistant disease.

Three rules could not be carried over from classes:

- Every later drug of a failed class was required, so "after osimertinib" would escalate wherever few patients had amivantamab. Only the usual successors are required.
- A targeted class is split into rows that can each lack figures, and chemotherapy would then lead. `is_first_choice` requires one of them.
- Single agents get their own rows, with their selected patients: first-line checkpoint inhibitors, durvalumab after chemoradiation, hepatic floxuridine. Each got a rule with `needs_own_row`.

## Measurements

Of 7,559 TCGA courses, 771 have known drugs and fall into `other`, and 413 have an unknown name. In the first count, before seven rows were added or widened, the former were
7% of the courses in lung cancer, 7% in breast, 5% in colorectal, 1% in prostate and 5% in pancreatic cancer. These records predate most targeted drugs.

The evaluation draws 20 sites of 100 patients, 400 times with seed 1. In both regimes `other` has the highest true rate.

| regime | profile | right leading set |
|---|---|---|
| a partner drug decides, by 12 points | by regimen | 100% |
| the earlier treatment decides, by 20 points | with `after` | 100% |
| the same | line 2, with the drug only as a prior therapy | 12.8% |

The leads are large, so this shows that the right patients are compared, not the method's power.

`BenchmarkRegimenQuery` decides and renders one answer of 400 sites, without a cache, in 2.4, 3.3 and 5.9 ms with 12, 30 and 60 used rows of the lung list.
Twelve classes take 0.8 ms. These are single runs on two cores of a shared machine.

Listing each block's used rows once, and summing four dot products of the factorization and the inverse at a time, keep every bit.
Together they took 30 and 60 rows from 2.63–2.72 and 4.78–5.02 ms to 2.44–2.55 and 4.53–4.63 ms, in three alternating runs on an idle core. At 12 rows the difference was within the noise.
They were not timed apart. Of what remains at 12 and 30 rows, 39% renders and hashes the packets document, whose arrays have an element for every row, and 25% sums the packets.
