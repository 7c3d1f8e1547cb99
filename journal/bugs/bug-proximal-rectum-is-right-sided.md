# A proximal rectal or sigmoid cancer was read as right-sided

- **Found by** a model tester, in the [fourth board trial](../fourth-board-trial.md). No release has the bug.
- **How it showed.** For `proximal rectal adenocarcinoma` or `proximal sigmoid colon adenocarcinoma` with RAS wild-type, the regimens with an EGFR antibody were not ranked, as "not for right-sided tumors". They are a standard there.
- **Cause.** Version 12 of the rules made the word `proximal` a synonym of right-sided in every colorectal cancer. It is relative to the segment that it describes.
- **Fix.** The word has its own rule, for colon adenocarcinoma without a left-sided segment. A type that spans the colon and the rectum, such as mucinous adenocarcinoma, needs another word for its side.
- **Test.** The `proximal` lines of `TestStatementsReachTheRules`.
