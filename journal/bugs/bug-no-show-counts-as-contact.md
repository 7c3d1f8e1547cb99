# A missed visit counted as a last contact

Found by a model tester. It was a lead from reading the code: a `finished` Encounter of the type "No Show" made a patient a survivor.

Only the status was read. An Encounter whose type is FHIR's `noshow`, by code or name, now gives no contact.

Test: `TestMissedVisitIsNoContact`.
