# A card hid a consultation's failed query

A model tester delayed one site by 1.8 s. The broader query timed out, and the card showed the exact escalation with every site heard.

**Cause.** `fetchAnswer` discarded the consultation's notes and `IsIncomplete`.

**Fix.** The card has the notes, and its summary says that the consultation is incomplete.

**Test.** `TestCardSaysThatABroaderQueryFailed`.
