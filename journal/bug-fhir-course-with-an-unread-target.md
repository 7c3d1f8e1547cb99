# A FHIR course counted without its unread target

Found by the imports tester, a model. Ten patients on osimertinib whose EGFR result was reported and left out counted as responders in a query for lung adenocarcinoma without biomarkers.

**Cause.** Only the reader of case files gave a course its unread genes. The FHIR import used them for no more than the note.

**Fix.** A history carries the first date of each gene's unread result. A course after it is dropped if its therapy targets the gene and no alteration of the gene holds.
The genes are stored with the other courses, so a later definition gives the same counts as an import.
A test of a gene's antigen, as in mCODE's own example, was unread too; it is now an expression, so that example keeps its course.

**Test.** `TestCourseIsDroppedIfAResultOfItsTargetIsUnread`.
