# Tablets that were renewed every quarter became a new line each time

- **Found by** a model tester.
- **How it showed.** 40 patients took osimertinib with renewals after 91 and 182 days. `no_next_treatment_6m` had 30 successes in 120 courses, in place of 40 in 40.
  That held for completed or stopped FHIR orders without a `dispenseRequest`, and for OMOP exposures of the type "EHR" or "Claim" without `days_supply`.
- **Cause.** Such a record lasted one day, and a gap of over 90 days starts a line.
- **Fix.** An oral order without a supply has one of 90 days, as an OMOP prescription already had. So has an oral OMOP exposure of one day whose type is no administration.
- **Not changed.** An OMOP order for an infusion bridges 180 days, because it can stand for several cycles.
- **Test.** `TestOralOrderWithoutASupplyBridgesItsRenewal`, and patients 1 and 4 of `TestOMOPQueryReadsRefillsAndValues`.
- **Cost.** A short oral course that is repeated within 180 days, with no other drug between, is one course.
