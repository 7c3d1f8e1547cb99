# Where the manual weakened or contradicted a promise

A model listed 24 such places in the manual of the fourth release, from the documents alone. This is what became of each. *Limit* means that the [fault model](../docs/fault-model.md) or the page's own limits state it.

| subject | now |
|---|---|
| A rollback, a snapshot or a restore can lose an answer, and the README named no condition | [Narrowed](store-confirmed-recovery.md). The README names the rest |
| A listed evidence version need not be the current one; a follow-up can differ after a restore | Limit. What an outdated packet lacks now [counts as unsent](unsent-evidence.md) |
| Near copies and shared patients count twice; only auditors can recompute | Limit. The README names both |
| Two pages gave different conditions for a snapshot that exceeds the budget | They agree. [Three prototypes](bugs/bug-site-open-issues.md) failed to remove the limit |
| A query over budget is not refused as a whole | By design: the site sends nothing that it has not paid for, and [the answer accounts for it](unsent-evidence.md) |
| The budget does not stop the isolation of outcomes | Open, in the known issues |
| Shed sites give 503 and no escalation | By design, since a saved answer is permanent. The README says so |
| The flag ignored withheld packets | [Fixed](unsent-evidence.md). It is still no proof |
| The 3 s need a client that retries; calls fail under some faults | The README names the first. The second is open |
| The latency targets are missed | Open, in [Performance](../docs/performance.md) |
| The result is a set, whose first therapy can be wrong | By design. [Evaluation](../docs/evaluation.md) has the rates |
| Packets are exact, and a query's profile is saved | Limit, in the README and [Privacy](../docs/privacy.md) |
| A packet has no stated uncertainty; sites abstain with enough cases | By design: the counts determine it. The guard's losses are open |
| Sites with 1 or 2 cases never contribute | By design: the floor |
| A starved site or region is saved as an escalation | Limit for total silence. A backlog now [gives 503](site-backlog.md) |
| An earlier changelog said that regional faults cause no 503 | Its entry stands as written. The known issues list the faults that do |
| Clocks may jump by hours, but must be within a day | Both hold, and [Failures](../docs/failures.md) has both. A jump [stranded follow-ups](bugs/bug-clock-step-strands-follow-ups.md) |
| With three store nodes left, a restart stops queries | Limit: they have no spare disk |
| An attestation exits with 0 for a site that is listed as missing; an honest site could show a discrepancy | The first is a limit. The second ends with network version 5, whose sites log their refusals and changes |
| The constants were chosen on the evaluation's generators; rows of five patients led at 95% | The first is a limit. The second is [fixed](shared-strata.md) |
| The README said that rates are adjusted for performance status, and the method said not | The README was right for a recorded one. The method's page is corrected |
| The clinical rules are model-labelled and unreviewed | Limit, in the README |
| Ordinary texts were refused; a guessed column role omitted a finding | The known samples are fixed. No new blind sample was read |
| Pages gave different steps of broadening, and different orders of findings | [Profiles](../docs/profiles.md) has both once, and the others link to it |
