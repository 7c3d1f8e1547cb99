# Follow-ups stayed pending although a coordinator could complete them

**Found by** two model testers.

**Symptom.** With a failed path between two regions, 4 of 30 stayed pending. With four of ten coordinators cut off from the store, 5 of 200 did.

**Cause.** A shard went to the first of three candidates that was ready, also if it could not reach the site, and to nobody if none of the three was.

**Fix.** A coordinator from which the network may hide a site no longer keeps others from its shards, and any coordinator without that fault can take one. Each now asks all entries every 10 s, in place of about six.

**Test.** `TestAnyCoordinatorThatReachesTheSiteCompletesTheFollowUp` in `internal/coordinator/followup`.
