# Adjuvant doses counted if their order was a plan, canceled or contained

Found by a model tester. A packet had 30 responses in 40 courses, not 10 in 20.

A void order kept only its drug, and only one step of a chain was followed. Such an order now keeps its reason, a dose inherits along up to four orders, and an absent order gives a note.

Test: `TestResourceIsReadWithItsRelatedOnes`.
