# What a client may do to the store

**Problem.** A coordinator's certificate could write `directory/tokens`, and so issue an auditor token that outlived it. One read with a vector of
2^64 - 1 left no node ready, even after restarts. A node that answered only pings made a client retain 326 MiB after 3,000 saves.

- **Writes** are denied unless a rule names the key and role. Reads complete unfinished writes, and every mirror writes back entries that it finds on a minority.
  Signing the token entry would allow that, but needs a second format. Instead a node acknowledges such a write-back once it holds the entry from the operator or a peer.
  If the operator's command stops halfway, queries wait for one pull, at most 0.5 s.
- **Vectors and versions** may lead the node's by a fixed amount. An absolute bound fails, since one request moves the counter to it. Clamping was rejected: it would force every node into a recovery.
  A forged vector within the lead still does that, so coordinators remain trusted for availability.
- **Rounds** need no bound at the node. A proposer that sees a round of 2^62 raises the vector, and starts again in the next epoch.
- **Calls** are canceled 1 s after their operation. Canceling at once would lose the slower nodes' acknowledgements of chunks, which would then be sent every time.

Together with batch numbers and generations, these checks raised the CPU of a write from 0.79 to 0.80 ms to 0.82 to 0.86 ms, in three alternating runs of
`BenchmarkWrites` at 2,500/s on three cores. Other jobs saturated the machine, and both builds had errors in two runs, so the latencies show nothing. The changes were not measured singly.
