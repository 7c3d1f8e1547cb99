# A small export without deaths published only survivors

The `imports` tester, a model, found that an export without any death had `alive_12m` withheld only from 20 courses with short follow-up. With 19, it published 100% survival and a note.

**Cause.** The threshold ignored how likely the patients were to die. One lower threshold for all would withhold real sites: among TCGA's sites without a death, ten have 3 to 10 short follow-ups, and the reference counts them.

**Fix.** None of those sites has more than one such course in stage IV. So 3 in stage IV now withhold the endpoint, until `deaths_complete = true`. No TCGA count changes.
A small export of earlier stages still gets only the note, because its content equals that of a real site whose patients are alive.

**Test.** `TestSmallExportWithoutDeathsInStageFourIsWithheld`. The open case is `TestKnownIssueEarlyStageSiteWithoutDeaths`.
