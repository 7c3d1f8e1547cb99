# A site near its limit

## Problem

[Withholding](withheld-packets.md) saves the sites that hold the last 3% of the patients. It cannot save the next ones: answers need their packets, since withheld bounds may total only 5%.
Without a limit, the five-year study's traffic costs a site of 20,000 patients 38% of its default limit in the first month, 75% in the first year, 104% in two and 142% by month 53. At 10,000 patients it costs 144% in two years.

| two years at 20,000 patients, % of the limit | |
|---|---|
| first packets of 3 to 10 patients, profile not rare | 62.6 |
| packets of 11 to 30 | 22.0 |
| blocks and remainders, without their cap of 50% | 12.7 |
| rare profiles | 5.0 |
| larger successors of paid small packets | 1.8 |

Replaying the last paid packet thus saves little. Rare profiles need a small reserve, which the limit's growth of 1% a month refills.

## The model

The five-year study follows one site among others that never run short, so every packet that it withholds fits into the 5%. In a real network all sites of that size withhold together.
`--studies withholding` therefore asks each of 5,500 distinct profiles once, at all 400 sites, under limits that are scaled to that stream.
A column's heading is what all packets cost a site of 20,000 patients, as a share of its last limit; smaller sites need more, by the square root. The traffic above is between the second and the third.

The first scaling gave every site the same points per patient. Small sites saturate in five years and not in a short stream, so a fifth of the profiles met a refusal even at 80%.

## Options

Cells are percentages of the profiles first asked in the last three years: second round trip / some site refuses / escalates for budget.

| rule | 80% | 110% | 160% |
|---|---|---|---|
| pay until the limit | 0 / 35.6 / 0.26 | 0 / 38.7 / 2.1 | 0 / 43.2 / 12.1 |
| withhold from 70%, pay on any second request up to 80%, larger packets up to 90% | 8.1 / 0 / 0 | 9.5 / 9.9 / 1.8 | 10.2 / 27.0 / 13.0 |
| the same with 90% and 95% | 8.1 / 0 / 0 | 9.5 / 9.0 / 0 | 10.3 / 27.0 / 12.0 |
| from 70%, any second request up to 80%, decisive ones up to 95% | 8.1 / 0 / 0 | 11.5 / 8.5 / 0 | 19.1 / 16.5 / 0 |
| from 50%, with 60% and 95% | 11.0 / 8.1 / 0 | 18.7 / 14.4 / 0 | 19.4 / 16.2 / 0 |
| from 70%, only decisive ones, up to 95% | 3.7 / 1.6 / 0 | 14.1 / 10.6 / 0 | 19.3 / 16.9 / 0 |
| the same from 80% | 1.6 / 0.2 / 0 | 9.9 / 6.7 / 0 | 19.0 / 16.9 / 0 |
| **the same from 85%** | 1.4 / 0.2 / 0 | 8.0 / 5.2 / 0 | 19.0 / 18.3 / 0.10 |
| from 90%, up to 97% | 0.9 / 0.1 / 0 | 6.1 / 3.4 / 0 | 18.6 / 17.2 / 0 |

The second row is the commit "Withhold small new packets that a query does not need". At 160% it was no better than no rule. Two changes, which were measured only together, removed the escalations:

- **The last points go only where they decide an answer.** Before, a site paid to bring the withheld bounds down to 5%, although the answer had its coverage either way. Now the entry lists such a site as refusing, and asks it only for the coverage or for a likely change.
- **A guess does not open the reserve.** An estimate that filters had divided counted as rare, so profiles of a few thousand patients drained the reserve. Now only the coarse bounds themselves, or the replies, show a profile to be rare.
  At 160%, the rare profiles that meet a refusal fell from between 0.2 and 1.4% to 0; without a rule they are 12%.

