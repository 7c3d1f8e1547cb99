# Five texts beside an escalation were incomplete or untrue

Model testers found them. An escalation named no standard for PIK3CA or FOLR1; a contraindication named no therapy; a retry was advised beside a pending follow-up;
"18 of the 20 sites do not record ECOG" was a lower bound; and an answer by class said that nothing targets RET.

**Cause.** Only preferred uses counted as standards. The other texts were written for one context and shown in another.

**Fix.** `is_later_standard` marks a use that is named and requires nothing. The note names its therapy, the terminal omits the advice, method 5 says "At least", and an answer by class names the listed regimen.

**Test.** `TestEscalationNamesAStandardOfALaterLine`, `TestContraindicationNamesItsTherapy`, `TestTextAdvisesNoRetryBesideAPendingFollowUp`, `TestCountOfSitesWithoutADimensionIsALowerBound`, `TestAnswerByClassNamesTheRegimenForAnUntargetedFinding`.

**Cost.** None measured.
