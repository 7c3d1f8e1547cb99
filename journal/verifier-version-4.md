# Checking method version 4 with a second implementation

**Problem.** Equal answers from two implementations show little if the generated answers skip a branch, or if the rounding of the
figures hides a difference in the last bits. Such a difference would later fail an audit for a rare answer near a threshold.

**The pages.** The Python verifier was written from the three pages of the specification, without the Go code. No page needed a correction.
Four later changes were made in both languages at once, and their Python was then checked against the pages: the constant offset, two lines of the completions, the veto for an unconfirmed finding,
and the reduced set. The generator got a network for the last, which two of its answers reach; the count of outcomes below is from before.

**Last bits.** A temporary program printed the unrounded Go posterior of each generated answer: rates, log odds, counts, covariance and the selection among all therapies.
Python gave the same doubles for 2,000 of 2,000 answers of two seeds, and for 1,000 of 1,000 after the last change. The fits under completions were compared only through the answers.

**Branches.** Line coverage does not see conditional expressions or the operands of `and` and `or`. A temporary import hook therefore recorded both outcomes
of every test, comparison and boolean operand in `tools/answer_verifier/version4`, over the 1,000 answers of seed 1.

| generator | outcomes reached | what it added |
|---|---|---|
| sections added to packets with one course per patient | 608 of 614 | |
| 40% of the networks made from patients with regimens | 610 of 614 | sites without a remainder, therapies always given together, survival without earlier packets; three outcomes that one answer had reached were lost |
| many minority partners, and one partner common to all therapies | 613 of 614 | therapies barred without a companion, and a matrix that is not positive definite |
| sparse networks, after the lone-row veto gained a condition | 617 of 618, from 616 | a lone row with a small share of the patients |
| targeted add-ons, after the last changes of the method | 627 of 628, from 626 | the cause that names a barred targeted therapy |

The last outcome is `share(x, y)` with x > 0 and y <= 0, which valid packets cannot give.
Of the 126 outcomes of `min` and `max` with two arguments, 115 are reached. Most of the other 11 are guards against rounding, such as `max(variance, 1e-9)`.

**A wrong guess.** Five answers differed, all under the survival endpoint, which looked like a fault in the page's veto. `oncopool verify` rejected the same five:
the generator had given earlier packets blocks and partners, which no valid packet has and the document omits.
`TestVersion4PacketsAreValid` now checks the generator, and `tools/check-exactness.sh` runs both verifiers on every answer.

**arm64.** The script compares the files that the arm64 build writes with the native ones. That replaces a second Python run, and is stricter, because it covers the packets documents too.
