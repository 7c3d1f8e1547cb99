# A small export without deaths published only survivors

The `imports` tester, a model, found that an export without any death had `alive_12m` withheld only from 20 courses with short follow-up. With 19, it published 100% survival and a note.

**Cause.** The threshold ignored how likely the patients were to die. One lower threshold for all would withhold real sites: among TCGA's sites without a death, ten have 3 to 10 short follow-ups, and the reference counts them.

**Fix.** None of those sites has more than one such course in stage IV. So 3 in stage IV now withhold the endpoint, until `deaths_complete = true`. No TCGA count changes.

**Earlier stages.** Each rule below was applied to TCGA's 41 sites that have successes and no death, and to its 101 sites with a death within a year, after their death column was emptied.
The counts are of rows, in a model of the landmark rules; the condition that over 15% end early holds throughout.

| withheld from | real sites withheld (successes lost) | emptied sites missed (deaths lost) |
|---|---|---|
| 20 short follow-ups, or 3 in stage IV | 0 | 57 (182) |
| 11, or 3 in stage IV (chosen) | 0 | 50 (146) |
| 5, or 3 in stage IV | 5 (57) | 33 (76) |
| 20, or 3 in stage IV or an advanced setting | 3 (41) | 31 (67) |
| 20, or 3 in stage IV, or 2 after a progression | 1 (7) | 37 (105) |
| 1 | 21 (106) | 6 (24) |

No rule on the file's content can close the gap. Emptying the deaths of a small site gives a file that is also the correct export of a site whose patients were lost to follow-up, and one real site has
10 short follow-ups beside 7 successes. Withholding such sites is a wrong count too: it removes only successes, so it lowers the pooled rate (77.4% to 77.0% with the last rule) and departs from the reference.
Only a declaration by every small site would separate them, and a correct file would then no longer import whole without a mapping. So at most 10 courses of a site rest on the note.

**Test.** `TestSmallExportWithoutDeathsInStageFourIsWithheld`. The open case is `TestKnownIssueEarlyStageSiteWithoutDeaths`.
