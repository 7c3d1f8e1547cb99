# A consultation broadened a first-release answer that had enough patients

**Found by** the `operator` tester, a model. After an upgrade, a consultation under the id of a saved `no_clear_benefit` answer on 480 patients
showed the leader of a broader cancer type.

**Cause.** It looked for that reason in the answer's rows, and an escalation of method version 1 has none.

**Fix.** A version 1 answer with only that reason counts as having a rankable therapy. That costs nothing.

**Test.** `TestVersion1AnswerWithoutBenefitHasARankableTherapy`.
