# The Python verifier accepted a site that counts twice

**Found by** the `answer` tester, a model. It repeated one site and its packet in a real pair of documents and recomputed the answer, which turned
`too_few_sites` into a suggestion. `tools/verify_answer.py` reported "reproduced byte for byte", and `oncopool verify` refused the pair.

**Cause.** The Python verifier compared the packets with the included sites, but never checked that the sites are distinct.

**Fix.** It requires strictly ascending site names, as the Go verifier does. That costs nothing.

**Test.** `tools/check_tampering.py` makes such a pair for each method version, and `TestVerifyRejectsASiteThatCountsTwice` does so for the Go verifier.
