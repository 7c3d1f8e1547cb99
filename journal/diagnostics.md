# Explaining slow queries, and the health of sites

**Problem.** A paused site and two paused store nodes gave the same answer, `closed_by: complete`, and no log held the query's id.
`status` showed `ok` for a site with a hung disk or a spent budget.

| place for timings | verdict |
|---|---|
| in the answer's record | rejected unbuilt: it cannot hold the time of its own save, and a failed query has none |
| in the entry's memory or log | rejected unbuilt: lost at a restart, and not readable elsewhere |
| one batch per coordinator and interval | rejected unbuilt: a lookup by id needs the query's time, which a failed query lacks |
| one register per slow query, written afterwards at a bounded rate | chosen |

The relay's own elapsed time cannot tell a slow link from a paused relay, because the request waits in the socket either way. So each coordinator
measures its stalls with a 25 ms timer, and the entry probes the involved relays after the query. Periodic reports between all 60 coordinators
would cost about 1,800 messages a second while nobody looks.

The earlier test for a late site skipped queries in which the site's bound was 0, so `status` depended on who holds a profile. It now reads no bound.
Only a holder refuses for budget or replies `unavailable`, so those count as replies, and the site reports its disk and budget by itself.

**Faults tried,** with 12 sites at 80 ms: a site at 600 ms, three store disks at 300 ms, links of 400 ms to a site and to relays, an entry running 5% of
the time, and an offline site. `explain` named each. With both relays of a region running 5% of the time, `status` at first also blamed their four sites and
listed 20 slow links. It now leaves out what a stalled coordinator explains.

**Cost.** `tools/benchmark.sh` with 100 sites in 8 regions, 200 queries/s for 15 s, alternately, on 32 cores at a load average of 20 to 50.
"After" includes the changes of [hospital-networks.md](hospital-networks.md).

| | before | after |
|---|---|---|
| p50, ms | 159.9, 158.8, 167.2 | 158.0, 158.5, 162.4 |
| p99, ms | 291, 267, 307 | 282, 293, 307 |
| CPU ms per query | 28.5, 29.7, 28.2 | 29.4, 29.9, 31.3 |

Counting an answer of 400 sites takes 2.5 to 2.9 µs (`BenchmarkRecordAnswer`). The full network and 6,000 queries/s were not measured.
