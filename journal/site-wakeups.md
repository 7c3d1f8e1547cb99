# Wake-ups of a mostly idle site

## Problem

A replay takes 0.6 µs, yet a site process used 485 to 622 µs of CPU per ask in a cold burst at 200 queries/s. `perf` put 43% in context
switches, and a third of the total under the Go runtime's monitor thread. Every ordinary system call wakes that thread from idle, and
it then polls with 20 µs sleeps, which are expensive in a virtual machine.

## Options

12 sites at 80 ms, three alternating runs, on a busy 32-core machine. CPU per ask at a site; compare only within a row.

| change | without | with |
|---|---|---|
| socket reads and writes as raw system calls | 583, 622, 485 µs | 514, 475, 433 µs |
| 1 ms of timer slack, on top of raw calls | 365, 409, 379 µs | 265, 274, 334 µs |
| raw calls, on top of timer slack | 284, 298, 351 µs | 265, 274, 334 µs |

Raw calls also took about 15% from coordinators and 19% from store nodes. At 2,000 queries/s they first seemed to halve a site's CPU
(126 to 145 µs, down to 53 to 79), but the figure varied as much with the machine's other load.

With raw calls the monitor still had a third of the profile, because each fsync wakes it: about 17 polls a commit. Timer slack
lengthens those sleeps.
