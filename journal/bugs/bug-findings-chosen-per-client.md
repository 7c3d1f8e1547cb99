# Each client split and chose findings in its own way

**Found by** the `clients` tester, a model. `query --biomarker KRAS/NRAS,BRAF:wildtype` asked about an altered RAS. A board list with `KRAS mutated; KRAS G12D; BRAF V600E` matched only KRAS, and a list kept the default endpoint of the coordinator's start.

**Cause.** The command split a value at its commas before the grammar saw it. Board lists and CDS Hooks took the first two findings before implied ones were removed, and lists used the definition's stored endpoint.

**Fix.** The command sends a list as one text. `Definition.NormalizeReport` takes any number of findings and uses the query's `ChooseFindings`. The form's route omits implied findings. Lists and queries get the endpoint from `applyDefaultEndpoint`. No cost was measured.

**Tests.** `TestBiomarkerFlagIsReadAsTheAPIReadsItsText` and `TestRowMatchesTheFindingsOfAQueryUnderTheCurrentEndpoint`.
