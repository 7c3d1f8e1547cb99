# Two HER2 entries of the form gave HER2-negative

Found by the web page's tester, a model. `HER2 2+` and `HER2 FISH negative`, each confirmed with Enter, were asked as `ERBB2:negative`, which bars the HER2 therapy. As one text they are `ERBB2:low`.

**Cause.** The form has each entry read alone, and the equivocal stain is then no finding.

**Fix.** The form joins an equivocal HER2 stain with a separate HER2 entry, in either order, and has both read again as one text. The API and the terminal refuse the stain as a biomarker of its own.
A model that repaired the FHIR importer noticed that `HER2 IHC equivocal, ISH negative` was negative too. An equivocal stain is now read as 2+ beside a negative hybridization (`testdata/findings.txt`).

That join was a special case, and the next page tester, a model, found two more: `ER positive, HER2 2+` before `HER2 FISH negative`, and `EGFR` before `wild type`, which asked for any EGFR alteration.
The form now has no rule about HER2. It has each entry read together with each earlier one, joined as the cells of a board list are, and keeps the joint text if that gives a new finding,
or if an entry without a finding puts the one before it in doubt. It keeps other refusals of the joint text out, because `EGFR` and `ALK negative` are two findings when they are entered separately.

A third page tester found that this reversed `HER2 amplification` before `NGS negative`, refused `TP53` before `BRAF V600E not detected`, and missed a result before its gene or after a removal.
Now only a gene alone takes a later result. An entry that names its own gene or test stays separate from a complete finding, and any other bare result refuses the finding before or after it.

**Cost.** One more interpretation request for each earlier entry, all at once.

**Tests.** `TestSeparateHER2EntriesAreOneResult`, `TestEntriesAreReadTogetherIfThatChangesTheirMeaning`, `TestRemovedItemDoesNotChangeALaterEntry`.
