# Letter case hid a person's own answers

A model tester issued tokens for `north/lee`, `north/Lee` and `North/lee`. The second had an empty Recent, and the third got 403 and 409.

**Cause.** Hospitals and the keys of Recent were compared as written, unlike blocks, roles and limits.

**Fix.** Hospitals are compared folded. From network version 5, Recent is written under the folded name, and read under that and the token's own spelling. Earlier entries are therefore listed only for their spelling.

**Test.** `TestLetterCaseHidesNoOwnAnswer`.

**Cost.** Two more concurrent store reads for Recent, if the name has a capital.
