# Off-target therapies escalated ordinary queries, or led them

Found by the `answers` tester, a model, on local clusters. All four were regressions of [the fix for unlisted uses](bug-standard-therapy-is-off-target.md), or gaps in it.

| symptom | cause | fix |
|---|---|---|
| `LUAD` escalated, because 2% of the patients had a ROS1 fusion and responded to crizotinib | Sites omit courses for an altered target gene, but not for an alternative target, and any better `off_target` row prevented a suggestion | It needs a fifth of the patients, the share from which method version 2 ranked it |
| `her2_therapy` led for PIK3CA from HER2-low patients, and `egfr_inhibitor` for a RET fusion | Any matched alteration let a majority rank an off-target therapy. Packets count only patients with a network therapy, and include alternative targets | Undone. Only the four listed uses remain |
| Rows of 55% and 15% escalated with no visible cause | One site's therapy without a row prevented the suggestion, which also disclosed its result | Undone. A rival needs a row |
| A taxane had a clear lead in prostate cancer with `NBN amplification` or `BRCA wildtype`, although most patients did better on olaparib | An amplification of an alternative target barred the class, and a negative target ruled out a use that needs none | The amplification only fails to select it. In a listed majority use such findings leave it `off_target`, so the answer escalates |

Omitting the courses with an alternative target at the sites would remove the first cause. It was not built: it changes matched sets, so it charges packets again and needs the guard to rule on them.

**Cost.** An unlisted use is never ranked. Below a fifth of the patients another therapy is suggested, and `withheld` names it. The results of a therapy that [one site alone](bug-therapy-of-one-site.md) gives have no part in the choice of the leader.

**Tests.** `TestOffTargetTherapyOfFewPatientsCausesNoEscalation`, `TestUnrelatedAlterationRanksNoOffTargetTherapy`, `TestSmallSitesDoNotUnrankTheMostUsedTherapy` and `TestFindingDoesNotRuleOutAUseWithoutATarget`.
