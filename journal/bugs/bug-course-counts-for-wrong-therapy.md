# A course counted for the wrong therapy, or for none

The `imports` tester, a model, found it. With `EP` mapped to epirubicin and paclitaxel, `EP x6` counted for platinum. Capecitabine and oxaliplatin on
two rows never counted for the therapy CAPOX. "FOLFOX then FOLFIRI" was one combination.

**Cause.** The mapping was consulted for the whole cell and for generic names, but not for the name that remains without its dosing. Each row stored
only its own drugs. "then" was a separator like "+".

**Fix.** A key of `[drugs]` applies with a dose, a schedule or other drugs beside it, unless it is part of one drug's name. Rows of one regimen become
one course, unless they differ in response, stage or findings. A sequence that is no listed or stated plan is dropped with a reason. A timeline with
one row per drug now stores fewer courses, with the same counts per drug class.

**Test.** `TestMappingAppliesBesideDosingAndOtherDrugs` and `TestCourseKeepsItsOwnFacts`.
