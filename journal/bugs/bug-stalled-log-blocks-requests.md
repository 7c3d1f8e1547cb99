# A stalled log reader blocked requests

**Found by** the tester of the core under load, a model.

**Symptom.** With a coordinator's standard error pipe full, a clinician's `GET` hung while `/readyz` gave 200. After a token change, `POST` hung too, and `/readyz` blamed the store.

**Cause.** Requests and the token registry wrote their log records synchronously, under the handler's one lock.

**Fix.** Every server role waits 50 ms for its log, and then queues records until the output returns.

**Cost.** One goroutine start per record. During a stall, records beyond 16 MB are dropped and counted, and an exit loses the queued ones. The sites' audit logs are separate and unchanged.

**Test.** `TestStalledLogOutputBlocksNoCaller` in `internal/node`.
