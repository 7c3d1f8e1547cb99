# Common profiles spent the reserve for rare ones

**Found by** model testers, in four ways: a coordinator without the catalogs of a referral region, a late large holder, holders that all refused, and 36 concurrent queries. A rare variant was then refused.

**Cause.** An estimate from three regions opened the reserve. Rarity counted only the patients in packets. A site compared its thresholds with a spending that lacked the charges in flight.

**Fix.** Only a further request opens the reserve, for a profile that is rare with all unsent evidence and whose coverage is in reach. Each charge carries its threshold, and the ledger returns it to the site if others have reached that.

**Cost.** A rare query takes a second round trip when a holder has only its reserve left.

**Tests.** `TestDemandFollowsTheCoarseBounds`, `TestReview`, `TestConcurrentRequestsKeepTheReserve` and `TestUnsentEvidenceChangesNoAnswerSilently`.
