# OMOP: a renewed prescription counted as a next treatment

Found by a model tester. With 30 days and 5 refills, a packet had 20 of 40 without a next treatment, not 40.

The query did not read `refills`. They now bridge the gap, unless another drug has started meanwhile, as in the FHIR reader. The route "Sub-cutaneous" also matched the pattern for the skin, and no longer does.

The tester also suspected that a drug added during a short prescription counts as a next line. It does if no later fill follows. That stays: an ordinary switch in the middle of a fill has the same rows.

Test: `TestOMOPQueryReadsRefillsAndValues`.
