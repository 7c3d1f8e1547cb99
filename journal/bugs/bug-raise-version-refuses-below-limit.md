# Requesters got 429 below their limit during `raise-version`

**Found by** a tester, a model, and reproduced with 8 coordinators upgraded from af72ff6. Six requesters with a capital in their names each sent 100 profiles to the first coordinator with network version 3. With a limit of 150, 276 of the 600 got 429.

**Cause.** That coordinator seals the history under the [exact spelling](bug-mixed-releases-double-limit.md), and counts its leases as used. Their holders returned them only when they learned the version, up to 5 s later, and nothing recalled them.

**Fix.** The coordinator that loads such a history recalls its leases and reloads it. It refuses nothing until all have returned, or none has for 2 s. The same run then had no 429.

A random schedule then showed a second cause: a delegate that learned the version between two polls counted the profile under both names. It now looks in the sealed histories too.
In 400 schedules in virtual time, with the whole limit spent within 4 s at up to 8 coordinators, 92 had a false 429 before both changes, 9 after the first and none after both. None exceeded the limit.
Some admissions took over 3 s, which gives 503, in 24 schedules before and 13 after.

**Cost.** If a holder has crashed, a refusal in those 2 s waits for their end. Until a lease has returned, a repeat of one of its profiles at another coordinator counts again, since the two spellings' digests cannot be compared (`TestKnownIssueRepeatDuringRaiseVersionCountsTwice`).
Waiting for the leases before every admission would avoid that, but would delay queries far below the limit by up to 2 s.

**Tests.** `TestLeasesUnderAnotherSpellingAreRecalledBeforeARefusal`, `TestProfileOfALeaseUnderAnotherSpellingCountsOnce` and `TestDelegateCountsAProfileOnceAcrossTheNetworkVersion`. `TestLostLeaseUnderAnotherSpellingDelaysOneRefusal` bounds the cost.
