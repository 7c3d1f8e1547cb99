# An HTTP/2 client that stopped reading was never released

**Found by** the `clients` tester of slow readers, a model.

**Symptom.** 35 s after five connections had stopped reading, the coordinator still held over 700 goroutines and 40 MB for them.

**Cause.** A stream's write timeout sends a reset frame, which waits behind the connection's blocked write.

**Fix.** The server closes an HTTP/2 connection that accepts no byte for 10 s.

**Test.** `TestHTTP2ClientThatStopsReadingIsReleased` in `internal/coordinator`.
