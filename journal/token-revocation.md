# Token revocation and the log of auditors' reads

## Problem

Coordinators keep no state, yet a revoked token must stop working at all of them, and an auditor's read must be logged
durably. A store round trip can take 80 ms of a 400 ms target.

## Revocation

Only the last option was built; the others were rejected on paper.

| option | cost |
|---|---|
| Copy a token file to each coordinator | A coordinator that misses the copy accepts the token indefinitely. |
| Read the store before each request | One more round trip before the scatter. |
| Refresh on use, when the copy is old | The first queries of a burst from idle pay that round trip, and those are the slowest 1%. |
| **Poll each second; refuse to rely on a copy older than 5 s** | Nothing on the query path. Revocation takes up to 5 s. |

An unknown token forces a read, so a new token works at once. Status and vocabulary requests accept an old copy, because
the status page is needed most when the store is down. JWTs are revoked by blocking the person: a JWT has several valid
encodings, so a hash of it is not a reliable key.

The `token` commands write to the store with the operator's certificate. An administrator role in the HTTP API would have
needed a first token of its own, and would have put token issuing on the public listener.

## Auditors' reads

One register would serialize all coordinators and grow without bound, and the store cannot list keys. Each coordinator
therefore writes batches under consecutive write-once keys, and one register lists the coordinators. After a restart it
finds its end by exponential search. A write that times out is followed by one at the same index, so there is no gap and
an export can stop at the first missing key.

## Bugs found

- huma validates a request as a map and then decodes it into a struct. With `"timeout_ms": 9999, "timeout_ms": null`, or a
  second member `TIMEOUT_MS`, the two can disagree, and a value would pass unvalidated. I found this by reading huma's
  source. Optional members are now pointers, and member names are case-sensitive.
- The answer is rendered apart from the types that describe it in OpenAPI. A test that validates a real answer against
  the schema found that the schema lacked a warning's `gene`.
