# A limit of the profiles that a missing site holds

## Problem

[The status and the leading set](offset-in-the-selection.md) isolate more outcomes across an outage than the target of 7% allows. The attack adds up dozens of profiles that one offline site holds.
A daily limit of 20 had met that target, but its cost was only estimated, and a narrower limit was left to try.

## The attempt

A requester gets at most *k* profiles a day that a missing site holds, among those with at most *n* patients in the network. Both levels of a profile count as one, as in the daily limit.

    go test ./internal/testbed/evaluation -run ProfileLimitForMissingSites -v -timeout 30m -profile-limit-seed 11

The privacy columns are percent of 150 outcomes of `response`, at 60 sites of up to 2,500 cases, in all dimensions. The standard error is 2 to 4 points.
The last column takes 100 boards of 90 distinct profiles of the synthetic traffic, with each site missing in turn. It is the percent in which the limit refuses a profile.

| *n* | *k* | one outage (≤ 7) | a year (≤ 25) | refused boards |
|---|---|---|---|---|
| any | 150, as today | 15.3 | | 0 |
| any | 40 | 9.3 | | 54.6 |
| any | 20 | **6.7** | **20.7** | 90.2 |
| any | 10 | **4.0** | **14.0** | 99.8 |
| any | 5 | **2.7** | **10.0** | 100 |
| 1,000 | 10 | **5.3** | **20.0** | 76.5 |
| 1,000 | 5 | **4.7** | **17.3** | 90.0 |
| 300 | 10 | 10.0 | | 31.2 |
| 300 | 5 | 10.0 | | 48.0 |
| 300 | 2 | 8.0 | | 63.1 |
| 100 | 5 | 15.3 | | 14.2 |
| 100 | 0 | 14.0 | | 53.6 |

The year was run only where one outage meets its target. Every simplification favors the limit: the observer takes the smallest packets, has one account, and asks the same profiles in each outage, although the limit would allow others.
The limit knows which profiles the site holds, where a coordinator has only a bound.

## Decision

**Not built.** Every limit that meets the targets refuses a part of at least three quarters of the boards while one site is missing. With 2% of 60 sites offline, one is missing 70% of the time.
None helps across an import, where no site is missing and the target is missed too.

I had expected the information to lie in the rare profiles, which boards seldom ask. It does not: refusing *every* profile under 100 patients takes 15.3 only to 14.0.
The attack uses profiles of 100 to 1,000 patients, as ordinary boards do, so their number does not tell the two apart.

What does differ is that the observer's profiles share one patient. Only the site can tell that, and it is offline.
