# Merged and unmerged ids let two packets differ by one patient

**Found by** a model tester, in four forms without any fault: two merges in one import, four merged pairs in one packet, an undone merge, and a merge that brought two kept releases near each other.

**Cause.** A retired release is stored as sums over patient indexes. The guard tried one alternative for all of a set's earlier ids, only within 4 patients of a retired release, and never compared a kept release again.
An import also stored only one link when a patient split into three.

**Fix.** Every release with a linked id has a second sketch [by person](../guard-by-person.md), and both new and reused releases are compared by it.
The model of persons also showed that a split ignored the declarations of the same export, so a merged id could stay with the wrong half.

**Tests.** `TestGuardKeepsItsDistanceBetweenPersons`, `TestSentPacketsKeepTheirDistanceBetweenPersons`, `TestMergeNeedsTheVersionsOfItsRetiredReleases`.

**Cost.** See the design entry. A rebuild that the preceding release logged at a site with links can get another name, so such a site needs a backup after its upgrade.
