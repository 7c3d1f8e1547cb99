# FHIR drugs for another disease counted as cancer treatments

Found by a model tester. Cyclophosphamide for lupus was a course and a next treatment in 40 of 40 patients.

A contained Condition and a display in `reasonReference` were read as no reason; both now become a `reasonCode`. A reference to a status, such as Z79.899, kept a dose from inheriting the reason of its order; it no longer does. The codes of contraception and fertility treatment had counted as a status, and are now another condition.

Test: `TestResourceIsReadWithItsRelatedOnes`.
