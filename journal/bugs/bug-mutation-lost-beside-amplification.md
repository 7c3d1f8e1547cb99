# A mutation was lost beside an amplification

Found by the corpus tester, a model. `EGFR mutation; EGFR amplification` became `EGFR:amp` alone, which barred the EGFR inhibitor.

"Mutation" is the gene alone, which `removeImpliedFindings` dropped as implied. It is now kept beside a copy number change, as context. The matched criterion is unchanged.
Test: `TestFindingThatSelectsATherapyIsKept`.

A matched `EGFR` with `EGFR:amp` in the context was still read without a mutation, because that was also the broader profile offered for an amplification alone. The form sends canonical findings, so the spelling
cannot separate the two. That broader profile is no longer offered if a therapy's rules exclude the copy number change, and the gene alone is a mutation wherever it stands. This removes a special case.
The cost is one broader profile, which mixed amplified and mutated tumors. Tests: `TestMatchedMutationHoldsBesideAnAmplificationInTheContext` and `TestBroaderProfileOfAnAmplificationStatesNoMutation`.