The later rule for [outages](withheld-packets.md#outages) raised the chosen row's last figure to 0.4%, so 160% is about where escalations begin.

Starting earlier gains nothing and costs round trips. The last row is as good as the chosen one, but leaves a reserve of 3%, with which rare profiles were refused at 220% (0.3%, against 0.1% with 5%).
At 220% every rule escalates 10 to 14% of the new profiles. Such a network needs higher limits.

A site says with its bound which second request it would pay for. Otherwise every query that lacks an exhausted site would take a second round trip only to be refused.

## The version of a replayed packet

A repeated packet states the last evidence version that changed anything, so that the number for a profile never falls. For an older, paid packet that would claim counts which the version does not have,
and the simulation's checker reported it at once. The version that first held it could fall. It now states the last version in which it was the profile's packet.

## Dense panels over five years

The options above were chosen with the model of scaled-down limits, which is now removed. The threshold of 85% has become 75%.

### The earlier figures were artefacts

The five-year study had reported 8 to 10% of budget escalations with dense panels, and up to 14% of second round trips with ordinary ones. Its network stage had four faults:

- A site of 6,000 or 20,000 patients stood for all larger ones.
- No site replayed, so every grown packet of a popular profile was a refusal.
- Second requests cost nothing. Letting them spend the reserve would have shown no escalation at all, however many points that took.
- A review that only listed sites as refusing counted as a second round trip.

The stage now follows a sample of profiles through all 60 months, with a ledger for each site. Its first version ignored the floors of `after` and `ecog`, and spent twice as much as a simulated site of 20,000 patients.
With them it spends 68% in a year, against 71%. Sites of 6,000 still spend 75% against 57%: with 2% of the sites offline at random, some request for each popular profile meets an outage, in which they are not minor.
The single sites' model has no outages.

### Options

A faster copy of that stage screened the rules, with one seed. It charged 1.2 or 1.25 times each cost, to match a dense site of 60,000 patients.
The thresholds are the shares of the limit up to which a site pays on a first request for small packets; for packets of 11 to 30; and on a decisive second request.

| thresholds | replays packets of 11 to 30 | dense: escalations, mean; worst month, % | ordinary: second round trips, worst month, % |
|---|---|---|---|
| 85; 95; 95, as before | no | 0.23; 0.71 | 0.55 |
| 85; 97; 97, which only spends part of the reserve | no | 0.21; 0.65 | 0.55 |
| 85; 95; 98, and 60 for packets of 3 or 4 | no | 0.08; 0.53 | 0.53 |
| 85; 95; 98 | yes | 0.07; 0.51 | 0.53 |
| 70; 95; 98, and 50 for packets of 3 or 4 | no | 0.07; 0.47 | 0.74 |
| the same | yes | 0.03; 0.34 | 0.84 |
| 70; 95; 98 | yes | 0.03; 0.38 | 0.85 |
| that, and a second request asks for 1.5 points more coverage than it needs | yes | 0.09; 0.45 | 0.80 |
| 50; 85; 97 | yes | 0.03; 0.40 | not run; 2.8 with dense panels |

A smaller reserve gains almost nothing, because routine packets take whatever it frees. What helps is a range that only decisive packets may use, and replays, which slow the routine spending.
A separate threshold for the costliest packets gains little, and the margin loses. Those two were throwaway edits of a few lines, and are not committed.

**Chosen: 75; 90; 95, with replays.** It was not among the screened rows. It keeps the reserve at 5%, because the model imports monthly and a site that imports once a year gets no points in between.
A site can now refuse a packet that it would pay for on a second request, so the entry also asks again for the site coverage, the largest packets first.

| the study's own network stage, from dense sites of 2,000, 6,000 and 60,000 patients | escalations in the worst month of years 2; 3; 4; 5, % | their mean | some site refuses, worst month |
|---|---|---|---|
| the earlier rule | 0.23; 0.49; 0.58; 1.03 | 0.34 | 13 |
| **the chosen rule** | 0; 0.03; 0.42; 0.86 | 0.20 | 42 |
| that, and 3 more points a year for each patient, from year 2 | 0; 0; 0.002; 0 | 0 | 4 |

The last row is an edit of the model's limits. With the site of 20,000 patients too, the chosen rule gives the documented 0.001; 0.24; 0.60; 1.06, so these figures depend noticeably on the calibration.

**The target of 0.1% stays missed with dense panels.** The rule delays the escalations by over a year, and three times as many answers list a refusing site in the end.
Sites of about 28,000 to 45,000 patients run out first. They have 3 to 10 matches for the first-seen profiles of 1,000 to 5,000 patients, and such answers cannot reach their coverage without about half of those packets.
That demand exceeds the limit's growth, so no screened order of spending lasted five years. Only more points did.

### A late copy of an outdated packet

The cluster test of the reserve failed in about one run of six. The site's audit log showed that it had paid, yet the answer had the old packet.
The first request had reached it through several relays. The entry ignored late copies of a bound or a refusal, but took a late packet as the reply to its second request. It now ignores every reply to an earlier request.
