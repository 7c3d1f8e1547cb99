# Reading a dose with its order removed courses that had been given

A model tester compared two builds on 40 FHIR patients. In each of these cases the newer one lost all 40 first courses, with exit code 0, and numbered the second line as the first.

- The order's `reasonReference` names a Condition that the export lacks, such as the diagnosis of a visit.
- The export has an order for each cycle, and the fourth cycle is recorded as not given, without a `request`.

**Cause.** A dose inherited the exclusion of its order. A withheld dose without a `request` was matched with every order of the drug in the 90 days before it.

**Fix.** An absent Condition is not inherited, so the dose counts as one without a reason. A withheld dose is matched only with the latest order.
An order's reason in unknown words is still inherited: it can mean adjuvant, and `[reasons]` resolves it.

**Test.** `TestResourceIsReadWithItsRelatedOnes`, cases `absent reason of the order` and `later cycle not done`.
