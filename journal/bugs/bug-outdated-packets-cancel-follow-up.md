# Outdated packets cancelled a follow-up

**Found by** a model tester. A large holder was paused, and outdated packets lacked over 10% of the patients. The follow-up was `none`, although a query after the return gave a suggestion. Another stayed pending for the coarse bound of an offline site without a matching patient.

**Cause.** The best case ignored that the entry asks again once the coverage is in reach. It also trusted bounds that an entry does not tighten below the site coverage.

**Fix.** A record of method 5 stores which sites would not pay, and the best case counts the others as sent. Under method 4 it counts every withheld and outdated packet. After a failed site coverage, only that coverage can postpone an attempt.

**Cost.** One byte for each record, and one or two for each exhausted site.

**Tests.** `TestRecordKeepsTheAccounts`, `TestBestCaseCountsTheSitesThatWouldPay` and `TestLooseBoundsPostponeNoAttempt`.
