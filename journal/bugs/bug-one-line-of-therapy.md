# `1 line of therapy` was read as the first line

Found by a model that read the grammar. The text usually counts the earlier lines, so the patient is in line 2.

**Cause.** Only the plural was refused.

**Fix.** `1 line of …` is refused too. `1st line of therapy` is still line 1.

**Test.** `TestNormalizeLine`.
