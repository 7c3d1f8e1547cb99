# A withdrawal skipped ids with spaces above the header

**Found by** a model tester, with two concatenated lists of NHS numbers. 3 of 6 patients were withdrawn, and the command exited with 0.

**Cause.** Any row with a space above the header counted as a title.

**Fix.** A title also has a word, and another sequence of words and numbers than each id below the header. A title in the format of the ids is read as one, and refused as unknown.
Counting letters against digits was rejected on paper, because it refuses a title such as "Export 2026-03-01".
The first fix read only the first cell, so a table that was sorted with its header still lost the rows that start with a name. The id's column now decides, and such a table is refused.

**What stays.** An id with a word and a space is still skipped above a header if no id below it has that format.

**Test.** `TestIDsWithSpacesAboveTheHeaderAreNoTitle`.
