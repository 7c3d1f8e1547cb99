# A driver or a predictive marker lost its position to TP53

Found by the web page's tester, a model. `HER2+ breast cancer` with `TP53 mutation; PIK3CA mutation` was answered for TP53 and PIK3CA, and a taxane led in place of the HER2 therapy.
In `TP53 mutation; STK11 mutation; TMB high`, the marker became context without a warning.

**Cause.** The findings of a cancer's name were appended after the sort by rank, and all frequent genes and markers below the drivers had one rank.

**Fix.** A name's alterations are sorted with the others. Its negative results still come last, so that `TNBC` displaces no stated finding. TMB, PD-L1, PR and MGMT rank above the frequent genes. Ranking TP53 below those too was tried and undone: it changed which finding a reopened profile keeps matched.

**Cost.** Such texts are matched otherwise than by the earlier release.

**Test.** `TestDecisiveFindingIsMatchedAtAnyPosition`.
