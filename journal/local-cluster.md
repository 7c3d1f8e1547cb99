# Running hundreds of nodes on one machine

## Problem

`cluster up` starts 465 processes. A killed node must be restartable on the same ports minutes later, several clusters start at
once on one machine, and nothing may be left running or be re-initialized by mistake.

## Decisions

The rejected options were not built.

- **Ports.** Binding port 0 gives ephemeral ports, and the cluster's own thousands of outbound connections can take the port of
  a stopped node. Probing for free ports below that range leaves a race between clusters. Lock files would need a directory that
  all users share. Chosen: blocks of 32 ports from 16384, each owned by listening on its first port. The kernel arbitrates, and
  releases the block when the process dies.
- **Nodes restarted by hand.** A pid file alone can name a recycled pid, and matching command lines needs `/proc`. Each node writes
  its pid into the file that it holds its `data_dir` lock on, and the pid is trusted only while that lock is held.
- **New or wiped.** An empty `data_dir` does not mean a new node: importing again would discard a site's guard history, and
  `store init` would let an empty disk vote. The marker of a finished initialization is outside `data_dir`, and is fsynced.
- **Ready.** A site is ready before every coordinator has heard of it, so a first query could list it as missing. After `/readyz`,
  `cluster up` also waits until each coordinator's status shows each site online.
- **Unrecoverable nodes.** A header on `/readyz` says that waiting cannot help, so a resume names a wiped site at once instead of
  after the 30 s timeout.
- **Geography.** On a line the mean round trip is a third of the maximum and only the two ends see the maximum. On a ring the mean
  is half, and every entry coordinator has a region at the maximum. The ring is the harder test, and was chosen.
- **Imports** run as child processes, largest first, so their memory goes back to the system and the parent stays small.

## Measured

Single runs on 32 shared cores at a load average of about 60, so they are upper bounds.

| run | time |
|---|---|
| `demo --exit` on 2 cores, three runs | 1.5, 1.6, 1.6 s |
| 400 sites, 30 regions, `--max-cases 300`, 80 ms, 2% offline: first start | 12.8 s, of which 5.4 s are imports |
| the same: stop; resume | 0.8 s; 4.4 s |
| `cluster plan` for 2,000 sites in 100 regions | 9.6 s, mostly system time; 52 MB |
