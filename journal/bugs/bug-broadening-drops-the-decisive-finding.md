# Broadening kept ALK R65C and dropped KRAS G12D

A model tester found it: PIK3CA likewise displaced RAS wild-type in bowel cancer, and a cholangiocarcinoma was broadened to a precursor lesion.

**Cause.** Any alteration of a target gene had one rank in every cancer type, and the dropped finding was never tried. The parent type was OncoTree's, whatever it is.

**Fix.** A finding that a rule of the cancer type names comes first, and a substitution that is no hotspot comes later. The step `other_finding` tries the dropped one. Precursors and several mixed parents are skipped.

**Test.** `TestBroadeningKeepsTheFindingThatDecidesInTheCancerType`, `TestNoProfileIsBroadenedToAPrecursorLesion`.

**Cost.** Up to two more queries in a consultation.

The earlier therapy was also dropped before a second finding that selects no therapy. It now outlasts one (`TestHistoryOutlastsAFindingThatSelectsNoTherapy`).
