# Lines that were dropped into the form were joined by spaces

**Found by** the page tester, a model.

**Symptom.** `EGFR` above `ALK negative`, dragged into Findings or inserted by a touch keyboard's clipboard, was read as one line, with EGFR negative.

**Cause.** Only the `paste` event kept line breaks.

**Fix.** `drop` and `beforeinput` have the same handler.

**Test.** `TestInsertedLinesAreReadAsPastedLines`.
