# An empty next treatment depended on other patients

Found by the `imports` tester, a model. One filled `next_treatment_day` of an unrelated patient inverted the outcomes of patients whose line 2 had no new drug. A maintenance row of the same stated line overrode an empty cell. A drug with the outcome NE took the response of its replacement.

**Cause.** The importer chose between two derivations by whether any row of the file had a value. It ignored an equal stated line, and read NE as an empty cell.

**Fix.** The header alone now chooses. An empty cell yields to a later line that follows a progression, or that has a new drug and no equal stated line. NE is a response of its own, and a drug that has ended takes none.

The time cost was not measured.

**Why 2 of TCGA's 100 reference rows differ by one success.** TCGA-AZ-6606 has fluorouracil with irinotecan and PD in line 1, then fluorouracil as line 2 on day 106, and an empty `next_treatment_day`.

- The data set's README defines that column as "the start of the first later regimen with a drug that this one lacks", and computes `expected.csv` from it. So the empty cell says that no new drug followed. It does not say that no treatment followed.
- The manual of the second release already had a wider rule: the same drug after over 90 days starts the next line, and none of the exceptions holds after a progression.
  That release counts this course as a failure without the column, and as a success with it (`site check` on the patient's two rows: 1 and 2 successes). The code now gives 1 either way.
- The endpoint stands for lasting benefit, and a course whose best response is PD and that is replaced on day 106 has none.

So the reference is right for its own definition and not for this endpoint's, and the code stays. The many TCGA rows that repeat a drug without a progression still follow the empty cell. The two stomach cancer rows that differed before now agree.

**Tests.** TestOutcomeDoesNotDependOnAnotherPatient, TestCourseKeepsItsOwnFacts.
