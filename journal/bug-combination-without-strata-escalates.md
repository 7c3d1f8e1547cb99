# A regimen of two classes escalates if the records lack stage or line

Open; no fix was tried. Found by the `method` tester, a model, on a local cluster. FOLFOX had 70% responses and paclitaxel 10% at 12 sites whose records had no line. The answer was `no_clear_benefit`.
With the line, or with a single drug in place of FOLFOX, it was a suggestion.

**Cause.** `isLeadConfounded` requires about 5 points over every ranked rival where no similar patients can be compared. The two classes of a regimen have the same patients, so neither leads the other.
That rule introduced the bug.

**Test.** `TestKnownIssueCombinationWithoutStrataEscalates`.
