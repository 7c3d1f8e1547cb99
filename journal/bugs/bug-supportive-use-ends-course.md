# Megestrol for cachexia ended a course

The `clients` tester, a model, found it. Lung patients who got megestrol on day 120 had a next treatment, so the success of pembrolizumab fell from
80% to 30%.

**Cause.** The dictionary has one class per drug, whatever the cancer.

**Fix.** Seven drugs with a common other use count only in the tissues whose cancers they treat, by a model-labelled list. Elsewhere they are skipped
with a remark, unless the mapping names them. 
In a cancer that it also treats, the text or the row decides. Megestrol from 400 mg or as a suspension, and any drug "for appetite" or "for arthritis", is supportive. A therapy, a line, a response or a FHIR reason makes it a treatment.
Without either sign, the regimens are derived with and without the drug, and only what agrees is kept. That also covers methotrexate and octreotide. It costs the courses of such drugs that have only dates, until the mapping names them.

The `imports` tester, a model, then found that `osimertinib (acne)` had become supportive, and that the reason "Cancer cachexia" counted as the cancer. A purpose now needs "for", unless it is the drug's usual other use, and a symptom is no cancer reason.

**Tests.** `TestDrugWithAnotherUseDependsOnTheCancerType`, `TestDrugWithAnotherUseEndsACourseOnlyAsATreatment`, `TestDoseWithoutAReasonMayBeSupportive`.
