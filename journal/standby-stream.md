# Standby stream to the backup region

## Problem

At first a site dialed its backup region 500 ms after its last stream to its own region closed. The fault suite showed two misses on
40 sites in 8 regions at 100 queries/s. A killed region cost those 500 ms plus a handshake. A paused region closes nothing, so its
sites noticed only after 10 s of missed heartbeats, and entries saved needless escalations meanwhile.

## Options

Pinging every 250 ms would find the pause, but multiplies the idle wake-ups of every site by eight and still pays a handshake and an
attach. It was not built.

Entries already notice a silent relay within a query, and ask again through any other relay that has the site's stream. So each site
now keeps a third stream, to one coordinator of the backup region, and entries rank it after the site's own region. It carries no asks
until then, and costs half as many heartbeats again.

| | before | after, two runs |
|---|---|---|
| paused region: needless escalations of about 400 queries | 62 | 0, 0 |
| paused region: slowest query | 2,332 ms | 1,867, 1,884 ms |
| killed region: p99 of settled queries | 783 ms | 252, 1,001 ms |

The machine was shared, with a load average that reached 210 in the last run, so the waits are upper bounds.
