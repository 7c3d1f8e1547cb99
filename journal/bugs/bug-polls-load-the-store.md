# Polls of follow-ups loaded the store

**Found by** a model tester: 200 open pages raised a store node from 0.1 to 0.9 cores, in cycles.

**Cause.** A poll lists an index. Each listing merged the journal of headers, and deleted it with a range tombstone. Pebble sorts the memtable's tombstones again after each new one, so the cost grew until the next flush.

**Fix.** A listing writes the journaled headers under their own keys, and leaves the journal until it is full. The journal still ends with each header's latest value, so a restart may replay it.

| 200 queries and 800 polls a second, in seven periods of 15 s | cores of a store node | p99 of the queries |
|---|---|---|
| before | 0.30, rising to 0.68 | 30, rising to 78 ms |
| after | 0.22 to 0.25 | 20 to 24 ms |

Both ran once, side by side, on three cores each. A page with one pending follow-up polls every 5 s, so that rate stands for 4,000 such pages.

**Test.** `TestScansOfHeadersWriteNoRangeTombstone`. The test of a power loss now scans between its writes, and ignores the journal's own keys in its final scan.
