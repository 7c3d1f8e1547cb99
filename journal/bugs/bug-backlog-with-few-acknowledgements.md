# A site that kept sending through a narrow uplink was saved as late

**Found by** `TestLinkSchedules`, with the seeds 9029 and 9238.

**Symptom.** A burst met a needed site with an uplink of 2,000 bytes/s. Its relays received replies during the query, reported a timeout, and the entry saved an escalation.

**Cause.** A relay counted only some replies as the progress of a queue.

- The replies to one round all have the same latency. One round that arrived after 1.3 s therefore looked like a site with a constant delay of its own.
- A reply that had waited for the disk follows later ones, and acknowledges nothing. Such replies filled the uplink for seconds, and were ignored.

**Fix.** Every reply counts once the oldest unacknowledged request has waited longer than the site's supposed delay. A site that replies while that request is over 1 s old has a backlog.

**Cost.** A site with a constant delay that then stops gives 503, instead of an escalation, to the queries during which it was still heard.

**Test.** `TestBacklogWithFewAcknowledgementsSavesNoEscalation` has both schedules. The 400 link schedules from seed 9001 pass.
