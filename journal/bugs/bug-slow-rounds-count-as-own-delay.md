# Bursts on a narrow uplink save escalations (open)

**Found by** a model tester, with a proxy that limits a needed site's uplink to about 2 kbit/s.

**Symptom.** The uplink needs 1.2 s for the replies to a burst of 8 queries. Two bursts come 3 s apart, and then four come 0.3 s apart. The last four should get 503, but up to all 32 queries save an escalation.

**Causes.** A trace of the relays shows two.

- The site's three streams share the uplink, and second copies add to it. Each stream is silent for 2 to 3 s between two writes, which is the open bug of [a slow write](../failure-detector.md).
- A request counts as isolated although its reply waits for the rest of its round, or for a queue of several seconds. Its latency then counts as the site's own delay, so the replies show no advancing queue.

**Attempts.** Each build ran as separate processes on a busy host. The control has only the last four bursts.

| the relay's rule for a site's own delay | repetitions with an escalation | controls with one |
|---|---|---|
| unchanged | 5 of 20 | 1 of 20 |
| without [the repeated delay](bug-variable-delay-fails-queries.md) and [its variation](bug-delay-below-the-deadline-fails-queries.md) | 9 of 20 | 1 of 20 |
| only a round of one scatter proves a repeated delay, and not after the latency has fallen by about 1 s | 2 of 10 | 0 of 10 |
| an isolated request counts only if it was alone, or its latency is within 0.75 s of the previous one | 10 of 30 | 1 of 30 |

No change removed the escalations, and these counts show no gain, so none was kept. The simulation did not reproduce them with the two earlier bursts, in 93 schedules of 0.6 to 6 s for a burst.

**Wrong guess.** The first report blamed the rule for a repeated delay, since the build before it had saved none in 8 repetitions. That rule does hide a queue, as the test shows, but the escalations also occur without it.

**Test.** `TestKnownIssueSlowRoundsCountAsTheSitesOwnDelay` in `internal/coordinator/relay`, for the second cause.
