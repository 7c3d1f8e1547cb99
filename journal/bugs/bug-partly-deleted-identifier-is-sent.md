# The list editor sent a partly deleted identifier

**Found by** the `web` tester, a model.

**Symptom.** `EGFR L858R 943 476 5919` was withheld, but the first Backspace sent `943 476 591`.

**Cause.** Each keystroke sent the row, and only a complete identifier is recognized.

**Fix.** A cell that was withheld before the edit, or has a number that can start an identifier, is checked when it loses the focus.

**Cost.** Its preview waits until then. A fragment that is still in the cell when the user leaves it or reloads is judged like any other text.

**Test.** `TestPartlyEditedIdentifierIsNotSent`.
