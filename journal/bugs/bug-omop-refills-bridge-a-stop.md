# OMOP refills bridged a stop

Found by a model tester. A prescription that ended on day 10, or that a resumed drug had replaced, was joined to a restart 300 days later.

The query ignored the stated end, and saw only the first dose ever of another drug. Refills now count only if the end can be the inferred one of the first fill, and a resumed drug ends them as a new one does. The field description of CDM 5.4 confirms that `refills` holds the intended refills of a written prescription.

Test: `TestOMOPQueryReadsRefillsAndValues`.
