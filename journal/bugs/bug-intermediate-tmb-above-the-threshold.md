# An intermediate TMB of 10 or more was no high TMB

The corpus tester, a model, found that `TMB intermediate (12 mut/Mb)` was read as intermediate without a note, although TMB is high from 10.

**Cause.** That category was exempt from the comparison of a call with its number, because laboratories define it differently.

**Fix.** The exemption is removed: from 10 it is refused, as `TMB low (12 mut/Mb)` is. The number alone is read as high.

**Test.** The TMB cases at the end of `testdata/findings.txt`.
