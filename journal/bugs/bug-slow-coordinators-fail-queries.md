# Slow coordinators failed the queries of healthy ones

**Found by** a run on separate machines, and shown by `TestKnownIssueSlowCoordinatorsFailQueries`. With the coordinators of a fifth of the regions on a starved machine, up to 38% of the calls failed.

**Cause.** A relay just over its capacity still responds, so the entries kept asking it until its queue exceeded the deadline. They also took that wait for an overload, and refused queries.

**Fix.** An entry prefers a site's other streams to a relay with a standing queue, and a long tail holds no credit under a light load. [The design](../common-rounds.md) has the figures.
A site whose three streams all end on slow machines stays slow.

**Tests.** `TestSlowCoordinatorsFailNoQuery` and `TestLongTailHoldsNoCreditUnderALightLoad` fail without their part of the fix.

**Cost.** An avoided relay is tried again after 5 to 40 s, which delays the queries of at least 0.4 s if it is still slow.
