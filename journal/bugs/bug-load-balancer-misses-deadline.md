# Calls took 6 to 10 s behind the shipped load balancer settings

**Found by** the `network` tester, a model.

**Symptom.** A paused coordinator held calls for 10 s. In a store outage each 503 came after 6 or 7 s.

**Cause.** Both programs waited 10 s for a response that is due in 3 s, and gave each retry of a 503 a new 3 s.

**Fix.** Both wait 3.2 s and then try another coordinator. HAProxy cannot bound the total time of its retries, so it repeats no 503 and relies on `/readyz`.
nginx repeats a 503 only within 0.5 s. It has one time limit for all retries, so the retry after a silence goes through a second upstream, whose rotated server
list gives the request another coordinator. The cost is that HAProxy passes on a 503 that another coordinator might have answered.

**Test.** `TestRollingRestartBehindMiddleboxes` in `internal/testbed/endtoend`, which also pauses a coordinator.
