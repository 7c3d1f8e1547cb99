# A board list asked a gene's stain as any alteration

**Found by** the `web` tester, a model. A regression of b0bd2d1.

**Symptom.** `EGFR` with `Positive by IHC` or `Positive (FISH)` in a column of results was asked as any EGFR alteration. So was `Positive` under `IHC result`, or beside `IHC` under Method.

**Cause.** A positive result counted as a confirmation and was not read, whatever its method.

**Fix.** IHC and FISH confirm only a finding that names its kind, such as `ALK fusion`, or ER and PR. Beside a gene alone, the list is refused.

**Cost.** Of 168 lists, 24 are newly refused, each with a name alone and IHC or FISH. Write `ALK positive by FISH` in one cell.

**Second repair.** The tester then found that `IHC (3C6)`, `c-MET` and headings such as Methodology passed, and that `Fusion detected`, `Mutated` or `Positive` was dropped where it narrows the gene, as for HER2.
These are refused. Two gene symbols with a hyphen, such as `BCR-ABL1`, are a fusion, and pass again.
Of 137 lists, 26 are newly refused, each of which had been asked as any alteration. `ALK` with `Positive` is one of them.

**Open.** `TestKnownIssuePositiveStainWithoutAMethodIsDropped`. The page has no grammar, and lists only the usual markers. Refusing `Positive` beside every gene would refuse EGFR and KRAS too.

**Tests.** `TestStainOfAGeneAloneIsRefused`, `TestResultThatNarrowsAGeneIsRefused`.
