# Correcting a regimen dropped its other drugs

The `page` tester, a model, accepted the suggestion for `osimertinib + carboplatn`. The entry became `platinum`, and the failed EGFR inhibitor ranked first.
Suggestions were names of therapies, but the form and the board editor put one in place of the whole entry. A link's finding had the reverse mistake: its first word was replaced, whichever was misspelled.

A suggestion for a prior therapy with several words is now the whole entry with one word corrected from the drug dictionary. A regimen without a near name gets no suggestion. A link's finding takes the coordinator's corrected text.

Cost: one request when a link's finding is corrected. Tests: `TestRegimenCorrectionKeepsTheOtherDrugs`, `TestCorrectionOfALinkOrRegimenChangesOneWord`.
