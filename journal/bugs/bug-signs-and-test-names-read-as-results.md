# Hyphens and the names of tests were read as results

**Found by** the corpus tester, a model: 4 of 607 blind texts were misread, and probes of the grammar gave 66 more in nine kinds. The release before had the same 66.

| symptom | cause | fix |
|---|---|---|
| `MMR- deficient` was proficient, `BRCA2 -/-` negative | A minus sign conflicted only with a subject or `positive`. | The statement is also read with a colon, and refused if that differs. |
| `KRAS G12C, -EGFR` had an altered EGFR | A hyphen before a gene was omitted. | It is an error, as is a dash as list marker beside a plus sign. |
| `estrogen- and progesterone receptor positive` was ER-negative | The check needed exactly one later hyphen. | It needs none after `and`. |
| `KRAS, NRAS, BRAF: BRAF V600E` had three altered genes | The repeated gene was merged into the list's last. | A list whose result names a member is refused, also across lines. |
| `Microsatellite instability` above `MLH1 intact` was MSI-high; a table's empty cell was an alteration | A name alone is a finding. | Both are refused. |
| `HER2 2+, FISH for amplification`, `MSI/MSS`, `methylated/unmethylated` | A test or its alternatives counted as a result. | Refused. |
| `EGFR CNV negative` was wildtype | Only some labels and genes were checked. | It is an absent call. |
| `BRAF c.1798G>A, c.1799T>A` was V600E | The untranslated change was dropped. | Refused. |
| `Lung, metastatic adenocarcinoma` was LUAD | Names ignore order and punctuation. | Refused unless the words after the site give the same organ. |
| `HER2 2+; HER2 IHC negative` was HER2-low | Any negative word stood for the hybridization. | A negative stain or sequence conflicts with 2+. |
| `HER2 3+, no mutations detected` and `HER2 3+, FISH not performed` lost their score (the first from the page tester, a model) | A denial or a failed call made the whole clause no finding. | A score that is a finding by itself is refused before another test's result. It is read before a missing hybridization of HER2. |
| `MLH1 intact in immune cells`, `MET IHC normal` and `no actionable KRAS mutation` were normal genes of the tumor | The limiting word was ignored. | The first is refused, and the others are absent calls. |
| `HR+ neuroblastoma` had hormone receptors | HR has one meaning in the lexicon. | Refused for the cancers in which it means high risk. |

A first repair looked only at a hyphen directly after a gene and at a list before a colon. About 550 further probes showed other members of each kind (`MMR IHC- deficient`, `KRAS, NRAS, BRAF (KRAS G12D)`),
and ordinary texts that it refused (`EGFR wild type, CNV negative`, `ER/PR -/-`, `MLH1 and PMS2: loss, MLH1 promoter methylated`). Both are in the tests.

**Cost.** The changelog lists the refused spellings. `HER2 2+ by IHC; HER2 negative` is refused, since its words equal those of `HER2 2+, IHC negative`.

**Later repairs.** Six probes stayed open at first, with two of [a later corpus](bug-copy-number-denial-and-split-fusion.md).
Genes alone between semicolons are how case files list alterations, so they are refused only before a field whose result can be about all of them.
A dash after a period is usually a bullet, so it is refused only within a line. A suspended hyphen after HR, an absent stain before another test,
and a negative HER2 beside a pending hybridization are refused too. A prefix before a repeated gene had [a wider cause](bug-list-takes-a-later-description.md).

**Tests.** The last sections of `testdata/findings.txt` and `testdata/cancer_types.txt`, and `TestEmptyCellOfAPastedTableIsNoAlteration`.
