# A board list asked a gene's stain as any alteration

**Found by** the `web` tester, a model. A regression of b0bd2d1.

**Symptom.** `EGFR` with `Positive by IHC` or `Positive (FISH)` in a column of results was asked as any EGFR alteration. So was `Positive` under `IHC result`, or beside `IHC` under Method.

**Cause.** A positive result counted as a confirmation and was not read, whatever its method.

**Fix.** IHC and FISH confirm only a finding that names its kind, such as `ALK fusion`, or ER and PR. Beside a gene alone, the list is refused.

**Cost.** Of 168 lists, 24 are newly refused, each with a name alone and IHC or FISH. Write `ALK positive by FISH` in one cell.

**Test.** `TestStainOfAGeneAloneIsRefused`.
