# Client failover

## Problem

A killed coordinator refuses connections at once, but a paused or partitioned one is silent, and a retry after the timeout
comes too late. A healthy coordinator is also silent for 2 s when it waits for a late site.

## Decisions

The figures are from tests on a virtual clock (`client/client_test.go`).

- **Hedge after 600 ms** under the same query id, which the write-once store makes safe. A shorter delay would hedge
  healthy queries: the latency target is 400 to 500 ms. A query to a paused coordinator takes 600 ms plus a normal query.
- **A hedge cannot cut a gather short.** Sent at time t with the remaining 3 s − t, it closes at 2 s + t or 2.25 s + t/4, after the
  original. A hedge that wins is thus evidence against the first coordinator, and a slow query marks none.
- **Probe in the background.** Avoiding a failed coordinator for a fixed time was the first plan. Each expiry would send it
  600 ms of real queries again. Now one read of an unused id tests it; 404 shows that it reaches the store, which a
  health check would not. With one coordinator paused for 20 s, only the first of 21 sequential queries waited.
- **Hedge into the other half of the list**, since neighbors share a region and regions fail together.
- **Back off after two failures.** Otherwise an overloaded network would get 60 attempts per query; a test bounds them at 15.
- **Share a retry budget while most coordinators fail**; see [overload.md](overload.md).

The price is up to two extra scatters for a query that waits for the deadline. They replay the same packets, so they cost
no budget.
