# A mutation dropped the stain's score beside it

**Found by** the page's fixer, a model: `HER2 mutation; IHC 3+` gave only the mutation, without an error.

**Cause.** A strong stain counted as a measure of the stated alteration. That holds for the BRAF V600E antibody, but not for HER2 or MET.

**Fix.** For those two genes, one item with a sequence change and an IHC or ISH result is refused.

A fifth corpus tester, a model, found the same loss in `ALK-positive with L1196M mutation` and `HER2-positive with L755S mutation`. Both are refused, as is its one misread blind text,
`CALR deletion`, which was a loss of the gene. Of its 563 model-labelled texts 425 were right, 135 refused and 2 doubtful (the second release: 424, 128 and 6, and 5 misread).

**Tests.** The sections on positions and scores, and on a status before a mutation, in `testdata/findings.txt`.
