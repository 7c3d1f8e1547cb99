# Ordinary refreshes after a withdrawal were held as re-keyed

The `site` tester, a model, found this regression of [the search for a withdrawn record](bug-changed-id-without-a-link.md). Of 64 refreshes of synthetic sites that each drop 2 withdrawn patients and add 30, 9 stopped at an unrelated patient. The second release stops 2.

**Cause.** Half of an absent withdrawn record stopped an import if it was longer than every record that two patients have in full. Patients share parts much more often than whole records.

**Fix.** The import applies the same test to the pairs of its own patients, and a part must be longer than the longest that such a pair shares. A whole record keeps the earlier threshold. Now 4 of the 64 refreshes stop.

**Cost.** A withdrawn patient who returns in a later import under a new id, with no more of the record than two other patients share, is not noticed. The import indexes every hash while a withdrawn patient is absent; its time was not measured.

**Open.** The two further stops were not traced to a check. A new patient who alone resembles a withdrawn one gives the same export as that patient's return, so some needless stops must remain.
The `manual` tester, a model, measured the opposite error once: of 20 withdrawn patients who returned under a new id with one corrected outcome, 6 were accepted in the same import and 7 in a later one.
Stopping at the new patient who is nearest to the record, also if others have half of it, would trade those for more needless stops. It was not tried.

**Tests.** `TestImportAcceptsAsMuchOfAWithdrawnRecordAsOtherPatientsShare`, `TestKnownIssueSimilarPatientStopsAnImport`.
