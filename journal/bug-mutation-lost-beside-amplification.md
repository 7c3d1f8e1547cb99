# A mutation was lost beside an amplification

Found by the corpus tester, a model. `EGFR mutation; EGFR amplification` became `EGFR:amp` alone, which barred the EGFR inhibitor.

"Mutation" is the gene alone, which `removeImpliedFindings` dropped as implied. It is now kept beside a copy number change, as context. The matched criterion is unchanged.
Test: `TestFindingThatSelectsATherapyIsKept`.

Still open: a matched `EGFR` with `EGFR:amp` in the context is also how a consultation broadens a profile with only an amplification, so it is read without a mutation.
Reading it as a mutation would suggest the inhibitor for those patients. A fix needs a canonical form for the mutation of every gene, which was not tried.
Test: `TestKnownIssueMatchedMutationIsLostBesideAnAmplificationInTheContext`.
