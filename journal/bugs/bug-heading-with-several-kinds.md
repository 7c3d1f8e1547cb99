# A heading with two kinds gave one kind to every gene

Found by the second `notation` tester, a model. `Mutations and fusions:` above `EGFR` was read as `EGFR:fusion`. The release gave the gene alone, so the heading rules caused it.

A gene alone takes the words of its heading, and in one clause a specific class overrides "mutation".

Now `listsSeveralKinds` detects different kinds that a separator joins. Such a heading is not inherited, so a gene alone below it is refused, as is a list after `Mutations and amplifications in`.
Synonyms (`Fusions/rearrangements:`) and items with their own kind are read as before. The cost is the refusal of genes that the release read as any alteration.

Test: "A heading with several kinds of alteration" in `testdata/findings.txt` (`TestParseFindingsReadsTheCorpus`).
