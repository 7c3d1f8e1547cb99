# Go clients kept an overloaded network from answering

**Found by** a model's measurement of 2,000 Go clients at three times the capacity of a small network. Under 2% of the capacity was answered, and calls still failed 6.5 s after the end.

**Cause.** Queries waited in the coordinators' sockets, where the admission cannot see them. The clients hedged and canceled them, about six times a call.

**Fix.** A coordinator refuses a standing queue in its sockets, and says when an overload is sustained. The client then ends its retries. [The entry](../sustained-overload.md) has the options, the cost and what is left.

**Tests.** `TestOnlyAStandingQueueInTheSocketsIsRefused`, `TestQueriesThatKeepWaitingInTheirSocketsAreRefused`, `TestOnlyALastingMajorityOfRefusalsIsSustained` and `TestSustainedOverloadOfThreeCoordinatorsEndsTheRetries`.
