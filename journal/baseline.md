# The baseline

Speed work is measured against commit `36c6e8f82f4995a0659fa0ead7c4a17ec0235f6e`, called `baseline`: the first version that ran the
main job end to end, with the Raft store and without the differencing guard. Its benchmark, which later commits keep:

    go build -o bin/oncopool ./cmd/oncopool
    tools/benchmark.sh bin/oncopool --rate 200 --duration 60s

## What it took to hold 200 queries/s

The initial estimate was about 16 µs per site exchange. The first run at 400 sites used 330 to 390 µs, or 27 to 31 of 32 cores, although a
replay itself takes 0.6 µs. Nearly all of it was waking 460 processes whose caches are cold. One change went into the baseline:
a coordinator writes to a busy site at most every 20 ms.

| 400 sites, 200/s for 12 s, three alternating runs | p99 ms | CPU ms per query | repeated asks |
|---|---|---|---|
| one write per ask | collapsed (2,012 of 2,400 failed), 1,133, 815 | 156, 137, 140 | 14 to 20% |
| at most one write per 20 ms | 723, 614, 598 | 129, 132, 132 | 12 to 16% |

[batching.md](batching.md) continues from here.
