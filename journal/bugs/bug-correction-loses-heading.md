# A spelling correction turned a negative result into a positive one

The `web` tester, a model, pasted `Not detected:` above `EGRF L858R` and accepted the suggestion. The page matched EGFR L858R. It read the corrected item alone, without its heading; "Edit" did the same.
After a failed request, "Edit" also joined the lines of a paste. After a saved answer was opened, findings were matched in the order of entry, because one flag froze the choice for the whole form.

Each item now remembers the text that it came from. A suggestion or an edit replaces the item in that text, and the whole text is read again; items that the user removed stay removed.
Text that the coordinator has not read is an item too, so it survives a reload, a new sign-in or an outage and is sent again unchanged. A choice pins only the findings that were listed when it was made.

Cost: the first finding that is added to a saved profile takes up to two more lookups, in parallel. An item that occurs twice in its text has no "Edit".

Tests in `internal/coordinator/web`: `TestCorrectionKeepsItsHeading`, `TestCorrectionKeepsTheRestOfTheCancerType`, `TestPasteDuringAnOutageIsReadAgain`, `TestDriversAreMatchedFirstAfterASavedAnswer`, `TestFindingEnteredAfterExpiryIsReadAfterSignIn`.
