# A missing site outweighed a few comparisons, and the result changed without a flag

Found by the `answers` tester, a model, on local clusters. One of 14 sites was stopped. It had 4 to 8 patients, with failures of the leader and responses to a rival.
In 5 of 5 such cohorts a therapy was suggested without `missing_could_change_top`. The complete answer escalated in 4, and had another leader in 1.
A pause of 0.8 s sufficed, since the gather closed as `stable` without the site. Release af72ff6 has the bug too.

With a stopped site that was built to be extreme, 18 of 115 changed results had no flag. With an ordinary one, all 87 had it.

**Cause.** The test of deviant sites shifted rates by shares of the pooled courses. A comparison within a site weighs more where few sites compare: leads of 20 and 30 points vanished.
The site can also create a disagreement between sites, or raise an unranked rival. [Testing two shifts together](bug-missing-site-moves-two-therapies.md) flagged none of the five cohorts.

**Fix.** Where comparisons are few, the method fits and decides again with a hypothetical packet for each missing site. The packets divide the site's bound, in eighths, between
failures of the leader and responses to one rival. Another result sets the flag, makes the gather wait, and escalates sparse evidence, like the other tests of deviant sites.
Comparisons are few if under 20 sites or 1,000 patients compare the leader, or under 10 sites a ranked rival.

## Options

A throwaway generator drew 2,500 networks per size, with 3 to 8 patients per site and 1 or 3 strata, and completed each with 30 random extreme contents of its late sites.
The first three columns count the changed suggestions without a flag. The last two are the flagged shares of the property test on uneven networks (seed 101) and of `evaluate` (seed 8101).

| option | 1 late of 10–20 | 1 of 20–80 | 3 of 20–80 | uneven | `evaluate` |
|---|---|---|---|---|---|
| before | 382 of 12,633 | 904 of 12,207 | 546 of 15,198 | 17.3% | 5.8% |
| flag `case_mix` answers from a missing part of 5% | 19, with 97% flagged | 810 | 335 | 17.8% | 5.9% |
| shift the lead by the share of the comparisons | 268 | 860 | 518 | 17.5% | 5.8% |
| refit with an even split, and rivals with courses | 2 | 20 | 226 | 18.6% | not run |
| refit in quarters, also with unused rivals | 0 | 1 | 2 | 18.7% | 85% |
| the same from 5% of the comparisons | 25 | 325 | 10 | 18.1% | 5.9% |
| the same from 3% | 0 | 61 | 2 | 18.5% | 6.5% |
| the same below 100 comparing sites | 0 | 1 | 2 | 18.7% | 6.3%, but 70% with `--sites 100` |
| the same below 20 | 0 | 223 | 265 | not run | 31% with `--sites 100`, as before |
| the same below 20 sites or 1,000 patients | 0 | 1 | 2 | not run | 32.5% with `--sites 100` |

On 400 sites, every option that ran left the needless escalations at 0.088%, and the unflagged differences at 0.006 or 0.007%, apart from 0.002% for the unlimited refit.
The last option was kept, with two changes. Quarters missed 5 of 1,500 networks in the exhaustive test, so it uses eighths. Three sites missed 727 of 25,375 changes by six late sites, so it uses all.

## Result and cost

On a new seed (202), before → after:

| late sites | changed without a flag | suggestions flagged |
|---|---|---|
| 1 of 10–20 | 360 → 0 of 12,753 | 54 → 66% |
| 1 of 20–80 | 721 → 0 of 12,458 | 34 → 46% |
| 3 of 20–80 | 553 → 5 of 15,243 | 78 → 92% |
| 6 of 60–200 | 3,245 → 3 of 24,866 | 70 → 99% |
| 2 of 10–80, with up to 60 patients per site | 1,592 → 355 of 15,346 | 66 → 82% |

With ordinary contents, 28 changes had no flag before, and none after. Nearly all the flagged suggestions wait for the late sites.
With random outages, on new seeds (202 for the uneven networks, and 8103 with 5,000 queries of `evaluate`):

| network | flagged | waits for the deadline | needless escalations | changed without a flag |
|---|---|---|---|---|
| uneven, 5 to 80 sites | 17.9 → 19.0% | | 0.375 → 0.379% | 0.002 → 0.002% |
| 40 sites, up to 15,000 cases | 29.7 → 31.1% | 9.9 → 10.4% | 1.6 → 1.6% | 0 → 0 |
| 100 sites, up to 15,000 | 32.3 → 35.0% | 7.0 → 8.5% | 1.38 → 1.38% | 0 → 0 |
| 50 sites, up to 1,500 | 29.9 → 35.2% | 8.2 → 10.9% | 1.04 → 1.04% | 0.029% → 0 |
| 400 sites, up to 500 | 21.5 → 35.2% | 5.0 → 12.0% | 0.62 → 0.62% | 0 → 0 |

The full `evaluate` on seed 7301 meets every target: 5.7 → 6.2% flagged, 0.93 → 1.27% waits, 0.097 → 0.098% needless escalations, and 0.00666% unflagged differences as before.

A suggestion with few comparisons and a missing holder costs up to 9 more fits per rival. A decision with all sites is unchanged, so three small sites find a strong therapy as often.

## Second repair

A further `answers` tester, a model, found two faults in the refit. The tables above precede their repair.

- Each fit is cubic in the therapies. With 64 of them and one stopped site, a query took about 240 ms of CPU instead of 6 ms, and 116 to 134 of 200 failed at 50 per second.
  Above 256 rivals times candidates, the result now counts as changed without a fit. The default 12 therapies never reach that.
- The bound counts patients, and each can have both therapies. 34 of 82 changes by such a site had no flag. A tenth step gives both therapies the whole bound.
  The exhaustive test now has that content too, and failed in 200 of its networks before. Its example of three sites that cannot change a result was wrong for the same reason.
  Awaiting every such site made 10.6% of the queries of `TestClosingRuleDropsNothingSilently` wait, above its 10%, so sites under 3% of the patients only set the flag.
  3 of the tester's 15 cohorts still change without a flag.
  With that step `evaluate` (seed 7301) flags 6.3%, and 1.31% wait. 0.101% escalate needlessly instead of 0.098%, which misses the target of 0.1%.
  The step stays, since an unflagged change is worse than an escalation.

**Still open.** The refit tries one rival at a time, with the same split at every site, and not beside ample comparisons. So several extreme sites can still change a suggestion without a flag;
see [the remaining issue](bug-unflagged-missing-sites.md). It does not apply to an answer without a suggestion, where 39 of 20,200 changes had no flag, before and after.

**Tests.** `TestMissingSiteThatOutweighsFewComparisonsIsFlagged`, `TestFlagFollowsSeveralSitesThatOpposeTheLeader`, `TestFlagFollowsASiteThatComparesAnIsolatedRival`,
and `TestFlagFollowsALateSiteThatOpposesTheLeader`, which tries every split in 1,500 random networks. 121 of those fail without the fix.

Method 4 replaces these tests by [one analysis](../missing-sites.md), which also covers a site with 6 to 8% of the patients.
