# A site whose delay varied failed queries for as long as it was slow

**Found by** a model tester, with a delay proxy. It was a regression of [the fix for few acknowledgements](bug-backlog-with-few-acknowledgements.md).

**Symptom.** A needed site's replies took 2.2 to 2.5 s. 16 of 60 queries at 2 a second, and 61 of 589 at 20, got 503 after 2 s. Before that fix none did, once the delay had lasted 10 s.

**Cause.** A relay took each request that exceeded the previous latency by a small tolerance for a queue. The only test had an exactly constant delay.

**Fix.** One round still proves no delay of the site's own. Once an isolated request has repeated the delay, only a request that takes twice as long shows a queue. The recorded case now fails no query.

**Cost.** A site in that state that gets a real queue counts as late, not shed, until a request has waited twice its delay. Its replies took over 1 s without the queue too.

**Test.** `TestSiteWithAVariableDelayIsLate` in `internal/testbed/simulation`.
