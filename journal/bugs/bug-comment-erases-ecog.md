# A comment erased an ECOG score

Found by a model tester. "ECOG comment" removed the ECOG of 40 of 40 courses, and "ECOG assessed by" made a name a review item that blocked the import. An ECOG of 4 in a panel, and "KPS 30", were ignored.

Every text under a partly known name counted as an unread score. It now yields to a score of the same day, and a date, a rater or the trial group ECOG-ACRIN is no score. One function selects the scale for an Observation and for its components.

Test: `TestExcludingRecordIsSentOrGivesAWarning`.
