# The two verifiers accepted different documents

A model tester found it: `verify_answer.py` accepted -1 responders and 5,000 patients with 400 courses, and rejected reformatted files. `oncopool verify` did the opposite.

**Cause.** The specification did not say which documents are valid. The Python verifier checked only `std_error`, the order of the sites and `withheld`.

**Fix.** `method-5.md` has the section "Valid documents", which `validation.py` and `layout.py` implement for every method version.
Random alterations then showed [eight further differences](../verifier-version-5.md#valid-documents), each of which is fixed in one verifier or both.
One difference remains: only `oncopool verify` [applies the clinical rules](bug-altered-standings-verify.md).

**Test.** `tools/check_tampering.py` alters each member of small packets documents, gives each the answer that follows from it, and requires the same verdict of both verifiers.
`TestVerifyNamesWhatWasChanged` has the checks that `oncopool verify` gained.

**Cost.** None on the query path.
