# An undated stop for no response erased an earlier response

Found by a model tester. A packet of an oral drug had 0 responses in 40 courses, not 30.

Without an end or a dose, the progression was dated on day 1. It now follows the responses that precede the next treatment. A case of `TestResponseIsCreditedToTheRightDrug` expected a failure beside a recorded response; it now has no response.

Test: `TestStopWithoutAnEndFollowsTheRecordedResponse`.
