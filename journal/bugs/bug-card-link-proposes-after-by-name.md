# A card's link proposed `after` by the alphabet

Found by a model tester. After oxaliplatin and then irinotecan, the form matched "after platinum".

The link has the sorted canonical names, and the form takes the last name for the latest therapy. The link now has `after=any` unless its profile has a value.

Test: `TestReviewLinkProposesNoLatestTherapy`.
