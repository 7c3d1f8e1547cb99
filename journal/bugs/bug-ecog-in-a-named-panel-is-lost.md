# A card lost an ECOG of 4 without a warning

- **Found by** a model tester.
- **How it showed.** The card suggested platinum if the score was a component of a panel named "Performance status", followed a harmless component, stood under "ECOG-ACRIN Performance Status" or "WHO PS", or was written `Grade 4`.
- **Cause.** An Observation's own name and its components were alternatives, and the first component won. The name of the trial group made any text harmless. Two parsers read a score, and the one for a poor status knew fewer spellings.
- **Fix.** `readScales` merges the value and all components. Scores that disagree, or an unread one beside a good one, give an unread status. The mapping's parser also decides whether a score is poor.
- **Test.** The cases from `named panel` to `WHO PS` of `TestExcludingRecordIsSentOrGivesAWarning`.
- **Cost.** Imports share the reader, so a few more courses get an ECOG, and a panel with opposite scores gives none.
