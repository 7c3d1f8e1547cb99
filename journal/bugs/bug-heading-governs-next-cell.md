# A heading in one cell of a board list negated the next column

**Found by** the page tester, a model.

**Symptom.** With a pasted report ending in `Not detected:` under NGS, and `ALK fusion` under Biomarkers, the saved answer was for ALK negative, with "all understood".

**Cause.** The cells were joined by `;`, and a heading holds past a semicolon.

**Fix.** After a cell that can have a heading, the next column is joined by `‖`, at which the parser resets its scopes. Reading each cell alone was rejected: `HER2 2+` and its
FISH result, and a test and its result, have a meaning only together, and contradictions must still be found. Below a merged label or heading, a section can really continue,
so a heading on its own line refuses the list there.

**Cost.** That refusal. A coordinator of the earlier release does not know the separator.

**Tests.** `TestScopeEndsAtACellSeparator`, `TestHeadingInACellEndsAtTheNextColumn`.
