# A regimen of two classes escalated if the records lacked stage or line

Found by the `method` tester, a model, on a local cluster. FOLFOX had 70% responses and paclitaxel 10% at 12 sites whose records had no line. The answer was `no_clear_benefit`.
With the line, or with a single drug in place of FOLFOX, it was a suggestion.

**Cause.** `isLeadConfounded` required about 5 points over every ranked rival where no similar patients can be compared. The two classes of a regimen have the same patients, so neither leads the other.
That rule introduced the bug.

**Fix.** Two therapies need no lead over each other if they can share most of the patients of the smaller one. Exact packets count combinations. For packets with noise, the surplus of courses
over patients bounds them. Counts do not say which classes were combined, so two separate regimens are exempt too, and are then shown as tied.
Exempting every pair that is far ahead of the rest was rejected, because it would undo [the rule](bug-wrong-leaders.md) for single drugs.

**Tests.** `TestRegimenOfTwoClassesLeadsWithoutStrata` and `TestClearlyBestRegimenIsNeverReplacedByAWorseOne`.
