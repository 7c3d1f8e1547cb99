# Calls failed when a site died beside a paused coordinator

**Found by** a model tester.

**Symptom.** One coordinator was paused, and a needed site with a stream to it was killed. Calls of about the next second got 503 from every healthy coordinator: 13 of 144 on real processes.

**Cause.** The paused relay's last presence still listed the site's stream as working, and the other two streams had closed. That was the state of a site that has lost only its relays and is moving to others.
The running relay's report did not count until the paused one's heartbeats had been missing for 3 s. The tester's guess, that the witnesses' verdict came too late, was wrong: it came after 0.6 s.

**Fix.** A relay that has seen the site's stream close awaits the site only if one of the remaining streams is known to have outlasted that close.

**Test.** `TestSiteThatDiesBesideAPausedCoordinatorFailsNoQuery` pauses each of the three routes at four offsets. Without the fix, 9 of its 12 cases fail up to 15 of 60 queries.
