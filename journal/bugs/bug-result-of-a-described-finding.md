# A board list dropped the negative result of a described finding

**Found by** the page tester, a model.

**Symptom.** `ALK fusion` with `FISH negative` or `✗` under Result, and a BRCA2 variant with `Class 3 (VUS)` under Classification, were asked as alterations. `#N/A` was asked as any stage or line.

**Cause.** A result had to confirm only a gene alone. Beside any other finding, it had to start with a listed negative word. The coordinator's stages and lines ignore the `#` of `#N/A`.

**Fix.** A cell under a heading such as Result or Classification must confirm any finding. Under Status, Interpretation or an unknown heading, a negative word counts anywhere in the cell. `#N/A` is marked.

**Cost.** A column Result with the board's decision refuses the list, unless it follows the therapies.

**Tests.** `TestResultOfADescribedFindingMustConfirmIt`, `TestPageAndTerminalWithholdTheSameCells`.
