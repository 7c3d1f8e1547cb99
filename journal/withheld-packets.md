# Which packets a query needs

## Problem

A site of 2,000 patients spent 90% of its points on profiles with over 10,000 patients, and ran out in months. Its packets changed no answer.
The entry had to say, in its first request, which new packets it does not need. Three things made that hard:

- An entry holds the catalogs of 3 regions in 30, and without a token only their coarse lists. Those ignore the stage, line, second biomarker and endpoint.
- A second round trip takes the query past 200 ms. Only 1% of the queries may be that slow, and 0.5% already wait for paused sites.
- A packet is paid for as soon as any entry asks for it once. A cache of tokens would help only the later queries, when the points are gone.

## Options

12,000 queries of the benchmark's traffic on 400 synthetic sites, each run twice with 2% of the sites offline and 1% paused. No site has paid for anything or remembers a payment.
"Still paid" is the share of their points that sites of under 4,000, 4,000 to 8,000 and 8,000 to 16,000 patients spend, if each distinct profile is asked once.

Who may withhold, with the final estimate:

| rule | second round trips | still paid, % |
|---|---|---|
| nobody | 0 | 100, 100, 100 |
| every site, below a floor of a thousandth of the estimate | 1.92% | 29, 47, 70 |
| the lowest coarse bounds, with 4% of their sum | 0.48% | 19, 41, 75 |
| the smallest sites, with 3% of all patients | 0.07% | 17, 26, 98 |
| **those, and the lowest coarse bounds with 1%** | 0.09% | 17, 26, 95 |
| the same with 2% of all patients | 0.07% | 17, 49, 97 |
| the same with 4% | 0.18% | 17, 26, 75 |

The first plan was the floor for every site. It needs the profile's true count: when a filter makes the profile rarer than its coarse bounds, the large sites have the small packets, and withhold them all.
A share of the sites needs no such count. The sites with 3% of the patients have about 3% of any profile's patients, and fewer of a rare one, because they seldom reach 3.
That share comes from the roster, so all entries agree on it. The coarse bounds add little here. They are kept for networks whose hospitals are of one size and differ in their specialties.

When to withhold at all, each step added to the one before:

| estimate | second round trips | still paid, % |
|---|---|---|
| the sample's sum, scaled to the network, without its largest holder | 0.50% | 13, 15, 94 |
| scaled by the median site's share | 0.49% | 13, 15, 94 |
| each filter halves it (not kept) | 0.36% | 13, 15, 94 |
| each filter divides it by 4 | 0.21% | 13, 18, 94 |
| **the extrapolated part counts half** | 0.09% | 17, 26, 95 |

Of the first row's second round trips, 41 in 52 were for a profile of 200 to 1,000 patients at which one small site had 3 patients by chance.
The median was meant for variants of one region, and gained nothing measurable. It stays because it replaced a special case for the largest holder.
Every row but the last is one constant away from the code. The first is in the commit "Withhold small new packets that a query does not need".

## Outages

In a real cluster of 120 sites, 0.4 to 0.7% of the queries asked again. The study gave 0.69% for every third site, but only 0.24% without faults.
The rest were for the evidence coverage: withheld bounds of 2 or 3% tip a query that lacks a few large sites. The same holds at 400 sites while a region is down.
The entry knows which sites have no working stream, and now shrinks the set of minor sites with their share.

| patients at offline sites | waits for a late site | second round trips, before | after |
|---|---|---|---|
| 2% | 0.45% | 0.08% | 0.08% |
| 4% | 0.60% | 0.33% | 0.08% |
| 5% | 0.85% | 1.02% | 0.12% |
| 6.6% | 5.2% | 4.28% | 0.43% |
| 2% of the sites, drawn for each query | 0.48% | 0.11% | 0.07% |

Sites of about 3,500 to 8,000 patients therefore pay for what is asked during an outage. The five-year study has no outages, so it does not show that cost.

## A real cluster

120 sites with 5 million patients and 15 regions on 16 cores, under the benchmark's conditions at 200 queries/s for 20 s. Three seeds, alternating with a build that states no demand. The other cores were busy.

| | no demand | before the rule for outages | no demand, second series | with that rule |
|---|---|---|---|---|
| points spent, thousands | 208, 206, 202 | 160, 158, 152 | 208, 206, 202 | 160, 167, 153 |
| ledger fsyncs, thousands | 101, 104, 99 | 96, 97, 93 | 102, 99, 97 | 95, 98, 91 |
| second round trips in 4,000 queries | 0 | 15, 29, 18 | 0 | 13, 17, 21 |
| p50, ms | 155, 155, 155 | 155, 155, 156 | 155, 163, 162 | 156, 156, 163 |
| p99, ms | 192, 185, 184 | 236, 201, 185 | 186, 269, 194 | 210, 191, 201 |
| CPU per query, ms | 16.4, 15.5, 15.1 | 15.9, 15.1, 16.2 | 15.7, 15.7, 16.2 | 16.6, 15.4, 16.6 |

