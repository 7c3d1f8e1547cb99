# The page showed internal names, and its search missed

Model testers saw `braf_mek_inhibitor` and `CD274:positive` in answers, found "returned" by searching Recent for RET, sent a query twice with Ctrl+Enter, and had a Match box untick itself without a message.

**Cause.** Only the therapies with a row were translated. The search matched any substring of a row. A repeat kept its id only while the first query ran. Nothing said that the diagnosis holds a slot.

**Fix.** Every name with an underscore is translated, the search matches the starts of words and ids, an unchanged form keeps its id for a second, and the preview names the displaced finding.

**Test.** `TestNoInternalNameIsShown`, `TestFollowUpOfABroaderQueryKeepsItsLabel`, `TestSecondControlEnterSubmitsNoSecondQuery` and `TestDisplacedMatchChoiceIsExplained`.
