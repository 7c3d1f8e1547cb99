# The form sent values of an earlier patient

Model testers found a saved query with the previous patient's `context_cancer_type`, which nothing showed, and an untreated patient who was asked "after osimertinib".
A repeated therapy did not become the latest one, a partial answer stood beside another patient's form, and removing a link's token turned `ER PR negative` into ER positive.

**Cause.** An opened answer filled the form with its canonical profile, including the page's own proposal and a field without a control. The tab's record of what was entered was found only under the exact id, and only after the last response.
The link's other parameters were encoded again, with `+` for a space.

**Fix.** Every derived id restores what was entered, with the first response. Otherwise the patient's own type is shown with a button that removes it, and a derived `after` ends when the prior therapies change. The link keeps its text.

**Test.** `TestRequestEqualsTheVisibleFormAfterRandomActions` and the other tests of `web/next_patient_test.go`.
