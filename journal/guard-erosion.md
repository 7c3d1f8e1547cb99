# What the guard loses over five years

## Problem

The differencing guard omits more patients with each import. The target was to retain 85% of the patients at sites with 3 to 9 matches, in every month.
The guess was that the history of packets that nobody asked for causes the erosion: a site of 200,000 patients sends about 65,000 of its millions of packets in a month.

**The target is missed, and no variant that we tried reaches it under the guard's rule.** [docs/evaluation.md](../docs/evaluation.md#five-years) has the current figures.

## Where the patients go

A site of 20,000 patients answers 760,000 questions in each month shown, under three endpoints: half by regimen, 30% with `after`, 10% with `ecog`.
It has no budget and imports once a year. Cells are the percent of matches retained, weighted by queries.

| the guard decides on | month 0 | 12 | 24 | 60 |
|---|---|---|---|---|
| every profile, and forgets unsent packets (the product) | 82.9 | 75.7 | 74.5 | 74.8 |
| every profile, with no history at all | 82.9 | 83.2 | | |
| of the sets under 10 patients, only those that the month will ask for | 86.7 | 79.2 | 77.6 | 77.4 |
| every profile, those without stage or line first | 85.4 | 77.7 | | |

The third row knows the future, so it shows about what any use of demand could gain, including a guard that decides at query time. That is 3 to 4 points.
The rest has two causes, and both are the rule itself.

- **Conflicts among asked packets** cost 13 points on the first day. The three endpoints and two levels of one profile differ in 1 or 2 patients.
  With foreknowledge the class level keeps 90.9% and the regimen level 82.5%.
- **A sent packet stays up to 2 patients behind,** which costs about 8 points. One profile alone, with Poisson growth of 1% a month and no other packet,
  retains 92% after a year, 88% after two and 85.2% after five. So the target leaves nothing for conflicts.

The earlier figures of 93% and 77% counted one endpoint at class level, before regimens and `after` existed.

## Options

| option | gain | verdict |
|---|---|---|
| **Forget the packets that the ledger proves unsent** | The history holds the sent packets instead of all. With a crash a year, each of which keeps one version's unsent packets, a site of 20,000 retains 0.3 points less after a year. Once it is asked mainly for rare profiles, it retains up to 6 points less | Kept. It was already built |
| Profiles without stage or line first (commit 2170694a) | +2.5 points in month 0, +2.0 after a year | Reverted. It fits the generator, in which 42% of questions give neither. Over all profiles it loses 0.6 points, and a question with stage and line can lose its whole packet |
| Five other orders: by size alone, without the tiers, codons and exons last, and two coarser ones | −0.3 to +1.9 points | Not kept |
| When 2 patients behind, omit one old patient and add both | +1.8 points for the single profile, with 46% more paid packets | Built later: see below |
| Let history expire; a distance of 2 | not measured | Both weaken the rule |

## Omitting one old patient instead of two new ones

A set that is another packet plus 2 patients is sent as that packet, and loses both. Without one of the old patients it is 3 away, and loses one.
The oracle above does not bound this, because it changes what a conflict costs, and not which conflicts exist. Commit 6ca5fc29 tries it for sets of up to 10 patients.
The five-year study ran it for 13 months, with one seed:

| | % retained at 20,000 patients, month 1; 12 | points by month 12 | % retained at 6,000, month 1; 12 | points by month 12 |
|---|---|---|---|---|
| the product | 82.8; 74.9 | 394,020 | 73.3; 64.4 | 94,163 |
| only against packets of the same import | 83.9; 75.6 | 401,263 | 73.8; 64.3 | 93,988 |
| against all packets | 83.9; 77.5 | 418,213 | 73.8; 65.4 | 94,451 |

It was not kept. It gains 2.6 of the 10 missing points for 6% more spending, at a site that reaches 85% of its limit in its second year anyway.
It would also need a switch by format, because a site repeats its logged rebuilds under the earlier rule.

The study's figures from the second year on describe other packets than the first year's. Past 85% of its limit a site withholds every small packet of a common profile,
so 9,000 matches a month remain of 690,000. Those are of rare profiles, and 58 to 65% are retained.

Sites now withhold from 75% of their limits, and the study has sites of 60,000 patients. Its worst month over all sites is 73% with ordinary panels.
The earlier 58% let a site of 20,000 near its limit stand for all larger ones. The guard itself has not changed.
No further design was tried: the oracle's gain and that of omitting an old patient add up to about 80%, even if they are independent.

## Evidence that the distance holds

`TestSentPacketsKeepTheirDistance` sees only the replies on the wire. Each patient has a drug and outcome of their own, so the counts show who is in a packet.
It runs random sequences of imports under traffic, withdrawals, crashes, rollbacks of the disk, and restores after a wipe, which repeat the logged rebuilds.
One operation lets an older disk answer after an import has forgotten its packets, and then returns to the newer disk.

It passed 60 seeds. Each of these changes made its 4 default seeds find two packets that differ in 1 or 2 patients:

- the hold accepts any number of first releases;
- the hold delays nothing;
- a gap in the audit log is ignored;
- a pruned version may serve after an older disk has answered.

## Replaying a paid packet

A site near its limit replays an earlier packet of the profile. Storing the bytes would need a further file that survives restores, and a list of each packet's patients for withdrawals.
Instead the site recomputes the release id of the profile's courses as of each earlier version, and looks it up in the ledger.
A withdrawn or corrected patient changes that id, so the packet is not found. The search misses a packet that omitted other patients than the current one does.
