# Radium-223 was suggested with liver metastases

A model tester found it: also a checkpoint inhibitor with an interstitial lung disease, and interleukin 2 after a transplant.

**Cause.** Each condition listed only the best-known drugs, and no rule read a site of metastases.

**Fix.** Each condition was checked against each drug of the regimen lists. A pair now bars the drug, gives a caution that the headline repeats, or is recorded as unrelated. All of it is model-labelled.

**Test.** `TestEachConditionIsCheckedAgainstEachListedDrug`, `TestHeadlineRepeatsTheCautionOfAMember`.

**Cost.** None measured.
