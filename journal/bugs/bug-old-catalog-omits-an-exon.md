# An upgraded site that missed a definition change had the bound 0 for an exon

**Found by** the `site` tester, a model. A site with 80 patients with `KIT:X550_splice` had not imported since the second release, and was offline during `network define`.
A query for KIT exon 11 got an unflagged suggestion at an evidence coverage of 1. When the site returned, it sent 80 patients and the query escalated.

**Cause.** Any rebuild uses this release's exons, which hold more findings. The old catalog's bound was widened only for changes of the vocabulary.

**Fix.** Under another definition, an exon gets the bound of its gene. Exons are the only classes that gained findings.

**Cost.** Queries for an exon escalate more often while a site stays offline across a definition change. That was not measured.

**Test.** `TestExonOfAnotherDefinitionGetsTheBoundOfItsGene`.
