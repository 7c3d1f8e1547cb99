# What pooled answers reveal

## Problem

A clinician sees no packets, but an answer lists the sites that it includes. Ask for a profile while a site is online and
again while it is offline: if the site has one course of a therapy, the patient count drops by exactly 1 and the direction
of the rate gives the outcome. The guard does not help, since it counts patients over all therapies. Neither does the
requester limit, since one profile can be enough.

## Coarser figures

A first simulation, without the guard, on 400 sites of up to 20,000 patients and 300 targets. The attacker knows when the
target is the site's only course of the therapy, and tries all of the target's profiles.

| step of the rate and its interval | targets with a verdict (97 to 100% of them right) |
|---|---|
| millionths | 41% |
| 0.01 | 32% |
| 0.02 below 100 patients, otherwise 0.01 | 31% |
| 0.05 below 100, 0.02 below 400, otherwise 0.01 | 25% |
| 0.05 | 21% |
| 0.1 | 14% |

I expected rounding the rates to close it. It does not: the attacker picks the target's narrowest profile, which for a
quarter of the exposed targets ranks the therapy on 15 patients or fewer, and any crossing of a step is conclusive. Even a step of 0.1, which would make
the figures useless, leaves a third of the attack.

What rounding can remove is the *proof* that the difference is one patient. So counts go to the nearest 5, evidence coverage
(which gave away the patient total) down to 0.01, and rates to 0.01, with finer steps from 1,000 effective patients so that
intervals stay calibrated. My proposal to round intervals outward was dropped, because it made them cover nearly always.

My first rule showed at least as many patients as sites. That leaked the exact count whenever each site had one patient,
and the study still isolated 3.2% of targets (control 38%; sites of up to 20,000). The site count is now capped instead.

## Result

400 sites with 17 million patients, with the guard, and 2,000 targets:

| figures | isolated by the answers alone | isolated with the site's case list | best guess right (70.3% without answers) |
|---|---|---|---|
| unrounded | 29.4% | 29.4% | 72.3% |
| **rounded** | 0% | 20.6% (98% right) | 72.7% |
| rounded, noise of variance 1 | 0% | 13.2% (78% right) | 68.9% |

The first column is zero by construction now, and the study keeps it as a regression test with the unrounded arm as its
control. The second column is not closed.

## Options not built

- **Keyed dither of the rate.** To hide one outcome it must move a rate from 10 patients by about 0.06, and independent
  draws for the target's other profiles average out, as they do for site noise.
- **Leaving out a site's therapies with 1 or 2 courses.** This closes the attack, but sparse answers consist of such counts.
- **Hiding which sites are missing.** The answer must list them, so that a clinician can judge it.
