# The guard and withdrawals paired the wrong patients after an id change

Found by the second `site` tester, a model. Packets of 109 and 110 patients, and of 7 and 8, differed by one patient, because the guard paired a removed id with a withdrawn patient, or with a new patient in another line.
A withdrawn patient returned as the alias of a removed one. `site withdraw` of a replaced id exited with 0 and excluded nobody, or an unrelated patient. A merge within a packet of 3 was missed.

The matcher took the first candidate with an equal signature for certain. A signature has no line, withdrawn patients seemed new in every export, and an alias was never compared with the withdrawn records.
A withdrawal looked for the record only in the newest version, and needed three shared hashes. The guard dropped a renumbered release of under 3 patients.

Records are now paired by a second signature with the lines, which is never stored, and withdrawn patients are no successors. Where several candidates remain, the guard keeps its distance from four pairings instead of one.
An alias needs an equal record that no other patient, withdrawn or new, has, and is still compared with the withdrawn records. A withdrawal looks in the version that removed the id, and follows the successors through later versions.
It reads the versions instead of a stored list, so it also covers the imports of earlier releases.

Each sent packet with an ambiguous patient adds up to four entries to the guard's history instead of one, and a withdrawal of a removed id reads one more version's records. Four pairings do not cover every combination of several ambiguous patients in one packet.
A dry run of 100,000 patients whose ids all changed took 3.6 s instead of 2.5 s, and 13.5 s instead of 8.8 s if each record also grew. With unchanged ids it took 1.3 s against 1.4 s. Each figure is one run on shared cores.

Tests: `TestGuardKeepsTheDistanceForEveryPossibleSuccessor`, `TestWithdrawnPatientDoesNotBecomeTheAliasOfARemovedOne`, `TestWithdrawalFindsEveryPossibleSuccessor`.
