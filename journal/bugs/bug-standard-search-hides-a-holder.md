# The search for the standard therapy ended silently at an offline holder

**Found by** a model tester. With the holder of the ALK inhibitor's courses stopped, a consultation led with a taxane. It had no note and no `can_retry`.

**Cause.** The search had its own exit for a step with unheard evidence, without the note of the other broadening.

**Fix.** Both use `stopAtUnheardStep`. A search that finds no standard also names the first step that its unheard holders could change.
The closest answer stays, because it lacks no evidence for its own profile. It already warns that the standard has no row.

**Test.** `TestSearchForTheStandardReportsAnUnheardHolder`.
