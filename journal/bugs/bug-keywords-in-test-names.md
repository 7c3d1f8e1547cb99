# Keywords in a test's name changed or hid its result

Found by the imports tester, a model. "HER2 status - Positive / Negative: Positive" was read as negative, "MSI-L: Detected" as high, and
"ALK/ROS1/RET fusion panel: Detected" as an ALK fusion. An MSI test with "mutation" in its name vanished, and "VUS not reported" dropped EGFR L858R.

Each rule searched the name for one keyword and ignored the other words, so each had a wrong case. Now `splitName` classifies every word as a gene, a method or specimen,
a category, or unknown. A value that names its result needs no word of the name. "Positive" and "detected" are read only if no word is unknown; a LOINC code
excuses unknown words beside "Positive" and "Negative". Any other Observation that mentions a gene or marker gets a note, and a review card if a therapy depends on the gene.
Symbols with other clinical meanings (EGFR, PR, MET, ALK, MMR) count only beside a word of genetics, or as the whole name.

Fixed with it: the interpretation "unknown" removed a marker, a pathogenic diagnostic implication was ignored, "Focal amplification" was unclassified,
a negative PD-L1 threshold withdrew a lower score, and the components of a panel with a value were ignored. A variant with only a change type, or an unreadable significance, now needs a review.
In studies, "Primary (matched normal)" was a normal sample, and the copy number ".2" an amplification.

The cost: an uncoded test with an unlisted word, such as a laboratory's name, and a positive or negative value is left out with a note. Time was not measured.
Tests: `TestNameDecidesOnlyIfEveryWordIsAccountedFor`, `TestResultIsReadWithItsContext`, `TestControlOfATumorSampleDoesNotMakeItNormal`, `TestInvalidStudyNamesTheCause`.
