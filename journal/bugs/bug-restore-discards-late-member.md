# A restore discarded a later member's answers

**Found by** a model tester, and listed before as a limit.

**How it showed.** Three nodes were restored from backups older than the growth to five. The two later members started afterwards, and quarantined 10 of 10 answers.

**Cause.** A cold start waited 5 s for a listed node that was not a member, and a foreign disk was only moved aside.

**Fix.** A cold start that no client confirms waits for every listed node. A node with a foreign disk of the same store refills, and then adds that disk's answers.

**Test.** `TestRestoreWaitsForALaterMember`, `TestAbsentNodeAddsItsAnswersAfterARestore`, `TestReturnOfAbandonedMemberReportsTheLossOnce`.

**Cost.** A restore needs `--recover-without` for a listed node that cannot start. The salvage reads the abandoned log once.
