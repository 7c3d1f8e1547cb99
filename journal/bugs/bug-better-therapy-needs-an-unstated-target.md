# A far better therapy stood unranked below a suggestion

It was a recorded cost of method 4: where records lack a finding, the patients who did well with its drug are counted, and the drug is `off_target`.

**Cause.** Method 4 dropped the rival rule of method 3.

**Fix.** Method 5 escalates and asks for the result if over 20% of the patients had that therapy, and it is clearly ahead of the whole set. Unlike the old rule, stating any result ends the veto. A rarer therapy still vetoes nothing.

**Test.** `TestCommonAndFarBetterTherapyAsksForItsTarget`.

**Cost.** Those queries escalate. Their share on real records was not measured.
