# CPU per query, and the latency of reads

## Profile

One coordinator at 100 queries/s, with 400 sites of up to 40,000 patients, on a busy machine. The relay's work is excluded.

| part | ms per query |
|---|---|
| SHA-256 of the packets document, which has up to 224 KB | 0.19 |
| rendering both documents | 0.23 |
| HTTP, validation and authentication | 0.23 |
| pooling and deciding | 0.18 |
| encoding the stored record | 0.14 |
| decoding replies | 0.13 |
| normalizing the profile | 0.05 |
| requester limit | under 0.01 |

The hash runs on the processor's SHA instructions and starts with the query id, so it is a floor.

| change | result |
|---|---|
| A packet keeps the bytes that it was decoded from | Encoding 387 packets took 191 to 425 µs, and takes 52 to 57 µs. |
| Cache each packet's decoded and rendered form | Not built. The estimate is 0.16 ms, for about 80 MB in each coordinator. |
| gzip at level 1 | 24.7 KB become 4.9 KB in 92 µs. That pays on a network, so loopback gets none, and a coordinator compresses at most 40 responses a second. |

## The gather, the relay and the site

6,000 queries/s on 32 cores allows about 3.7 ms per query. Two profiles chose the changes:

- With 400 sites overloaded at 3,000/s, 38% of the coordinators' CPU was in `entry.Advance`. Each response to an overdue query
  surveyed every missing site, with two map lookups per site. So a backlog raised the cost of a query, and prolonged itself.
- With 27 sites of up to 100,000 patients at 5,000/s, a site and a relay get nearly their real rate. In the first 5 s, a request cost a site 5.2 µs:
  33% in the ledger, 19% for computing packets, 14% for auditing replays, and most of the rest in sockets and wake-ups. It cost the relay 1.8 µs.

Each change was measured against the one before it, in five alternating runs. Figures are CPU time from profiles, in ms per run: the median and the range.
The machine had a load average above 100 on 32 cores, so small differences decide nothing. Wall time varied by a factor of up to five.

| change | benchmark | before | after | per query |
|---|---|---|---|---|
| adjacent sites in the same requests share one survey; no map lookups | `Gather/backlog`, 1000x | 1,440 (1,270 to 1,640) | 1,220 (900 to 1,320) | −0.2 ms |
| the same | `Gather/prompt`, 1000x | 690 (560 to 830) | 750 (730 to 930) | within the noise |
| replies are decoded into shared blocks: 543 → 132 allocations | `Gather/prompt` | 750 (730 to 930) | 720 (550 to 770) | within the noise |
| `varint.Reader` advances an offset, which needs no write barrier | `Gather/prompt` | 720 (550 to 770) | 660 (590 to 720) | within the noise |
| the same | `Round`, 20x | 6,550 (6,090 to 7,100) | 6,880 (5,310 to 7,820) | within the noise |
| no variadic slice is allocated for each message | `Round` | 8,680 (6,760 to 9,950) | 6,550 (6,090 to 7,100) | −0.04 ms |
| a request stores its site's position, instead of a search per reply | `Round` | 7,050 (6,330 to 9,890) | 7,290 (6,930 to 7,610) | none; the prefetch needs it |
| the relay prefetches the scatters of 16 replies | `Round` | 7,290 (6,930 to 7,610) | 6,210 (5,510 to 6,420) | −0.02 ms |
| the audit log's requesters are in a table without pointers, which a batch prefetches | `ColdBatches`, 1x, requests only | 3,530 (3,260 to 3,700) | 2,750 (2,610 to 2,960) | −0.16 ms |

A reservation also skips the requesters below its top 32 without a search; that was not measured. In one more overloaded run, `Advance` had 23% of the coordinators' CPU.
Other work shared the machine in both runs, and most of their queries failed.

Not built:

| option | reason |
|---|---|
| one lock and clock reading per batch at the relay | They are about 0.1 of its 1.8 µs per request, and the lock would be held across the transport's callbacks. |
| one frame for a round's requests | Cache misses cost the relay more than framing. |
| staging the audit records once per batch | It is 3% of a site's CPU, including the page faults that would remain. |
| reusing the 90 KB of site results | The record outlives its query, so this needs reference counts. |
| omitting the read that returns `EAGAIN` | Go's poller resets its readiness at the start of each read, so a wake-up could be lost. |

Wrong guesses: that the relay's locks and frames were its cost, and that allocation was most of decoding. The site's benchmark had one requester, which hid the 11% of its CPU in that map.

### Distance left

These are sums of the profiles above. The whole network was not measured at 6,000/s with these changes.

| part | ms per query at 400 sites | floor |
|---|---|---|
| entry | about 1.0 | 0.37 for the hash and the fit |
| relays | about 0.65 | 0.13 for the state machine alone |
| sites, from a cold start | about 1.9 | 0.57 without sockets and disk |

That is 3.5 ms against a floor of 1.1, before the store, the generator and the sockets between coordinators. So these changes alone do not reach 3.7 ms.
The largest remaining costs are per round and not per request: the sites' commits, and the socket writes and wake-ups. They fall with longer intervals.

## Reads

Medians in ms, with the nearest majority 40 ms away. The read log now prepares its next batch ahead, and the check of an auditor's own profiles overlaps with its write.

| read | 400 sites, before | 15 sites, before | 15 sites, after |
|---|---|---|---|
| a clinician's re-read, with a store node in the region | 3 | 2 | 2 |
| the page's view | 4 | 2 | 2 |
| an auditor's answer | 87 | 86 | 45 |
| packets | 130 | 128 | 45 |
| verification by the coordinator | 106 | 90 | 46 |
| `oncopool verify` | 296 | 284 | 150 |

The floor of an auditor's read is the log's one round trip. A CDS Hooks call added 6 ms to its query, against a test coordinator and including the signing of its token.
