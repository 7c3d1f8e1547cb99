# Hedges can still keep a nearly saturated network overloaded (open)

**Found by** the script `record/hedging-sustains-overload`, in [the last check](../fault-check-version-5.md). All nodes share one core, which is over 80% busy, and one of six regions pauses for 4 s under Python clients.
From 8 to 23 s afterwards, up to half of the calls failed, or the median exceeded 0.6 s.

| commit | failed runs |
|---|---|
| b1b20c9d | 6 of 8 |
| 749dad4c, alternating with seven of those | 2 of 7 |

The runs shared a machine, on three cores each apart from the first. The earlier commit had passed a single run, so the bug was taken as fixed.

**Not fixed, and the cause was not traced.** So few runs do not show that the later commit is worse, but it may be. Its changes to the relay's window (992be840) and to the verdict on a paused region (aeb29a53, fcccbc47) are the first to try.

**Test.** None in the project.
