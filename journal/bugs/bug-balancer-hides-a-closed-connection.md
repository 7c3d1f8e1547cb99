# Behind a load balancer, an id was saved after 503 and 404

**Found by** a model tester, as a regression of [the early end of a cut-off coordinator's requests](bug-cut-off-forwarder-holds-requests.md).

**Symptom.** With an entry tier, the two coordinators behind a shipped load balancer were cut off while queries waited for a paused site. 7 to 10 of 30 ids got 503, then 404 elsewhere, and were then saved.

**Cause.** The first coordinator closes the connection, because its entry can still save. The load balancer retried at the second one, and passed on that 503 as the result of both attempts.

| option, on paper | result |
|---|---|
| Undo the early end | A load balancer's retry is too late again whenever one coordinator is cut off. |
| Respond with 504 | The API has no such status, and programs that follow the manual do not retry it. |
| A lease that the coordinator renews at the entry | A saturated entry reads its sockets later than a lease of under 1 s lasts, and would then save nothing. |
| A fence that ends every running save | A read of an id would fail its submission. |
| A cut-off coordinator closes every submission | HAProxy's own 503 for a dead second coordinator remains, as does one for overload. |
| **The load balancer gives 502 for a 503 after an attempt without a response** | Kept. It is the only party that knows of both attempts, and the same rule covers a crash. |

**Cost.** An operator must copy the settings again, and any other proxy that retries needs the same rule. HAProxy also gives 502 for a 503 after a refused connection. nginx's 502 has no `Retry-After`.

**Test.** `TestLoadBalancersPassOnOnlyAFinal503`.
