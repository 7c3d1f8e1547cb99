# At 2,000 sites, the queries of an outage's first second got 503

**Found by** a recorded run on 15 machines, of which one failed. Queries that began within 0.5 s of the failure got 503 after 2.4 s, too late for a retry.

**Cause.** The simulation showed it only with 1,950 sites, shared machines and one path. With two paths, or with 120 sites, no query failed.

| cause | fix |
|---|---|
| The entry did not ask a relay whose timeout would end after the deadline. With long rounds that timeout is up to 1 s, and a silent stream is reported after 1.3 s. The unasked stream then kept the site from counting as late, and a healthy site's backup region was never asked. | The entry asks until the deadline, and the relay may reply in the status grace. A stream counts as tried once it has a status and has had time to reply. |
| A site with a short backlog lost power. Its idle streams still counted as working, so it looked like one whose queue had just drained. | A backlog counts only if the site was heard during the query. |
| Hedges double the load, and one refusal for overload makes every late site shed. | None here. The error now names that cause. |

Each run has about 900 queries at 200 a second, from 1 s before the failure to 3.5 s after it, and one seed.

| failure, cores of each machine | failed before, with hedges | after | after, without hedges |
|---|---|---|---|
| power loss, 8 | 107 | 54 | 1 |
| power loss, 3 | 77 | 44 | 1 |
| pause, 4 | 89 | 35 | 1 |
| partition, 2 | 480 | 443 | 113 |

All but one or two of the entries' remaining failures with hedges followed a refusal, apart from four more with 2 cores.

**Wrong guess.** The first version ignored a backlog once its relay found the site unresponsive. A narrow uplink is silent during one large write too, so link schedules saved escalations again. The table has that version. With the final one, 4, 1, 0 and 118 queries failed without hedges.

**Found on the way** by 1,500 link schedules from seed 20001, of which three saved an escalation:

- A site was heard in a backlog, and then silent on every stream. It now counts as shed while it has a stream.
- The final status of the site's only working stream was delayed, and the timeouts of the cut ones decided. The query now awaits it in the status grace.
- In seed 20003 a site is silent during a whole query, which remains a [limit](../../docs/fault-model.md#total-silence-is-a-failure).

**Test.** `TestLateReportsSaveNoEscalation` has the first two. `TestPowerLossWithLongRoundsFailsNoQuery` and `TestSiteThatFailsWithABacklogIsLate`, which fail without the fixes, cover the outage.
