# A placeholder for the living became an undated death

A model tester wrote 2079-06-06, the last day of SQL Server's `smalldatetime`, as the death date of 30 living patients with 300 days of follow-up.
`alive_12m` fell from 30 of 40 to 0 of 10, with exit code 0.

**Cause.** Every impossible date that was not round counted as a mistyped death, so the living lost their outcome and only the dead remained.

**Fix.** An impossible date that three patients share is a placeholder, in case files and FHIR.

**Test.** `TestImpossibleDeathOfSeveralPatientsIsAPlaceholder`.
