# Upgrading a network that has forwarders

## Problem

Above 64 coordinators, release 26a3691 reaches other regions only through forwarders. The entry tier removed them, so the upgrade began by
setting `max_direct_coordinators`, which makes the released coordinators dial each other. [That step failed](operator-scale.md#the-jobs-under-load) about 10 of 5,000 queries.

A released coordinator replaces its channel to a relay as soon as the direct connection opens, and lacks that relay until its presence arrives.
It replaces all of them at once, sees at most half of its peers, and for 5 s refuses every query that a missing site could change. That code cannot be changed.

## Options

68 released coordinators and 136 sites of up to 2,000 patients ran on 16 cores, at 200 queries/s with bursts, 2% of the sites offline and 1% of the replies stalled. Each row is one run.

| option | failed calls | 503s |
|---|---|---|
| all coordinators get the setting at once | 211 of 2,000 | 827 |
| one after another within 5 s | 77 of 3,000 | 404 |
| within 20 s, as a pacing authority could do | 8 of 6,000 | 67 |
| **no setting: an upgraded coordinator joins the forwarders, and is one** | 0 of 20,000 | 62, of which 59 at a starting coordinator |

That run ended after about 62 of the 68 coordinators. A second one upgraded every node, two coordinators or twelve sites at a time, and then raised the version.
It failed 1 of 25,000 calls, while the sites restarted: that query waited for a site, and its retries had too little time.

The first guess was that the handshakes of all coordinators saturated the shared cores, so that pacing would suffice. It does not, and it cannot be slower:
a coordinator leaves its forwarders 30 s after its own change, while the others still need them.

Two smaller versions were not built. A relay that opens a channel only on an entry's request takes 1 s, and each entry asks through the same forwarder for all relays, so that one restart would isolate it.
Without the forwarder's role, the operator would have to upgrade the 20 forwarders last.

## What was kept

Only the forwarder and the relay's end of a channel, in `mesh/forwarder.go` and `mesh/uplink.go`. An upgraded entry dials every relay and ignores its channels, so no forwarder can speak for a relay to it.
Both files go when network version 3 does. They replace the readiness check that told the operator to change the setting.
