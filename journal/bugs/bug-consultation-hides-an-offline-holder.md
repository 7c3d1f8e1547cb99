# A consultation suggested another therapy while a holder was offline

A model tester found it: the answer by class replaced an escalation by regimen, with a coverage of 1. In a second case, it broadened past the missing third site.

**Cause.** The holder's drugs were in no class, so the query by class did not miss it. `too_few_sites` was always read as a lack of patients.

**Fix.** The regimens are shown if they escalate for a holder that neither answer has. Broadening ends if the unheard holders would complete the three sites.

**Test.** `TestClassesDoNotHideAHolderThatTheRegimensLack`, `TestMissingThirdHolderEndsTheBroadening`.

**Cost.** Those consultations escalate until the site returns.

## A holder with a packet by class

A second model tester showed that the first fix was half of one. A site replayed its paid packet by class, and refused the one by regimen for its budget. The classes were shown, without its courses of pemetrexed, which is in no class.
From method 5 on, the regimens are shown whether or not the holder has a packet by class. The same test has that case.
