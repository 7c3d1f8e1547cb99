# A store node that runs twice

**Problem.** Two processes of one node took the same incarnation, and each completed a majority with other peers: 32 of 36,330 ids got two answers.
They also forced each other into recovery without end, which failed up to 41% of the queries.

| option | outcome |
|---|---|
| Random low bits in each incarnation | Rejected on paper. It is only probable, and its large steps leave no room for a bound on a client's vector. |
| The superseded process exits | Rejected on paper. The later process wins, often one that nobody dials, and a service manager restarts the loser. |
| A process recovers only once its peers dial it | Rejected on paper. A moved node could not recover until its peers had restarted. |
| Peers grant an incarnation to one session (`acceptor/grant.go`) | Kept, for safety. Without it the simulation finds two values at seed 216. |
| A peer serves the pulls of one connection per name, while that answers a probe (`peerlease.go`) | Kept, for availability. It needs no process id, so it also separates copies with equal memory. |

With a clone on a loopback cluster at 20 queries/s, all 1,068 queries succeeded, also with another node stopped. The p99 was 0.24 s, against 0.27 s before the clone,
and the original never recovered again.

## A resumed coordinator

It can send a second value under a ballot that it has used. Nodes now refuse other content at an equal ballot. That alone is not enough: nodes that missed the
first value accept the second, and a later proposer cannot tell which was chosen. A digest in the ballot has the same tie. So a write also prepares again,
with a new proposer id, whenever it has a new connection. Ids mix in the time, because a resume repeats the generator.

TLS nonce reuse after a resume is real, by reasoning and not by test: a record's nonce is a function of the connection's key material and sequence number, and both are in the snapshot.
Nothing prevents it. The manual says not to resume with memory.
