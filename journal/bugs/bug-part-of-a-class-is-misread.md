# A prior `third-generation EGFR TKI` did not bar osimertinib

A model tester found it: beside erlotinib that prior therapy got osimertinib suggested, and `first-generation EGFR TKI` alone got chemotherapy for T790M.

**Cause.** The dictionary reads such words as the whole class, and the rules dropped every class that stood beside one of its drugs.

**Fix.** A table of subclasses narrows the class by its words. A class that was written beside a drug keeps a name of its own. What may or may not have failed is compared, with an objection. [The design](../uncertain-history.md) has the options.

**Test.** `TestStatementsReachTheRules`.

**Cost.** A profile with such a name escalates where it earlier got either suggestion.
