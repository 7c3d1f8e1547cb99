# The peak saved needless escalations without late sites

**Found by** the benchmark's check: 17 or 18 of 60,000 queries escalated for `no_clear_benefit`, although sites that replied before the deadline would have given a suggestion.

**Cause.** A gather waited only for a likely change, at a severity that falls with the packets, and so was close to 0 for a common profile.

**Fix.** In a large network an escalation waits at a severity of at least 0.4. A suggestion waits at half the former one. The closing study's share falls from 0.014% to 0.003%.

**Cost.** 0.60% of the peak's queries wait, instead of 0.47%. A network of small sites [cannot afford it](../unsent-evidence.md#when-to-wait), and keeps 0.02%.

**Tests.** `TestLargeNetworkWaitsBeforeMoreEscalations` and `TestPeakTrafficRarelyWaits`.
