# A board list dropped a negative result under `Panel result` or `EGFR result`

**Found by** the second page tester, a model.

**Symptom.** `EGFR` with `negative` under such a heading was asked as an alteration, with only a note that the column was not read.

**Cause.** One word such as `panel`, `by` or a gene symbol exempted the heading, also if the gene was the row's own.

**Fix.** A negative result refuses the list if its heading has only words for a result, a method or the row's own test, unless the findings already state a negative result.

**Open.** A heading with any further word of another subject stays exempt, as in `TestKnownIssueDenialInUnknownWords`.
Seen once and not examined: strikethrough by conditional formatting or on a heading is ignored, and a patient merged only in unread columns and the stage is split.

**Test.** `TestNegativeResultUnderAHeadingOfTheOwnTestIsRefused`.
