# An equivocal HER2 stain was decided only by the adjacent statement

**Found by** a model that reproduced a find of the page tester.

**Symptom.** `ER positive, HER2 2+; HER2 FISH negative` and `HER2 2+; ER positive; HER2 FISH negative` were `ERBB2:negative` instead of `ERBB2:low`, which bars the HER2 therapy.

**Cause.** The two results were joined only if they were consecutive statements about HER2 alone.

**Fix.** After the whole text is read, a negative HER2 result is interpreted together with an equivocal one in any clause. If they conflict, as 2+ and 0 do, it is refused.
Each result has the test of its heading; the page tester, a model, found `IHC:` and `FISH:` ignored at first.

**Test.** `TestParseFindingsReadsTheCorpus`.
