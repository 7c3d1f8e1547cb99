# Evidence for a recovery, and what happens when two histories meet

**Problem.** [The rule of four disks](store-recovery-rule.md) took restarted disks for current unless somebody objected. Model testers rolled back two or four disks
together with the clients, and lost answers in three ways. Each time an id could also keep two answers for good, because no copy replaced a chosen value.

## What may end a recovery without a silent node

| rule | outcome |
|---|---|
| Wait for every node | Complete, but two restarts beside a dead node stop the network. Kept for the case that no process has kept its memory |
| A client's watermark file confirms the disks | Rejected. It goes back with its host, as in the testers' cases |
| Four seals | Rejected. A snapshot of a stopped node is sealed too |
| A running client's own latest write | Not enough. An idle coordinator's write can be hours old, so it would confirm any later snapshot |
| Every coordinator writes each second | Rejected on paper: 60 durable writes a second in an idle network |
| **A client that has polled without a pause, with the latest write that each node reported to it** | Chosen. Each listing of the directory carries one more entry, and nothing is written |

A report stops counting when a peer starts another session, because that peer may have another disk.

**Two histories that no rule can tell apart.** In the first, a client loses its link, and the store crashes at that instant. In the second, the store serves on, saves an answer on nodes 0 to 2,
and crashes; 0 and 1 return with snapshots from that instant, 2 stays down, and every client that saw the answer is dead or rolled back. The four disks and the client's memory are equal.
`TestFaultModelCutOffClientConfirmsOldDisks` shows it. The same holds for `--recover-without`. In both cases the silent node's return suspends the API and brings the answers back.

**Cost.** After every coordinator and the authority have restarted too, the store waits for the fifth node or the operator. It served after about 7 s before.
A cold start without a running client waits 1.5 s for reports.

## Recognizing the lost sessions

The returning node's marks show a rollback only if they can be told from marks of later sessions.

| option | outcome |
|---|---|
| Compare session ids with each peer's lineage | Rejected on paper. A wipe or 32 restarts end the lineage, and give a false suspension |
| The returning node checks at its first contact | Rejected on paper. With partial links it learns later marks before it hears of the presumption |
| Each presumption begins a generation | Rejected. An ordinary crash leaves unconfirmed writes, so the node would refill each time |
| **A presumed disk advances its incarnation by 1,024** | Chosen. The existing comparison then holds. If the lost history had a presumption too, only a conflict or a foreign generation shows the loss |

## One value for each key

The highest ballot wins, also over a chosen value, because the copies of the logs already converge on it. "The earlier answer wins" would need the store to read answers,
and a loser would have to outbid a chosen winner, which need not end. A chosen value does outbid a fence: each 404 during a presumption stores one, and the answer would otherwise stay hidden.
A disk of a foreign generation is not merged, because its registers would undo revocations after `token resume`. Its node refills and then adds only the write-once values, which needs no new message.

## The simulation

A schedule takes snapshots, stops everything, rolls back any subset, starts a minority late, and crashes nodes before and after. It confirms the disks by nobody, an informed client, an uninformed one or the flag.
It rolls back to no state from before a node's first vote. It found these mistakes in my first version:

| mistake | first seed |
|---|---|
| Two voting nodes of different generations raised the suspension in turn, without end | 646 |
| A node that recovered later raised it again, since the first report carried no marks | 993 |
| A second presumption of a disk replaced the first, and hid its rollback | 235 |
| A restart during the merge, or a salvage, raised it again | 5598, 15319 |
| Any foreign member raised it. A clone or a memory snapshot can be foreign without a loss; the earlier simulations found that | 57 |
| A delayed pull from before a cold start raised it | 61250 |
| The disk that claimed last kept a low bound at its peers, which hid its rollback | 68240 |
| A guard took a covering vector for contact with the new history, but clients spread vectors too | 9490 |

If a disk learned of a generation that another presumed disk predates, the two end up foreign to each other, and the operator must abandon one side. The simulation does that for the minority.

Seeds 1 to 100,000 then had four failures. Two are the last mistakes above. In seed 77751 the lost history had a presumption too, and the returning node reported nothing, although its answers came back
([fixed since](bugs/bug-lost-presumption-hides-rollback.md)). In seed 85891 the flag was used while the store was first founded, which founded two stores that only the operator can choose between ([a failed fix](bugs/bug-repeated-founding.md)).
With all fixes, seeds 100,001 to 200,000 had no safety violation, and one more such founding (seed 173677).

My first check allowed one raise of the suspension for each rollback. About one schedule in 10,000 still raised it twice, when a node restarted during the merge. Suppressing that
would also suppress a second rollback, so the check now allows it only then, and requires that restarts after the merge raise nothing.
That exception first also covered a store that was still waiting when the late nodes returned, and had no upper bound. It applied to 75 of 96 schedules with a suspension (seeds to 2,000).
It now needs a restart, and allows one further raise. It applies to 204 of 572 (seeds to 10,000), none of which raises twice.

## Sites as witnesses

| option | outcome |
|---|---|
| Each site remembers a version, and a majority of the sites must report a lower one | Not built. Versions catch up after a rollback, the votes of all relays need a shared register, and most sites must have seen the write |
| **A coordinator gives sites its watermark, encrypted with a key in the store** | Built. A hospital cannot forge it, so one site suffices. The tester's case is suspended |

Receipts stay in memory, so a rollback of the sites' hosts as well is still a valid earlier state. A coordinator serves until its sites have connected.

## Memory snapshots: two more attempts

**The hypervisor's generation id.** A small guest program ran under QEMU 7.2 with `-device vmgenid`, was saved with its memory, and was restored with another id.

| source in Debian 12's kernel 6.12 | after the restore |
|---|---|
| sysfs | The driver has no attribute with the id |
| kernel events over netlink | none |
| the monotonic clock | continued from the snapshot, which the existing check against the peers' clocks detects |
| `/dev/kmsg` | one line, "crng reseeded due to virtual machine fork". A first run, on a processor model without a random generator, gave no line |

Debian 12's cloud kernel 6.1 has no such driver. The only signal is thus the text of a log line, which needs `CAP_SYSLOG` and a device that the shipped unit hides, and which arrives after the process runs again. It was not adopted.

**A probe of the peers before each vote.** A prototype called `probeQuorum` before each prepare and accept.

| `BenchmarkWrites` at 200 writes a second, 80 ms between all nodes; one run each on 4 busy cores | p50 | p99 | CPU for each write |
|---|---|---|---|
| the earlier release | 85 ms | 114 ms | 4.1 ms |
| with the recovery rule and the merge of this entry | 84 ms | 109 ms | 3.9 ms |
| with the probe too | 244 ms | 327 ms | 5.8 ms |

It closes only the case of a surviving client connection. A snapshot from between the probe and the vote has the same inputs as a pause there, and so has the resume beside a bare majority. It was not adopted.

## The simulation after the later fixes

With the fixes for [a restart during a merge](bugs/bug-restart-during-a-merge-suspends-again.md), [split generations](bugs/bug-presumed-disks-split.md) and [a repeated founding](bugs/bug-repeated-founding.md),
130,500 schedules of all kinds (seeds from 1,000,000) and 112,000 with rollbacks (seeds from 2,000,000) found nothing.
The check still allows one further suspension after a restart during the merge, and lets the operator abandon a foreign minority.
