# When a gather closes

## Problem

With 400 sites, 1% of them paused, 98% of queries have a silent site. Waiting for it costs the whole deadline. Not waiting drops
it silently, and for a rare variant it may be one of three holders.

## Options

100,000 queries on the patient-level network with the differencing guard, 2% of sites offline and 1% paused, seed 2.

| rule | waits for the deadline | needless escalations | other leader, no flag | changed rare suggestions, of 43,952 |
|---|---|---|---|---|
| wait for all sites | 98.2% | 0.043% | 0 | 0 |
| fixed cut-off | 0 | 0 | 0.077% | 1,660 |
| site-count coverage | 0 | 0 | 0.077% | 1,660 |
| catalog estimate, and wait only while the result is unstable (kept) | 0.68% | 0.043% | 0 | 0 |

Site-count coverage is no better than a fixed cut-off: a missing holder is 1 site in 400.

## Constants

The tuning workload is harder: 17% of its queries have 10 to 99 releasing sites, against 1.4%, and its therapies are closer.
72,000 queries, seed 1:

| margin | estimate of the matching share | waits | needless | other leader, no flag |
|---|---|---|---|---|
| 3 | H + 2√H + 3 (kept) | 9.4% | 0.27% | 0.003% |
| 2.5 | H + 2√H + 3 | 8.3% | 0.27% | 0.005% |
| 2 | H + 2√H + 3 | 7.2% | 0.27% | 0.033% |
| 2.5 | H + √H + 2 | 7.9% | 0.18% | 0.008% |
| 2.5 | H + √H + 1 | 7.8% | 0.17% | 0.008% |
| 3 | H + 1 | 8.5% | 0.10% | 0.003% |

No setting tried reaches 5% there: waits fall slowly with the margin, while silent changes rise tenfold. A lower estimate does
cut needless escalations, but it also passes more answers whose true coverage is under 0.9. The most cautious row was kept, after a run on the
patient-level workload (seed 1, before the guard existed) showed that it meets the targets there. Not tried: a matching share per catalog
bound, which would correct for small sites falling under the floor.

## What the evaluation changed

- **A missing holder changed 4 of 8,004 rare-variant gathers.** The direct search for displacing courses ran only below 30 effective
  courses, added them to the fitted Beta parameters, and took the estimate E even where the catalog is exact. It now
  also runs below 100 courses at fewer than 10 sites, uses the whole bound where most of it matches, and pools again with one more
  packet, which also catches a leader that loses its benefit. Result: 0 of 22,132, with needless escalations from 0.252% to 0.264%.
- **0.033% of suggestions would have been escalations with all sites, and had no flag.** The flag compared the leader only with its rivals. It
  now also compares it with the prior mean: 0.000%.
- **Escalations waited for nothing.** An escalation waited whenever a late site was expected to hold a patient, even if one more packet
  could not make three, or an offline site had already made the coverage unattainable. Profiles that no site releases waited in 2.36% of
  queries, and now in 0.06%.

## The definition of needless

An escalation that the coverage rule requires is not counted as needless, even if the heard sites happen to give the same leader. Counting
every escalation where all sites would suggest gives 0.15%, of which 0.029% also happen with no coverage rule at all. Both columns are reported.
