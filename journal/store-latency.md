# The latency and size of a save

**Problem.** A save is one round trip to the nearest majority, 40 ms on the ring. Three things added to it: fixed batching intervals,
lost segments, and a new chunk for each late site.

## Batching

A client wrote every 30 ms after a burst of five. One coordinator at 200 queries/s sends more than each of 60 at 6,000/s, so its own
rate cannot decide. Nodes now report their accepts per second, which set the intervals of requests, directory rounds and fsyncs.

On a fake clock, with one client at 500 saves/s, the longest save takes 40 ms on an idle store, which is the floor. With the 30 ms interval it takes 70 ms.

## Copies

A lost segment costs a round trip, or the wait for a node at 80 ms. An accept is repeated after 5 ms over a second connection.
On a fake clock, with every original dropped, the save takes 45 ms. The gain under real loss was not measured by itself.

| option | finding |
|---|---|
| Copy every request to all nodes | Not built. Prepares and directory rounds have the whole gather, and distant nodes do not decide. |
| Copy every accept to the nearest majority | 104 KB per query to the store in a cold run of 30 s, and bursts saturated the links. |
| Copy large accepts after a copy has won | Not built. A copy also wins on a saturated link, so this would feed the saturation. |
| **Copy accepts of up to 6 KB** | Chosen. The first answer of a widely held profile stays unprotected. |

## Size

About four sites are paused at any time, so most chunks of 100 sites differed from every earlier one.

| option | finding |
|---|---|
| One chunk per packet | Rejected on paper: 400 hashes are 6.4 KB, and 400 lookups on each node. |
| The prepare's reply lists the packets that a node holds | Rejected on paper: 1.6 KB from each node, which still writes new chunks. |
| **The body patches an earlier chunk, which the coordinator fetches once from the nearest node** | Chosen. Nodes write one record. |

A patch may be an eighth of its chunk. `BenchmarkStoreCPU -store-rate 4000 -first-seen-share 0.1` saves the first 50,000 answers of 400 sites,
with 1% of sites late. Each row is one run on a busy machine.

| | bytes to a node: mean, p50, p99 | new chunks per answer | store CPU, ms per answer |
|---|---|---|---|
| whole chunks (`-bases=false`); the store saturated | 17,208, 18,492, 41,178 | 2.46 | 1.86 |
| patches | 4,020, 2,300, 30,141 | 0.58 | 0.92 |

`BenchmarkStoreHistory -history-answers 200000 -refresh-answers 100000` stored 4,107 bytes per answer, with 30% new profiles and imports 8.6 times
as frequent as weekly ones. The p99 of a re-read was 106 ms, with every node 80 ms away.

**What remains.** A new profile sends up to 30 KB to each node, more than an initial congestion window. Release ids are random and counts are packed, so it does not compress.
