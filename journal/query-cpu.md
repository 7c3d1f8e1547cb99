# The entry's CPU per query, and the latency of reads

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
