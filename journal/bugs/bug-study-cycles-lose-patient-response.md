# A study's cycles counted as several courses

Found by the `imports` tester, a model. A patient with one regimen and a row per cycle lost the patient file's response, unless treated for at most 28 days. A patient's early stage also applied to every later line.

**Cause.** The check compared the starts of rows, and not of regimens.

**Fix.** It now derives the regimens. An adjuvant setting is never removed. A stage below IV applies to the first regimen only, so more stages are unknown. The time cost was not measured.

**Tests.** TestStudyPatientFactsFollowRegimensAndNotRows.
