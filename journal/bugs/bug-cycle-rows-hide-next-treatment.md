# A next treatment on only the last cycle's row gave a success

Found by the last tester of the `imports` fixes, a model. Of rows on days 0, 21 and 42, the last stated a next treatment on day 100. The first row counted, as a success.

Rows stay separate if one states a next treatment, and an empty cell was filled only from the start of another regimen. It is now also limited by the next treatment of each later row. The cost was not measured.

Test: `TestCourseKeepsItsOwnFacts`, cases "next treatment on the last cycle" and "next treatment after maintenance".
