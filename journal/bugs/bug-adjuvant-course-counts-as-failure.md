# `adjuvant FOLFOX` barred the first-line standard, and `ER-low` left no trace

A model tester found it: both texts were accepted, and neither word appeared in the answer.

**Cause.** The drug dictionary skips a setting like a dose. The grammar read a low ER level as positive, and had no term for it.

**Fix.** The canonical prior therapy keeps the setting, and its drugs are compared with an objection. A low level or 1 to 10% gives the term `low positive`, and a caution for endocrine therapy.

**Test.** `TestStatementsReachTheRules`.

**Cost.** The canonical `prior_therapies` of such a request has changed.
