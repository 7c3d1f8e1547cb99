# The prefetch templates had no page size

Found by a model tester. It was a lead from reading the code: a server's default page would give 412 for a chart with many Conditions.

Only one template had `_count`. Each now asks for 2,000. A server can still return fewer.

Test: `TestEachSearchAsksForALargePage`.
