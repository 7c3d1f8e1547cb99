# Two HER2 entries of the form gave HER2-negative

Found by the web page's tester, a model. `HER2 2+` and `HER2 FISH negative`, each confirmed with Enter, were asked as `ERBB2:negative`, which bars the HER2 therapy. As one text they are `ERBB2:low`.

**Cause.** The form has each entry read alone, and the equivocal stain is then no finding.

**Fix.** The form joins an equivocal HER2 stain with a separate HER2 entry, in either order, and has both read again as one text. The API and the terminal refuse the stain as a biomarker of its own.
A model that repaired the FHIR importer noticed that `HER2 IHC equivocal, ISH negative` was negative too. An equivocal stain is now read as 2+ beside a negative hybridization (`testdata/findings.txt`).

**Cost.** One more interpretation request for such an entry.

**Test.** `TestSeparateHER2EntriesAreOneResult`.
