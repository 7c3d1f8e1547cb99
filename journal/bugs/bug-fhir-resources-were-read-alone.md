# FHIR resources were read without their related ones

Two model testers found it, with 40 patients each. An order whose only dose was `not-done` was a course. An administration for arthritis was a next treatment, because only its
order had the reason. A stop for no response was dated on the second day of 15 cycles, and a preliminary response outlived its correction. A Karnofsky score left no trace.

**Cause.** Each resource became a fact by itself: `request` was not read, a denial was discarded, and an assessment had no status.

**Fix.** `mcode/order.go` joins orders and doses: a dose inherits the reason and setting, a withheld first dose removes its order, and a stop follows the last dose.
Assessments of one day are ranked by status, and a contradiction is unknown. Other performance scales are review items. They count toward no limit, because a hospital
that records Karnofsky for everyone would otherwise be refused.

An order with a stop for no response and no dose at all still dates the progression at its start, so that reason outweighs a later response.

**Test.** `TestResourceIsReadWithItsRelatedOnes` and `TestPerformanceScaleCountsOrIsAReviewItem`.
