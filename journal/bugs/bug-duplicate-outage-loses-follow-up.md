# The return of a site with a duplicate caused no follow-up

**Found by** a model tester.

**Symptom.** A stopped site with a smaller near copy was listed as `duplicate`, and the follow-up was `none`. Of two stopped exact copies, only the return of one counted.

**Cause.** The answer records one state for each site, and a duplicate never counted as able to return.

**Fix.** A duplicate with uncovered patients is awaited, and a site counts as available if one of its copies is. Listing the site as missing was rejected on paper, because the coverage would count the group twice. The first part needs network version 5, whose records say [whether a duplicate had replied](bug-heard-duplicate-holds-follow-up.md).

**Test.** `TestAbsentNearCopyIsAwaited` and `TestReturnOfEitherExactCopyCompletesTheFollowUp` in `internal/coordinator/followup`.
