# The Python client's hedges sustained an overload

A model tester paused one region for 4 s on a busy network. Calls then kept failing for as long as the run lasted.

**Cause.** Every call over 0.6 s got up to three copies, none of which was canceled, so the latency stayed above 0.6 s.

**Fix.** The client asks for heartbeats. It leaves a silent coordinator freely, and hedges a responding one only with a token: one at first, and one for every ten successes. A call closes its other attempts when it ends.
A budget without heartbeats was rejected, because a client with no token could not leave a paused coordinator.

**Limit.** Behind a proxy that forwards no interim response, every slow coordinator looks silent.

**Test.** `test_slow_coordinators_get_only_budgeted_hedges_and_the_loser_is_canceled` in `client/python`.
