# A site that is offline across a definition change escalates more queries

The [measurement of online changes](../online-definitions.md) found it: with 1 of 50 sites offline, suggestions fell from 55% to 35%. It is still open. The answers are right, since the
site's bound is true, but it is coarse.

**Cause.** The keyed table holds the sizes of the site's packets under the earlier definition, with 0 where the guard abstains. Only the coarse catalog holds under another one.

**Options.** All were rejected on reading the guard, and none was built.

- Keeping the table is wrong. One added course changes a matched set, the guard decides on it again, and a withheld set can become a packet of any size.
- Adding the number of patients with a new course to each entry fails for the same reason.
- A second table of the matched counts before the guard would be true. But it tells coordinators the rounded size of exactly the sets that the guard withholds, outside the budget.
- The table does hold if the change gives the site the same rows. To see that, coordinators would need the list of drugs that the site's patients received, which no site discloses,
  and it helps only for therapies that nobody there received.

Each true option trades privacy for suggestions during a state that ends when the site starts or is removed.

**Test.** `TestKnownIssueOfflineSiteAcrossADefinitionChange`.
