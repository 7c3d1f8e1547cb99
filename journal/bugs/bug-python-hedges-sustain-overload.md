# The Python client's hedges sustained an overload

A model tester paused one region for 4 s on a busy network. Calls then kept failing for as long as the run lasted.

**Cause.** Every call over 0.6 s got up to three copies, none of which was canceled, so the latency stayed above 0.6 s.

**Fix.** The client asks for heartbeats. It leaves a silent coordinator freely, and hedges a responding one only with a token: one at first, and one for every ten successes. A call closes its other attempts when it ends.
A budget without heartbeats was rejected, because a client with no token could not leave a paused coordinator.

**Limit.** Behind a proxy that forwards no interim response, every slow coordinator looks silent.

**Test.** `test_slow_coordinators_get_only_budgeted_hedges_and_the_loser_is_canceled` in `client/python`.

## Overload reports

The client still ignored the heartbeats and refusals that report an overload. It now follows the Go client's rules for both
(`test_overloaded_coordinator_gets_no_hedge`, `test_second_refusal_for_overload_delays_the_retries_of_every_call`).
The tester's script passed once before that change and twice after it. Its result depends on the host: the one core of its nodes carried between 29 and 90 calls a second from run to run.

**No gain is shown.** At a fixed 90 calls a second, 19 and 36% of the calls failed before the change, with 1.5 and 1.8 attempts each. After it, 94, 0 and 97% failed, with 3.1, 1.1 and 3.3 attempts.
The host took between 0 and 54% of the processors during those runs, so they compare nothing. At 20 calls a second directly after an overload, none failed with either client (one run each).

A [later comparison](../sustained-overload.md#the-python-client) shows their gain.

By the code, coordinators that get too little CPU to send a heartbeat look lost, and leaving a silent one takes no token. That would explain the three attempts, but was not traced.
