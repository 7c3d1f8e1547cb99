# Paclitaxel was suggested right after it had failed

A model tester found it: in platinum-resistant ovarian cancer with `after` paclitaxel; and platinum for a tumor that was stated to be both sensitive and resistant.

**Cause.** A retreatment rule removed its drug from all failures, whatever had stated them.

**Fix.** No rule excuses a qualifier. Paclitaxel is excused only as a partner of platinum, and is otherwise recorded as `salvage paclitaxel`, which survives broadening.
Platinum is still excused as `after` in a sensitive tumor: the page proposes that value for every such patient, whose standard is platinum again.

**Test.** `TestStatementsReachTheRules`.

**Cost.** None measured.
