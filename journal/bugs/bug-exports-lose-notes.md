# Exports and lists hid what qualifies an answer

Model testers found that `--therapy-csv` lacked the note on which of two answers to rely on, and that a list said "60 of 60 patients answered" while the daily limit had cut off the broader queries of eight rows.
The page's CSV lacked the exact answer's warnings and a follow-up's headline, and paper lacked the notes of rows after the twelfth.

**Cause.** Each table built its own cautions, and nothing in a row said that it was incomplete.

**Fix.** `Consultation.ListCautions` serves every table, and `Summary.Incomplete` reaches the row, the pack, the answer and the column `error`. The store keeps no refusal, so a later read says which broader query was not asked.

**Test.** `TestTherapyCSVHasTheNotesAndTheIncompletenessOfAConsultation`, `TestRowThatTheLimitCutsOffIsNoEscalation`, `TestExportOfABroadenedRowHasTheExactAnswersWarnings` and `TestNotesOfUnprintedRowsArePrintedAndAxisLabelsDoNotOverlap`.
