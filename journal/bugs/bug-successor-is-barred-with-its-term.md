# Tamoxifen was `failed` after letrozole

A model tester found it: a worse regimen was suggested. Notes and the table of endpoints also called drugs failed that the patient never had.

**Cause.** A term failed if any of its drugs did, and toremifene is in no order of use. One text served every kind of failure.

**Fix.** A term fails only if one of its drugs was given, or none can follow. Its note names the given drug, and the table says "barred by a prior therapy".

**Test.** `TestEachOrderHoldsInEachList`, `TestFailedTermNamesTheDrugThatWasGiven`, `TestTableOfEndpointsCallsNoUntriedDrugFailed`.

**Cost.** None measured.
