# A consultation broadened past an offline holder of the suitable therapies

**Found by** a model tester. Most matching patients had a therapy that the patient had failed, and a stopped site held nearly all others, under a tenth of them. The consultation dropped the ECOG, and suggested the worse therapy without a flag.

**Cause.** Only an escalation's reasons could end the broadening. `no_clear_benefit` without a rankable row counted as a lack of patients, also with `missing_could_change_top`.

**Fix.** That flag and an unheard holder end it too, in every step and in the choice between regimens and classes. Answers of method 4 keep their rule, so that a saved consultation is read with its steps.

**Cost.** Such a consultation escalates with `can_retry` until the site returns.

**Test.** `TestHolderThatCouldAddASuitableRowEndsTheBroadening`.
