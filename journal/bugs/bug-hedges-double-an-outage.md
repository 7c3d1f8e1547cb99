# Hedges double the load of a large network during an outage

- **Found by** [a record at 2,000 sites](../faults-at-2000-sites.md) on separate machines.
- **How it showed.** 16,709 of 33,680 answered calls had a second attempt, and the sites got 1.5 requests per query. While one of 15 machines was without power, half of the calls failed for 15 s, many with "earlier queries are queueing".
- **Cause.** The Go client hedges once for free after 700 ms of `ready` heartbeats. An entry says `overloaded` only while it queues or refuses, and a query that waits for a site holds no credit.
  So when most queries waited for the dead machine's sites, each was sent twice, which slowed the others past 700 ms. A client's own budget cannot see that: each of the 2,000 made one call in 10 s.
- **Fix.** An entry counts the site requests of its queries that are older than 450 ms. Above its share of 240,000, the heartbeats say `overloaded`, and clients hedge only on silence. The peak at 400 sites never reaches that.
- **Cost.** In such a period, a call whose coordinator fails late in a wait has less time for its second attempt.
- **Tests.** `TestHealthReportsManySlowQueries`, `TestEntriesCountAsOverloadedOnceHalfHaveManySlowQueries`.