Withholding saves over a fifth of the points but only about 5% of the fsyncs, because a free packet's first release is journaled too. It saves no measurable CPU.
The 0.43% of second round trips agree with the study's 0.45% for a third of the sites, and they probably raise p99 at this size. No real cluster of 400 sites was run for this entry.

Two stricter estimates were tried and not kept:

| estimate | second round trips at 133 sites; at 400 | still paid at 400 sites, % |
|---|---|---|
| as built | 0.45%; 0.07% | 17, 26, 95 |
| stages I and II count as two filters | 0.32%; 0.05% | 17, 27, 95 |
| each filter divides by 8 | 0.22%; 0.05% | 31, 44, 96 |

The first rests on the generator's mix of stages. It is the one to try on real records, if networks of about 100 sites matter.

## The flag

That commit counted withheld bounds as unheard for `missing_could_change_top`. At 400 sites that raised the flag from 7.06 to 7.54% of the answers.
In a small network it was far worse. With 20 sites of 900 patients and rates of 67% against 33%, one withheld packet of 8 raised the flag although no site was missing,
and below 10 packets the entry always asked again. The flag lets a missing site's patients have any therapy and outcome, so 8 successes of an unused therapy make a rival.

The flag now concerns missing sites only. The entry asks again if ordinary outcomes of the withheld packets are likely to change the result, as it waits for a late site.
Without faults, none of 60,000 answers had another status than with all packets, and none had their leader outside its set.
With the outcomes of all sites below 10,000 patients inverted, 0.17% had another status, and still none lost the leader.

## The second request

Starting the gather again would have been the shortest code. It asks all 400 sites, meets new stragglers, and makes every minor site pay.
Instead the entry sends a single-use plan to the needed sites and forgets that they have replied. The closing rule then awaits, reroutes and reports them like any other site.
`TestWrongDemandSchedules` gives the simulation a demand that is always wrong. Its 1,500 fault schedules had 31,506 second round trips and no violation.

## What the bound discloses

A first version compared the packet's patient count with the floor. A coordinator could then have learned for free that a packet has exactly 3 patients, by asking with a floor of 4.
The site now compares its rounded bound, its coarse bound as the catalog has it, and its total in the table's steps.

## Wrong guesses

- Withheld bounds were expected to make many more queries wait for a paused site, since they use up evidence coverage. Waits stayed at 0.48%: they average 0.2% of the patients, and the entry asks for them before it waits.
  They do keep 4% of the queries from closing without their stragglers, which needs a coverage of 0.95.
- The attestation did not renumber a packet as the responder does, so a packet that an import left unchanged was a discrepancy. That was found by reading the code, when the paid packet needed a number too.

## Outdated packets

A site near its limit replays an earlier packet. At first the answer treated it as complete: three sites that each sent 3 of their 12 patients gave an evidence coverage of 1.
The entry also never asked such a site again, so a rare profile got an old packet while the site's reserve was unspent.

| option | verdict |
|---|---|
| **The packet carries `unsent_bound`,** which counts like a withheld bound | Built. As a section it needs no change of the record, the caches or the attestation |
| The entry looks the bound up in the catalog | It cannot tell an outdated packet from a current one, and a lookup can take a round trip |
| Replay only if few patients are missing | The losses of many sites still add up, and small packets never qualify |

The replay's `evidence_version` can still be lower than in an earlier answer: the site pays for a second packet, a withdrawal invalidates it, and the site replays the first.
Stating the current version would keep the order, but that version never gave these counts. Refusing would need to know that a second packet was sent for this profile.
The ledger holds release ids, which profiles share, and the withdrawn courses that would recompute one are deleted. So the number stays true, and `unsent_bound` marks every packet in which it can fall.

## Escalations over five years

The five-year study first bounded the budget escalations by the refusals of single sites, at 0.36% of the queries. Running 400 real sites for 60 months would take over 100 CPU-hours.
Instead, a second stage gives each of 400 modelled sites the spending of the nearest simulated one, and its chance of having paid for a packet. That chance depends on the profile's prevalence,
on the packet's size, and on whether the profile is new, was asked in an earlier month or is repeated. The real closing rule then runs on drawn outcomes.

| | bound from single sites | whole network, worst month |
|---|---|---|
| ordinary panels: some site refuses | 0.36% | 11% |
| ordinary panels: escalates for budget | at most 0.36% | 0 |
| dense panels: escalates for budget | not computed | 9.9% |

The earlier bound was no bound. A single site near its limit withholds freely among others that pay. When all are near it, their bounds exceed the 5% together, and the entry turns them into refusals or asks again.
With ordinary panels the sites stay under 95%, so they still pay for what is decisive, and nothing escalates. With dense panels the escalations go from 0 to 8% in month 28, when the site of 6,000 patients reaches its reserve.

That stage overstated both the escalations and the second round trips, and [has been replaced](near-limit.md#dense-panels-over-five-years).
