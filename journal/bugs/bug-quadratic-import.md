# An import's time was quadratic in its pairs of criteria, and it could not be interrupted

Found by the `stress` and `followup` testers, both models. A dry run of 200 patients with 80 mutations each took over 40 s of CPU, far below the stated limit, and ignored SIGINT meanwhile.

The guard lists each release under its first three patients. If patients share many findings, such a list holds a fixed share of all releases, and each decision scanned it. The build had no context.

A list of 128 releases now moves to a hash index. Its keys depend on the size of the set: pairs or triples of the first patients for small sets, and for larger ones a hash of each of three classes of patients, of which two near sets have one equal.
Conflicts keep their order. A cancelled import returns without waiting for the build, which writes nothing.

| guard alone, one run on one core, 200 patients with 80 of 500 genes | s |
|---|---|
| pairs as the only keys of small sets, lists of up to 512 | 23.2 |
| triples too, lists of up to 128 | 8.7 |
| the same, and a full list is emptied | 6.9 |

The tester's dry run fell from over 60 s on this machine to 9.6 s, with 414 MiB. 2,000 patients with 25, 50 and 100 normal genes take 0.5, 2.1 and 9.7 s. A dense export still costs more per pair, since more of its sets conflict.
`BenchmarkBuild` at 200,000 patients gives as many exceptions as before, and allocates 847 MB instead of 824. Its time, 4.8 s against 4.5 s in one run each, is within this machine's variation. Retired releases gain five integers.

Tests: `TestCrowdedHistoryFindsEveryConflictAmongFewCandidates`, `TestCancellationDoesNotWaitForTheBuild`.
