# Unusual values became wrong outcomes

A model tester saw each of these once, or read it in the code, and the tests below repeat them.

| input | effect | fix |
|---|---|---|
| a death date with a mistyped year | a presumed success of `alive_12m` | the patient has died on an unknown day, unless the date is a round placeholder |
| `[outcomes] "-" = "PD"` | it applied to empty cells too, because its key folded to the empty text | a key of only punctuation keeps it |
| the ids `1000` and `1000.0` | two patients | the export is refused; joining them would change the pseudonyms of a site whose ids all end so |
| intravesical gemcitabine, or anastrozole without a reason in lung cancer | a next treatment | the route is local, and the drug can have another use |
| an order 100 days before its first dose | a course of its own, or a part of the earlier line | the dose dates the order |
| an unknown radioligand with the type `Radiation Therapy` | it ended no course | its isotope makes it a drug |
| a download or command output larger than the free space | by the code, it filled the disk of the ledger | the size limit leaves a reserve |

A death date of `unknown` is still read as an empty one. Exports use that word for living patients too, and reading it as a death would leave mostly failures.

**Test.** `TestMistypedDeathIsNoPresumedSurvival`, `TestEntryForPunctuationDoesNotApplyToAnEmptyCell`, `TestIDAsAnIntegerAndADecimalIsRefused`,
`TestResourceIsReadWithItsRelatedOnes`, `TestUnknownRadioligandEndsACourse` and `TestSourceLeavesFreeSpaceForTheSite`.
