# A repeatable record, and the upgrade test

## Problem

Every [record at 400 sites](fault-check-final.md) was made with scripts outside the repository, so none could be repeated. The trial of [the last upgrade](upgrade-trial.md) was made by hand.

## The record

`load record`, `load check`, promisecheck and the Python verifier already held most checks. An earlier script of 850 lines repeated about half of them, addressed at most 255 nodes, and had no test.

| option | finding |
|---|---|
| Add network faults to `TestFaultSchedule` | Not built. It would need root in `go test`, and its check rebuilds every site's evidence, which took 60 CPU-minutes for the first imports alone. |
| Copy the earlier script | It would have been a third checker of saved answers, budgets and coverage. |
| **Drive the existing programs, and check only what they lack** | The Python load writes promisecheck's format, so its submissions by regimen, with `after` or `ecog`, and with short timeouts get all of those checks too. |

The earlier script gave each node its own network file, with one loopback address for each pair. Now each node has its own group id, which nftables copies to the connections that it dials, and the files stay as they are.

A stalled reply is logged nowhere, so `site/needless` could not tell it from the network's own fault. The record has paused sites instead.

| trial: 20 sites in 5 regions, on 3 cores | answers | result |
|---|---|---|
| 4 faults and the final crash | 1,831 | two checks were wrong, see below |
| an entry tier of 5, 30 faults and the final crash | 5,845 | no violation |
| 4 faults and the final crash, on later code | 2,209 | no violation |

The record finds a real bug. With 15 sites in 2 regions and three times `cut-homes`, fc7bf43e violated `site/needless` 178 times, because it did not ask a site on its only working stream. This release had no violation.

400 sites with the usual cohorts take 17 GB before their first start. On 3 cores they were not ready after 10 minutes, so those trials say nothing about that size.

**Wrong checks.** A consultation also omits the empty `biomarkers` of a profile. And promisecheck's `budget/refusal` required a site to spend its reserve whenever the heard packets had under 1,000 patients.
The manual opens the reserve only if the profile is rare with the missing sites' whole bounds, and asks no site past 75% if the coverage is out of reach. All four reported refusals were during an outage, with the coverage out of reach. The check now has both conditions.

## The upgrade

`TestPreviousReleaseUpgradesAndGoesBack` uses an enrolled network, because a local cluster has no authority, which the changelog upgrades first.
Its load asks only for profiles that are already paid, so budgets can be compared exactly. The changelog's steps needed no correction.

With fc7bf43e, all 1,360 calls were answered, the slowest in 0.16 s. At seven stages every answer read identically, and no packet, budget, policy or token changed.
A build that stores blocked requesters under another name failed at the first stage.

## Fixture 005

The writer of 004 left none of the formats that only a fault creates. Most are now in a second cluster, because a duplicate site or a pending pause would have changed what every existing test of a fixture expects.

The tests that resume and restore it also passed with a build whose `time.Now` is 400 days ahead.

**Wrong guesses.** The test of the coordinators' copy of a pause passed twice with a build that ignores that copy. First the site had kept other traces of the pause, and then its old credentials paused it by themselves.
The writer now copies the disks of the running site, and that build fails.

An exact copy of a site with 225 patients was not marked as a duplicate. A site under 1,000 patients has no sketch, which the manual did not say. It now does.
