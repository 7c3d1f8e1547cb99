# Checks that had been eased

A review of the history, by a model, listed tests that were weakened after they had failed. This is what became of each.

| check | had become | now |
|---|---|---|
| Process tests that compare sites or packets | asked up to three times, or until no site was late | ask once |
| Availability in fault runs | exempted racing calls; promisecheck also exempted reads | covers all calls; the full schedule passed unchanged |
| The load's clients | shared one HTTP/2 pool | have their own connections, half with HTTP/1.1 |
| The history check | rebuilt 40 sites, and trusted the site's code for the omitted patients | rebuilds all, and checks the guard's distance from the case files |
| The load's traffic | passed through the product's normalizer | states the one rule that applies to it; a test compares 200,000 profiles with the normalizer |
| A collapsed window | could reach twice its minimum | stays at its minimum |
| A silent site that could give figures | could delay the escalation for 3 s | the gather's deadline and the save, no more and no less |

**Asking once.** The first tests assumed that a healthy site is always heard. The product does not promise that: it may omit a late site that cannot change the result.
It does promise that every query goes to every site. So a test now requires the omitted site's audit row for that very query, and compares its release id. With a build whose sites delay
a third of their replies by 350 ms, the tests pass and take that path. A refusal has no audit row, so the one test that expects a refusal requires the pause in the network's status too.
A switch that makes the entry await every site was rejected, because the tests would then not run the shipped closing rule.

**The omitted patients.** The guard's choice is not unique, so no independent program can predict it. The check takes it as a claim, and verifies that the remaining patients give the packet's counts and keep
the promised distance. That includes the versions from `Rebuild`. It does not show that no more patients are omitted than necessary; the report gives their share.

**The window.** At its least credit the window took two equal latencies for a constant delay, although its own full queue also gives equal ones. It then admitted a fifth query.
The collapsed credit now alternates between 4 and 3, so equal latencies come from different credits. While it is collapsed, an entry has an eighth less credit on average.

**The silent site.** The first release's test required an escalation within 0.5 s for a site that had been silent in the previous query. That test was wrong: the escalation is permanent,
and the site had not had its second to reply. The new test also lets that site reply to the third query after 900 ms, and requires the suggestion that the first release's rule would have lost.
