# The second path: both relays, or two connections to one

## Problem

A connection between an entry and a relay carries about three gathers a second, so a lost packet waits for TCP's timeout of over 200 ms. A
[prototype](query-path.md) found two cures with equal latency. Both were built. The commit "Remove the second connection" deleted the second, and its setting `second_connection`.

## What was built

The first connection carries every message with a sequence number, and the second a copy 5 ms later. The receiver takes only the next number, from either.
A copy may thus be lost or left out, and the second connection needs no failure handling. The entry plans one relay per site.

The store's client already had two connections to each node. It copies the accept of an answer to the nearest majority, and nothing else.

## Sixteen machines

200 queries/s from a cold start, one run each, on separate machines. Without loss a query took 90 ms of CPU with both relays, and 77 with two connections.
The lossy run with both relays had a noisy host.

| commit, condition | second path | p50, p90, p99 ms | KB per query | packets per query |
|---|---|---|---|---|
| 0120114, no loss | both relays | 174, 201, 253 | 243 | 1,087 |
| | two connections | 184, 204, 230 | 199 | 840 |
| fd1b44f, 1% loss | both relays | 220, 309, 517 | 312 | |
| | two connections | 230, 319, 390 | 262 | |

At 1,000/s the tunnels between the machines saturated. With both relays 41% of the queries failed, and with two connections 99%, because the copies never stopped.
They now stop above about 1,000 messages a second at a coordinator. Only a unit test covers that limit.

## Simulation

The kernel at hand had no `netem`. 90 sites in 30 regions at commit bde1218, 200 queries/s for 20 s, one seed. In a burst, a host loses all that it sends.

    go test ./internal/testbed/simulation -run NONE -bench SecondPath -benchtime 1x -sites 90 -regions 30 [-loss-duration 2m]

Each cell has both relays, and then two connections. No query failed.

| 1% loss | p50 ms | p99 ms | patients omitted % | assumed CPU ms | payload kB |
|---|---|---|---|---|---|
| none | 152, 153 | 177, 175 | 0, 0 | 10.0, 9.7 | 28, 20 |
| independent | 167, 176 | 257, 245 | 0.15, 0.97 | 10.5, 10.2 | 29, 21 |
| independent, for 2 minutes | 166, 176 | 258, 228 | 0.16, 1.00 | 10.6, 10.3 | 29, 21 |
| bursts of 3 ms | 166, 176 | 256, 253 | 0.19, 0.74 | 10.5, 10.4 | 29, 22 |
| bursts of 30 ms | 168, 177 | 276, 309 | 0.59, 0.66 | 10.4, 11.7 | 29, 25 |
| independent, 400 sites, e362a40 | 172, 179 | 261, 253 | 0.13, 0.79 | 30.5, 21.6 | 105, 68 |

The model has no congestion window, so it cannot show the slow decline that real TCP may have under long loss. The store's links are lossless in it, and no site stalls or pauses.

**Both relays at first lost to bursts.** An entry sent its 60 gathers at one instant, so one burst took both paths: p99 was 397 ms with bursts of 3 ms.
Sending the gathers for each second relay 5 ms later made that 266 ms. Without loss it cost nothing (153 and 177 ms, against 153 and 176), and under loss 4 ms at the median.
Forwarded gathers are not delayed.

## Choice

Both relays stay the default. They omit a sixth as many patients under independent loss, have a 10 ms lower median, and hide a stalled relay.
Two connections had the lower p99 in most rows and in both real runs, and cost a fifth to a third less at 400 sites.
