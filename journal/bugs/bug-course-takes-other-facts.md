# A course took the start, line or response of another

The `imports` tester, a model, found it, and the `clients` tester the lines above 3. Metastatic nivolumab after adjuvant nivolumab started with the
adjuvant course, so a death after 100 days was alive at 12 months. "adjuvant FOLFOX" was a first line. A stated line 2 was no next treatment of line
1, and line 5 counted in place of line 3. A study copied its patient's one response to every course.

**Cause.** The derivation of regimens saw only drugs and dates, and the table then looked each row up by drug and start. Lines were capped at 3 before
they were compared. A study filled every empty column from the patient's row.

**Fix.** An administration carries its stated line and setting, which end an episode and a regimen, and each row is linked to its regimen by index.
Courses that store one line are put in order of treatment. A patient's response, line, setting or start applies only if the patient has one regimen.
Such studies lose responses that they should not have had.

**Test.** `TestCourseKeepsItsOwnFacts` and `TestStudyFactOfOneCourseIsNotCopiedToOthers`.
