# The identical request got 409 or 422 and not its saved answer

**Found by** the `clients`, `operator` and `record` testers, all models. It followed a change of `default_endpoint`, a retired therapy, a new OncoTree,
a gene that left the catalogs, and the upgrade from the first release. Consultations had no fallback at all.

**Cause.** A record held only the canonical profile, and a repeat was compared in today's canonical form.

**Fix.** From network version 3 a record holds a digest of the profile as it was written (record format 2), and an equal digest is a repeat. A refused profile is looked up
before it is refused, and gets 503 if the store cannot say. A repeated consultation, and `query --broaden`, derive their further queries from the saved profile.

A record without a digest is compared under its own endpoint and therapies, and term by term. I did not let an unreadable term stand for any saved term of its gene:
that would return another patient's answer, which is worse than a refusal.
On a real network upgraded from af72ff6, all 181 saved requests of a model-written list returned their answers, and none of 894 requests with another profile did.

**Cost.** 17 bytes in each record. A consultation with an invalid profile reads the store once. Times were not measured.

**Derived profiles.** `query --file` submits each row's interpretation, and a consultation its broader steps, and both change with the definition. They now send the digest of what the profile
was derived from (the row; the exact profile and the step's name), and the record holds that. A step that was saved under another OncoTree is labelled from its own profile, with codes in place of names.
A row that the new definition refuses still stops the list, and a step that it no longer takes is not shown.

**Open, with no fix possible.** A record from before network version 3 has no digest, because the earlier release must still read it.

- `LUAD` under the default `alive_12m` and `LUAD` with that endpoint stated give the same record. At first a repeat without `endpoint` was accepted for both, which returned another endpoint's answer in every network.
  It is now accepted only for the current default and for the built-in `response`, and otherwise gets 409, as in the earlier release. So a network without `default_endpoint` returns no other endpoint.
  With one, a saved `response` is either stated or from before the setting. Refusing it would refuse the identical request after the most common change of the setting. The answer names its endpoint.
- A text that is now read otherwise could be recognized only by the earlier grammar. Its reading was wrong, and is today's right reading of another text. Matching through it would give
  a patient with the first text the answer that was saved for the second, so the repeat gets 409, and `GET` returns the answer.
- A coordinator of the earlier release compares a repeat with its own reading, and its code cannot change. Only saving its wrong reading until `raise-version` would satisfy it, which is a wrong answer in place of a 409.

**Tests.** `TestIdenticalRequestReturnsItsAnswerAfterAChange`, `TestRequestDigestDecidesWhereTheCanonicalFormCannot`, `TestFirstReleaseRequestMatchesItsRecord`, `TestRequestDigestIsStoredFromVersion3`,
`TestRepeatOfAnInterpretedProfileReturnsItsAnswer` and `TestConsultationKeepsItsStepsAfterAChangeOfOncoTree`. `TestOmittedEndpointMatchesOnlyADefault` shows the rule for an omitted endpoint.
`TestKnownIssueRepeatWithoutRequestDigest` and `TestKnownIssueEarlierReleaseRefusesACorrectedProfile` show what is open.
