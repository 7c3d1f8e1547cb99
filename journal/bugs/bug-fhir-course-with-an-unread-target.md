# A FHIR course counted without its unread target

Found by the imports tester, a model. Ten patients on osimertinib whose EGFR result was reported and left out counted as responders in a query for lung adenocarcinoma without biomarkers.

**Cause.** Only the reader of case files gave a course its unread genes. The FHIR import used them for no more than the note.

**Fix.** A history carries the first date of each gene's unread result. A course after it is dropped if its therapy targets the gene.
The genes are stored with the other courses, so a later definition gives the same counts as an import.
A test of a gene's antigen, as in mCODE's own example, was unread too; it is now an expression, so that example keeps its course.

The next imports tester, a model, found that this dropped too much: HER2-low patients with a ratio, BRCA2 carriers with a summary of both genes, and cetuximab in colon cancer beside any mention of EGFR.
Letting any result of the gene, or a standard use, keep the course brought wrong counts back, as a third tester showed: an unread ERBB2 mutation beside HER2 0, and an unread BRCA2 variant in ovarian cancer.
So those two exceptions hold only for an unread score or mention, never for a test of variants. The standard use follows the definition at the time of the import.

The `imports` tester, a model, then lost a cetuximab course after an EGFR test was corrected to "Not detected". A correction replaced only findings, so an unread first version kept its gene.
A negative result of the same test and sample with a later status now clears it, for CDS Hooks too. A correction that is unread only for a remark such as "(previously reported as detected)" counts as a mention.

A variant without a gene symbol dropped nothing, so osimertinib counted without its finding. It is now a mention of the targets of each therapy for which the course has no result,
by the definition at the time of the import. A first version also dropped crizotinib beside a ROS1 fusion, and courses beside the summary "No variants detected"; both are kept.
A comment that only recommends a first test of genes no longer drops a course.

**Open.** Any other comment on a mutation of the target drops the course, since it cannot be told from a result in free text: "Consider EGFR T790M testing" implies one.
So does a summary such as "BRCA mutation analysis: See report" beside a variant of another gene.
If a new target drops over a tenth of the patients, the next import of the same export needs `--confirm-removals`, as for case files.

**Tests.** `TestCourseIsDroppedIfAResultOfItsTargetIsUnread`, `TestUnreadTargetKeepsATherapyThatIsStandardWithoutIt`, `TestKnownIssueCommentOnATargetDropsItsCourse`.

The `imports` tester, a model, found two variants without a symbol that kept their course: one with the change in its value, and one dated over a year before the onset. Neither was marked as an unnamed variant.
Both are now (`TestCourseIsDroppedIfAResultOfItsTargetIsUnread`, `TestVariantWithoutASymbolBeforeTheOnsetIsUnread`).

**Open.** The gene `CDKN2A/B` is no symbol, so it drops a targeted course without a result of its target, with a remark (`TestKnownIssueGenePairDropsATargetedCourse`). No fix was tried, since it would guess genes from free text.
