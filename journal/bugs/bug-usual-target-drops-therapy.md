# A cancer type that is defined by its target lost its standard therapy

Found by the `answers` tester, a model, on a local cluster. For `CML` without a biomarker, imatinib had no row, and a chemotherapy at 40% had a clear lead. So it was for ALK-positive anaplastic lymphoma, GIST and hairy cell leukemia.

**Cause.** Sites omit a therapy's courses in patients with an altered target unless a biomarker names it. In these types that is nearly every course.

**Fix.** The therapies of such a target get the standing `presumed_target`, unless the profile matches or denies it, or they have failed. Nothing is suggested unless one of them is ranked,
and the headline and a warning ask for the finding. The list of types is model-labelled.

Adding the finding to the profile was rejected, because exports often state it only in the diagnosis, and those patients would no longer match. Counting the courses at the sites changes matched sets on which the guard has ruled.

**Cost.** One escalation until the finding is entered, or [every one](bug-usual-target-presumed-wrongly.md) if the exports lack it. A network below version 3 gets only the warning.

**Test.** `TestCancerTypeWithAUsualTargetNeedsItsTherapy`.
