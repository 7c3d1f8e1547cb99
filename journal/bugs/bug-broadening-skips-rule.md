# Broadening lifted or inverted a rule

The `answer` and `followup` testers, both models, found it. A consultation for adenoid cystic carcinoma suggested endocrine therapy, because the parent type holds salivary duct
carcinoma. After broadening from EGFR insFQEA, a note called that sensitizing variant untargeted.

**Cause.** A broader profile has lost the patient's own type, and `cancer_types` accepted any type with one listed descendant. The note tested the class and named the variant.

**Fix.** A wider type no longer meets `cancer_types`, unless a target is matched. Automatic broadening skips the parent type if any therapy's standing would change, and no offered
profile lifts the rule. With the default therapies this costs salivary duct carcinoma and two rare ovarian types their parent step. Recording the patient's type in the broader answer
would have needed a new field in the record, the API and the form. A network's own codes follow their nearest built-in ancestor; before, they passed every rule.

**Test.** `TestBroadeningKeepsCancerTypeRules`, `TestCancerTypeRulesApplyToANetworksOwnCodes`, `TestRulesHoldTogether`.
