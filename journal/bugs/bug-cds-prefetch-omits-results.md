# The CDS prefetch omitted results that the service reads

A model tester filled the prefetch from the service's own templates. ECOG 4 was never fetched, so platinum was suggested. A biplane LVEF of 30% and T790M were missed, and a negative plasma test replaced the tumor's result.

**Cause.** The template's list of codes was written apart from the reader, had no Specimen, and could not select the tests that the reader identifies by name. Every test supplied the whole chart.

**Fix.** `ListObservationCodes` joins the reader's own code lists, and both observation searches include Specimens. The optional searches `otherObservations` (no filter) and `medicationStatements` cover the rest, and the card names one that is absent or partial. Removing the filter from the required search was rejected: a long chart exceeds a page, and every call would get 412. Results that disagree while one lacks its Specimen need a review.

**Test.** `TestTemplatesSelectWhatTheChartReads`, `TestTemplatesGiveTheProfileOfTheWholeChart`, `TestFirstPageOfOtherObservationsIsUsedAndNamed` and `TestAbsentSpecimenNeedsAReviewOnlyIfResultsDisagree`, the first three through a mock that executes the templates.

**Cost.** One or two more searches in the health record system for each call, one of up to 2,000 Observations.
