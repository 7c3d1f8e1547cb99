# A region that a store node still heard counted as down

**Found by** a model that looked for a proof of this limit of the fault model. None exists.

**Symptom.** A healthy region lost its paths to three of five regions with a store node. The entries there saved escalations for lack of its sites, although they reached a store node that heard its coordinators.

**Cause.** A majority of silent reports decided, and a report could not say that a node hears a coordinator: a restarted node lists no name either.

**Fix.** A report marks each coordinator that has responded to its previous probe. For the failure detector, one such report to the last two polls keeps it from being down. The election of entries still uses the majority.

**Cost.** Queries that need the region get 503 at those entries while the cut lasts. A witness that fails with the region can delay the verdict by one poll.

**Test.** `TestRegionThatOneStoreNodeHearsCausesNoEscalation` in `internal/testbed/simulation`.
