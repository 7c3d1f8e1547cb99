# Two spellings of a regimen lost a drug or the course

Found by the last tester of the `imports` fixes, a model. `5 F/U + oxaliplatin` lost fluorouracil, because F/U was read as follow-up. `AC then paclitaxel + carboplatin` was dropped as several lines, because carboplatin was no planned successor.

`5 F/U` at the start of an item is now fluorouracil, and carboplatin can accompany the taxane phase after an anthracycline. The cost was not measured.

Test: `TestCourseKeepsItsOwnFacts`, cases "5 F/U" and "taxane phase with carboplatin".
