# One account of unsent evidence

## Problem

An answer could lack evidence in six ways, and each had its own rules. The flag counted missing and refusing sites. The second request counted withheld and outdated packets, with a weaker test.
Follow-ups ignored second requests, and nothing counted an unpaid section. Model testers showed over 20 failures between those rules, most of them without any fault.

## Decision

`evidence.Account` has, for each site, the patients sent, a bound on the others, and what can still bring them. The coverage, the analysis, the review and the follow-ups read only that.
Replies stay as they arrived, and each decision derives its duplicates and refusals from them. [The manual](../docs/withheld-packets.md#one-account-of-unsent-evidence) has the rules.

| question | options | choice |
|---|---|---|
| Who knows that a section matters? | The site marks every omission, and the method decides; or the request names the sections | The request. The site then pays for them at once, where a mark alone would cost a round trip, and method 4 never meets a mark |
| Does the flag count withheld packets? | An [earlier attempt](withheld-packets.md#the-flag) was undone, because it flagged small networks without a missing site | Yes. Up to 50 sites the entry asks for any packet that could set it |
| When is a profile rare enough for the reserve? | By the entry's estimate, the heard patients, or the bounds of all sites | By all sites: the most of a missing one, and the fewest of an unpaid packet. Upper bounds of those would deny the reserve from 750 patients on |

## The property test

`TestUnsentEvidenceChangesNoAnswerSilently` runs the real demand, site decision, review and gather on 3 to 120 modelled sites. The sites' ledgers and sections are a model, and the tests of `internal/site` check the real ones.
With `-unsent-networks 15000`, or 60,000 gathers, one answer differed without the flag, and was not rare. One for a rare profile escalated for its coverage because a site was slow; it had two partial duplicates, and was not traced further. No other rule was broken.
That run has figures in 65% of its answers, the flag in 23%, and a further request in 23%, because most of its sites are near their limits.

Twelve fixes were removed in turn. The test failed for eight, and a test of the gather for each of the other four. It has since gained silent sites and a rule against discarded packets.
It found three bugs in the new code: a refusal replaced a withheld packet, and twice a site that could not pay hid its late duplicate.

**A wrong guess** was that blocks without a patient's own type only refine the rates, and need no mark. In networks of two types with independent effects, 1.0% of the answers changed their status, mostly to an escalation. None had another leader.

| packets without such blocks count for the flag | flagged | differ without it |
|---|---|---|
| not at all | 27% | 1.0% |
| with all their patients, at Z = 0.5 | 31% | 0.075% |
| **the same at Z = 1** | 35% | 0.075% |
| with a quarter of them, at Z = 2.25 | 36% | 0.075% |

The rows with a rule have 4,000 gathers, and were measured with a prototype. A larger run showed a miss at 0.5, which 1 flags.
Treating them as needed would have made sites pay for all blocks, which cost an eighth of the limit in two years. Ignoring costly blocks would have made every answer equal, and worse.

## When to wait

The peak saved 17 or 18 needless escalations for `no_clear_benefit` in 60,000 queries. The closing study was run for 120,000 queries on the benchmark's cohorts, and for 30,000 on the twentieth of them that `TestPeakTrafficRarelyWaits` has.
Cells are the queries that wait, and those needless escalations. P is the number of packets.

| Z of a suggestion; of an escalation | method 4: full | small | method 5: full | small |
|---|---|---|---|---|
| 2/√P; 2/√P, as before | 0.47%; 17 | 0.87%; 13 | 0.52%; 10 | 1.09%; 7 |
| 2/√P; at least 0.5 | 0.60%; 4 | 1.18%; 2 | | |
| 1/√P; 2/√P | | | 0.48%; 10 | **0.93%; 7** |
| 1/√P; at least 0.3 | 0.49%; 10 | 0.88%; 8 | 0.55%; 5 | |
| 1/√P; at least 0.4 | 0.53%; 8 | 0.97%; 4 | **0.60%; 4** | |
| the same, with a floor that grows with the heard patients up to 10,000 | | | 0.52%; 7 | 1.30%; 4 |

One rule served both under method 4's posterior. Method 5's has more close results, so any floor takes the small cohorts past 1%, where the 99th percentile jumps.
A floor by the query's own patients did not separate the two, because the waits come from a few popular profiles. The floor therefore applies only in a network whose sites' bounds total 12 million patients.
That is between the two measured sizes, and nothing between them was measured. Smaller networks keep their needless escalations, at 0.02%.
Flagged suggestions that all sites would change rise from 137 to 146 in the 120,000 queries. No real cluster was run for this.

Counting withheld packets raises the flag from 9.2 to 10.5% of the answers with figures, and gives it to 2.7% without any fault. Second round trips rise from 0.12 to 0.18%, where the earlier figure is of method 4.

## Budget

A site of 2,000 patients spends the same points as before in each compared month of the five-year study, up to month 22. The whole study, of six CPU-hours, was not repeated.
Its network stage was run once for 240 first-seen profiles of 100 to 50,000 patients, with the sites of up to 45,000 patients at one share of their limits. Cells are before → after.

| spent | further request, % | escalates for budget, % | a rare profile meets a refusal, % | points |
|---|---|---|---|---|
| 80% | 25 → 25 | 0 → 0 | 0 → 0 | 79,640 → 79,563 |
| 92% | 51 → 51 | 0 → 0 | 0 → 0 | 76,470 → 76,470 |
| 96% | 0 → 24 | 51 → 64 | 0 → 1.3 | 61,493 → 51,569 |

At the reserve, rare profiles now take a second round trip. More queries escalate, as expected once common profiles cannot spend the reserve. The three refusals of rare profiles were not traced.

## Small networks

With 5 to 19 sites, 0.28% of 20,250 gathers escalate needlessly, all for `decisive_site_missing`. That reason applies below 100 effective courses.

| that limit | needless escalations | flagged suggestions that the missing site would change |
|---|---|---|
| **100** | 56, or 0.28% | 36 |
| 50 | 9, or 0.04% | 42 |
| 0 | 0 | 45 |

So 0.1% is within reach, at one wrong suggestion from sparse evidence for eight escalations less. The limit stays, because the brief puts that wrong answer first.

## Not built

Finer catalog bounds would [halve](outage-waits.md#the-floor) the needless escalations of an outage. Sixteen steps per doubling need more codes than a table entry's seven bits, so a new catalog format, and disclose more.
Nothing new was tried for a site that is [offline across a definition change](bugs/bug-offline-site-across-definitions.md).
