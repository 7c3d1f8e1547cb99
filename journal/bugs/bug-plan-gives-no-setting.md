# Adjuvant doses counted if their order was a plan, canceled or contained

Found by a model tester. A packet had 30 responses in 40 courses, not 10 in 20.

A void order kept only its drug, and only one step of a chain was followed. Such an order now keeps its reason, a dose inherits along up to four orders, and an absent order gives a note.

Void orders now pay for the diagnosis grammar as the others do, about 2 ms for each distinct unknown reason. An invented export with 3,000 of them took 7.9 CPU-seconds instead of 1.0, in one run each.
A rejected name was parsed twice. Without the second parse, another export with 3,000 takes 2.5 to 2.6 CPU-seconds instead of 4.4 to 4.5, in three alternating runs; without reading them it took 0.1.
The reasons of supportive drugs are still read, because an anticancer dose can inherit from any order of its chain.

Test: `TestResourceIsReadWithItsRelatedOnes`.
