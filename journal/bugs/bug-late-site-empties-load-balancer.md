# One late site and four short queries emptied the load balancer

**Found by** the `network` tester, a model.

**Symptom.** `/readyz` failed on every coordinator, and HAProxy refused all requests for 9 s, also reads of saved answers.

**Cause.** Readiness counted every failed query as the node's failure, including those that lacked a site.

**Fix.** A failure of the gather has its own error type, which readiness ignores. `status` still reports a series of them.

**Test.** `TestReadinessAndStatusFailDuringAnOutage` in `internal/coordinator/api`.
