# A follow-up of a broader query looked exact

A model tester opened the follow-up of a broader query, and saw its suggestion without the banner, also in Recent. "Show the regimens" opened the answer by class again.

**Cause.** The origin of an answer was derived from its own id, which for a follow-up names no step. Every read of a regimen query chose the level anew.

**Fix.** A follow-up has the origin of the answer that it follows, and Recent and `get` show it. The link to the regimens reads with `fixed_level`.

**Test.** `TestFollowUpOfABroaderQueryKeepsItsLabel`, `TestTherapyCSVHasTheFiguresOfTheSavedAnswers` and `TestRegimensOfAnAnswerByClassCanBeOpened`.
