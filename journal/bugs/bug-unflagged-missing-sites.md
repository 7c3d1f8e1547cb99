# Missing sites changed the leader without a flag or a wait

**Found by** the `answer` and `record` testers, both models; earlier field runs had shown 4 such answers without a cause. Two late sites with 2% of the
patients changed the leader, and so did two sites that alone used the best therapy. The gather did not wait, and `missing_could_change_top` was false.

**Cause.** The margin for missing sites followed their share of the patients, although pooling gives a small site far more of the weight. And only
therapies with a heard course were tested, on the assumption that missing sites prescribe like the others.

**Fix.** In method version 3 the margin and the 3% rule take the larger of the two shares. A second test lets the three largest missing sites give one
therapy to all their patients, at 90% or 10%. Applied to every outage it would flag nearly every answer of a large network. So it applies from 5% of the
holders, and otherwise only to a targeted therapy without a rank and to a ranked one at under 10 sites.

**Cost.** With 2% of the sites offline and 1% paused, on the same 20,000 queries of synthetic sites with up to 15,000 cases:

| sites | flagged, version 2 → 3 | waits for the deadline | needless escalations |
|---|---|---|---|
| 400 | 5.1 → 8.0% | 1.2 → 1.8% | 0.155 → 0.155% |
| 40 | 3.6 → 21.9% | 4.4 → 6.7% | 1.505 → 1.5% |
| 12 | 2.5 → 14.4% | 3.6 → 6.8% | 0.775 → 0.815% |

At the full size of `evaluate` (seed 3101), flags rose from 2.1% to 3.1% and waits from 0.58% to 0.79%, with needless escalations unchanged at 0.077%.

A cluster of 400 sites with up to 50,000 cases ran 20 s at 200 queries/s on 32 cores, three times each for the previous release and for all fixes up to f843779.
Every answer was checked, and none failed or changed without a flag. The median latency was 168 to 183 ms before and 167 to 171 ms after, and the 99th percentile 1.32 to 1.37 s
and 1.60 to 1.73 s. Of 4,000 queries, 30 to 32 closed at the deadline before and 38 or 39 after. Suggestions fell from 2,775–2,777 to 2,770–2,771.

**Tests.** `TestFlagAndWaitFollowWhatAMissingSiteCouldDo`, and `TestUnevenNetworksChangeNoAnswerSilently` on 100,000 gathers of 5 to 80 sites that differ in size,
prescribing, effect and overlap. There, unflagged changes fell from 0.145% to 0.003%, and flags rose from 8.7% to 16.3%. Needless escalations rose from 0.37% to 0.40%; see [their entry](bug-needless-escalations.md).

**A therapy of few sites.** Two missing sites of 42 that alone used a therapy without a target in the profile still changed the leader unflagged. Flagging that possibility flags
every answer of a large network, because some therapy is always unused. Such a therapy is now ranked only if 5% of the contributing sites gave it, so the sites that the
deviant test skips cannot bring it by themselves. Its row is still shown. The test also applies where heard sites give it to 3 or more patients each, and the missing ones could
complete the 5%. On 100 synthetic sites, flags rose from 22.2 to 22.4% (`TestUntargetedTherapyOfFewSitesChangesNoLeaderSilently`).

**Still open.** Few missing sites can change the leader unflagged with a therapy that heard sites give only to single patients
(`TestKnownIssueFewMissingSitesPrescribeUnlikeTheOthers`). Testing every therapy of under 10 sites raised the flags to 38% and the waits for the deadline from 4.7 to 11.1%.
Testing those below the 5% gave 27.5% and 6.1%. Both still miss a therapy that more heard sites give rarely.

Method 4 flags such sites up to about 100 packets; see [its analysis](../missing-sites.md).
