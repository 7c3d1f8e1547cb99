# An OMOP exposure without a supply lasted a year

Found by a model tester. Two infusions of one drug that were up to 455 days apart became one course, so a rechallenge was no next treatment.

PostgreSQL ignores NULL in `least`, so `least(supply_day_count, 366)` was 366. Such an exposure now lasts one day, or 90 if it is a prescription or a fill.

Test: `TestOMOPQueryReadsRefillsAndValues`.
