# Two writers of one id

**Problem.** A preempted writer slept two to four round trips before it looked again. Hedged queries have two writers.

It now polls twice, repeats any accept that it finds, and outbids once. Further conflicts keep the random backoff, so that many writers cannot preempt each other forever.

    go test ./internal/store/storeclient -run 'Preempted|Converge' -v -duels 1000 -count 3

The figures are ms after the gather at p99, over three runs, on a fake clock without fsync. Nodes are 20 to 80 ms away.

| second writer | first answer, before | after | slower writer, before | after |
|---|---|---|---|---|
| at once | 160 | 120 | 291 to 299 | 120 |
| at once, two nodes silent | 281 to 291 | 204 to 207 | 513 to 516 | 240 |
| after 250 ms, first slow | 160 | 160 to 166 | 289 to 296 | 200 |

The slowest of 100 writers that start at once took 676 ms in the median trial, and takes 354 to 392 ms.

Two more rules were prototyped together and not built: nodes refuse a round-0 prepare while another promise stands, and a delayed retry prepares round 1 during its gather.
They took the first answer from 160 to 124 ms behind a slow writer, and from 80 to 40 ms behind a dead one. The slower of two simultaneous writers rose from 120 to 160 ms.
They need the client to mark its retry.

The first of the two was built once clients hedged early, since a hedge must not delay a slow original. It took the first answer behind a slow
writer from 160 to 91 ms, and the slower writer from 200 to 120 ms. Simultaneous writers, which no client causes, rose from 120/120 to 135/160 ms.
