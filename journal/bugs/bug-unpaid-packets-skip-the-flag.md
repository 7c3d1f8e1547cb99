# Withheld and outdated packets changed answers without the flag

**Found by** a model tester. Beside three centers, 16 of 48 answers with withheld packets differed from those of all packets. So did 27 of 300 rare answers with an outdated packet. Refusals that a site would pay for were never asked for, and ten withholding sites gave `too_few_sites`.

**Cause.** The flag counted only unheard sites. The second request used its own weaker test, only for heard sites, and only in an answer with figures.

**Fix.** One analysis reads every site's [account](../unsent-evidence.md). The second request has the severity of the wait, and is also sent for a third packet or a first row. If unsent evidence could give those, method 5 adds `decisive_site_missing`, so a consultation does not broaden past an offline third holder.

**Cost.** More flags and further requests; the [design entry](../unsent-evidence.md) has the figures.

**Tests.** `TestUnsentEvidenceChangesNoAnswerSilently` and `TestTooFewSitesNamesAnUnheardThirdHolder`.
