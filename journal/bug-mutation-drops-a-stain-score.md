# A mutation dropped the stain's score beside it

**Found by** the page's fixer, a model: `HER2 mutation; IHC 3+` gave only the mutation, without an error.

**Cause.** A strong stain counted as a measure of the stated alteration. That holds for the BRAF V600E antibody, but not for HER2 or MET.

**Fix.** For those two genes, one item with a sequence change and an IHC or ISH result is refused.

**Test.** The section on positions and scores in `testdata/findings.txt`.
