# Classes without a listed regimen

## Problem

The demo suggested taxanes for mesothelioma. The [second board trial](second-board-trial.md) had blamed the generator, and changed nothing.

| suspect | finding |
|---|---|
| the diagnosis mapping, or broadening | Neither: the exact query for `PLMESO` gives the suggestion |
| the synthetic data | It supplies the courses: mesothelioma has a generic mix with 25% taxanes, and every cancer type has about 0.3% of each other class |
| the rules | **The cause.** A drug without a `use` was given anywhere, which held for every cytotoxic class |

Real records can do the same. Of TCGA's 92 mesothelioma courses none has a taxane, but its kidney cancers have 8 courses with a fluoropyrimidine, and its liver cancers 4 with an alkylating agent.
A row of five patients has a wide interval, so it joins a leading set by chance. The standards pemetrexed and gemcitabine are in no default class, so such a row can also be the only one left.

## Options

The demo was asked 297 queries by class: 33 cancer types and 3 endpoints, without a line, in line 1 and after platinum. The counts are of one run each; the first and the last were repeated, with the same totals.

| option | suggestions | with a class that the type's regimen list lacks |
|---|---|---|
| before | 84 | 16, in 7 cancer types |
| compare such a class, and escalate if it leads (commit c93c0af0) | 68 | 0 |
| **unrank it, unless most patients received it; then escalate if it leads** | 81 | 0 |
| a `use` for each cytotoxic class and cancer type | not built: the regimen lists already declare that, and a network can change them | |
| give the generator a realistic mix | not built: it hides the fault, and changes the data of every benchmark | |

The wrong guess was that an objection alone would be nearly free, since such a class should rarely lead. Its small rows joined sets that were otherwise right, such as `anti_vegf` in GIST, and the whole answer escalated.
Always unranking would let a worse therapy lead in a subtype whose standard its organ's list lacks, as FOLFOX is in mucinous ovarian cancer. The majority test, which `needs_majority` already had, covers that.

Five suggestions for colorectal cancer became escalations. In the one that was read, the set had been better only than an eligible `taxane` row, which is no comparison that a board makes.
Method 3 has no objections, so it always unranks such a class.

## The cost at 400 sites

The choice was made on the demo's count alone, and the second wrong guess was that a minor row changes nothing else. `oncopool evaluate --seed 73019 --studies closing` showed otherwise:

| option | answers with `missing_could_change_top`, target 9% | queries that wait | needless escalations |
|---|---|---|---|
| before | 6.9% | 0.43% | 0.030% |
| compare, and escalate if it leads | 9.3% | 0.46% | 0.037% |
| **unrank, unless most patients received it** | 10.6% | 0.46% | 0.036% |

Both miss that target, and meet the ten others, so the one with more suggestions stayed. The causes are inferred from the code, and were not measured.
A suggestion needs a significant difference among the eligible therapies, which these poor rows had often supplied, so more answers are now near that threshold.
With the objection, a missing site could instead add a small row to the set, which had changed no status before.
The two later runs also have the rules for ECOG 3 and 4, which the study's profiles do not state.

The calibration and confounding studies gave the same figures for every target. In the privacy study of 60 sites, figures moved by up to 0.7 points, and the same four targets are missed.
The studies of withholding, of noise, of privacy at 400 sites and of closing with small sites were not repeated.

## Limits

The lists are model-labelled, and one regimen admits its class for a whole organ: `platinum` is still ranked in clear cell kidney cancer, because the list has it for rarer tumors.
