# Keeping a lost history out after a client has reported its loss

**Problem.** The store serves on rolled-back disks without one node, a coordinator reports the loss, and the operator resumes and issues tokens. The absent disk has higher versions of the same registers.
[The first rule](bugs/bug-returning-node-undoes-resume.md) excluded it only while the presumption stood and the node voted.

| option | outcome |
|---|---|
| Copy no register from a peer with a lower restore version | Rejected on paper. A node that lags by one pull can hold a confirmed write, and the returning node gets the version with its first pull |
| Never merge a disk that refutes a presumption, whoever reports it | Rejected on paper. It has one case fewer, but gives up confirmed registers when the store has not served yet |
| The report begins a generation | Rejected on paper. Voting nodes would number it by themselves, and two that differ are foreign to each other |
| Presumed incarnations follow the wall clock | Rejected on paper. It orders any two histories, but after a restore the running clients' vectors would lead by more than the nodes accept |
| **The report stores the presumptions and marks in the history, as an abandonment** | Chosen. It needs no agreement, since any node's copy excludes the same disks |

**What else it took.**

| case | rule |
|---|---|
| The whole store restarts with the returning node, so nobody votes | The node gives up its disk once a quorum of peers has abandoned it. That disk holds no write of the current history |
| A node was down during the report, and meets the returning one first | A recovering node exchanges nothing with a peer that refutes its presumptions until it has heard from a quorum without that peer |
| An empty node copies the returning one first | It gets the lost marks, is excluded too, and starts again |
| The lost history had two presumptions, so its marks look later | A disk that knows of a later presumption in the current history has the abandonment too. My first version merged such a disk, without a second suspension |
| The absent node stopped before its next pull, so no mark of another node shows the rollback | Its own mark has grown since the peers last saw it, which also excludes it |
| A node with outdated presumptions copies the report | Only a node that takes the report from the client records an abandonment |

**The simulation** now lets a client report a lost register at a bare quorum, and checks that the register never returns. It finds the bug at seed 130 if the nodes drop their abandonments.
Its two other finds were in the simulation itself: it kept only the last of a node's abandoned disks (seed 1255), and took an unpublished register for lost (seed 2157).
Seeds 1 to 10,000 then had no safety violation. Seeds 200,001 to 210,000 of the earlier schedule had one stall, [a repeated founding](bugs/bug-repeated-founding.md) that the earlier code has too.

**Cost.** After such a report the absent node nearly always refills. Each pull and its reply carry up to four abandonments, from the first such report on.
