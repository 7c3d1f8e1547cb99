# What a round costs a site

## Problem

With 2,000 sites at 200 queries/s on 15 machines, the sites took 98 of 177 ms of CPU per query, and each switched context about 200 times a second for about 20 rounds.
The aim was one wakeup per round: one read, one staged audit write and one write.

## Method

40 sites of up to 5,000 patients ran on four virtual cores with 50 to 62% steal time. A temporary patch made one relay of each region send its sites 10 synthetic requests every 50 ms,
because entries and the store did not fit on those cores. The builds ran side by side in one cluster, and changed sites between runs. Figures are per site and second, from `/proc/PID/task/*/schedstat`.
CPU time varies by about 10% between equal builds there, and the counts by about 5%.

## Where the switches came from

That cluster showed 184 switches, of which the Go runtime's monitor thread had 106. A trace of system calls showed that an undisturbed round already had the intended form:
one read, two `pwrite` calls to the staging file, the ledger's write and flush, and one socket write.

The monitor thread broke it up. The first disk call wakes it, and it then polls at the timer slack, which was 1 ms. When one call spans two polls, it hands the site's only processor to another thread.
That thread sends the replays on their own, and the return of the call wakes the monitor again. A commit of 2 or 3 ms, which a busy machine causes without a slow disk, so cost 10 to 15 switches instead of 5.

## The limit

| round | switches without the monitor thread | with it |
|---|---|---|
| replays only | 1 | 3 |
| with a commit, which waits for a write and a flush | 3 | 5 |

For 20 rounds, 16 commits and about 8 timers that is 60 and 116 a second.

## Options

Two runs each, against the unchanged build in the same runs.

| option | switches | CPU ms | result |
|---|---|---|---|
| unchanged | 191, 188 | 16.1, 16.4 | |
| disk calls as raw system calls | 74, 76 | 10.8, 11.0 | unsafe: [a blocked disk stops the whole site](bugs/bug-frozen-file-system.md) |
| a commit's three calls within one `runtime.entersyscall`, and staging without its goroutine | 147, 167 | 13.5, 16.2 | needs a private function of the runtime |
| disk calls on a thread outside the scheduler, with a bounded raw wait | 191, 222 | 14.1, 17.5 | its two switches per call replace the monitor's two |
| unchanged | 195, 172 | 13.8, 14.5 | |
| 5 ms of timer slack | 143, 133 | 11.7, 10.5 | |
| **10 ms** | **112, 117** | **11.0, 11.9** | chosen |
| 20 ms | 95, 98 | 10.2, 10.8 | doubles the costs below |

The first three are in "Prototype a site's disk calls outside the Go scheduler". `io_uring` was not built: ext4 passes buffered writes and flushes to a kernel thread, which is the third option again.

With rounds of 10 ms and one request, the slack took the switches from 258 to 172 and the CPU from 19.4 to 15.4 ms. With four processors per site it took them from 238 to 174 and from 15.5 to 12.9 ms,
and the 97th percentile of the replies' latency was 98 to 112 ms with either slack. These are single runs.

10 ms is also the interval at which the monitor polls in any busy Go process. The slack is a setting of the systemd unit and of the local cluster. A process cannot set it for its monitor thread alone:
that needs `CAP_SYS_NICE`, and the threads that the monitor starts inherit it. Coordinators and store nodes keep 1 ms, because queries wait for their timers.

## What the slack costs

| cost | 1 ms | 10 ms |
|---|---|---|
| median wait of a request for a computing goroutine on a single processor; a stand-alone echo server | 18 ms | 25 ms; 31 with 20 ms |
| median restart of a small site, in two series of 10 to 12 | 1.29 s, 1.26 s | 1.48 s, 1.19 s |
| an import of 54,000 rows, as a worker would inherit the slack | 15.3 to 15.8 s | 13.8 to 15.8 s |

By calculation, a slow disk call now holds a single processor for up to 20 ms instead of 2, and the pause between slow commits ends up to 10 ms late unless a request arrives.
The audit log's timer is set 10 ms earlier, so that the slack does not widen what a power loss drops.

## Huge pages

A site returned its free memory after it had moved its heap to huge pages, which split them again. It now moves the heap afterwards. Three runs:

| build | MB in huge pages, of all anonymous memory | samples in user mode per site |
|---|---|---|
| before | 2.0 of 11.2 | 501, 502, 494 |
| **moved afterwards** | 7.9 of 11.4 | 460, 466, 481 |
| the same, including pages that are less than a quarter in use | 10.2 of 13.2 | 469, 445, 470 |

User mode is about half of a site's time, so the gain is about 3%.

A relay that is no entry returned its memory and never moved its heap. It now does both. For four runs, the small cluster's coordinators were patched to count as such relays:

| relay | anonymous MB, with the patch's requests | CPU ms | samples in user mode |
|---|---|---|---|
| small pages | 68 to 71 | 47, 50, 53, 59 | 2,693, 2,846, 2,942, 3,017 |
| **huge pages** | 80 to 83 | 43, 44, 47, 50 | 2,223, 2,329, 2,374, 2,453 |

Neither the gain nor the memory was measured with the catalogs of 2,000 sites.

## No gain

| option | without | with |
|---|---|---|
| a relay's timer as a `timerfd`, which wakes no monitor thread ("Prototype a relay's timer in the network poller") | its monitor's switches: 111 to 148 | 111 to 131 |
| a coordinator's four liveness polls at the same instant | switches of an idle one: 275, 258 | 288, 257 |
| a first staging timeout of 500 ms, so that the stopped timer is never the earliest | 123, 122, 125 | 121, 123, 125 |

Wrong guesses: that goroutine hand-offs or the second `pwrite` mattered, and that one timer kept a coordinator's monitor thread awake. An idle coordinator has about 25 timers a second from many sources.

Not built: syncing the audit log right after a commit, which saves three switches per sync but puts it among the other sites' commits.

## What stands in the way

The site is at the limit with the monitor thread, which still takes 15 to 20% of its CPU. Go has no system call that both leaves that thread asleep and survives a blocked disk.

The rest is flat, and nearly all of it is paid per round. In the profile of 2,000 sites, reading and answering were 34%, the scheduler and the poller 15%, the commit 15%, the staging write 7% and the socket write 7%.
Even the requests' share is mostly cold caches: a site used 8.8 ms for 200 requests a second, and in other runs 12 to 19 ms for 3,000. Only fewer rounds can halve that.
