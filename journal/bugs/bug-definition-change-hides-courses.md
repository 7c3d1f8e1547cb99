# A new therapy, cancer code or alias left a site's courses uncounted

A model tester found it. After `network define` added a drug, a code or an alias, the rows that the last import had dropped or stored as opaque names
stayed uncounted. The site counted as heard, and answers suggested a worse therapy with a coverage of 1. A tree that only added a `history` rebuilt no site.

**Cause.** `FindChangedTerms` knew only genes in case files. A definition's digest omits the names and retired codes, which an import and a rebuild both read.

**Fix.** An import records each distinct text with its meaning and a use count, and a rebuild translates the texts again with the same function
(`mapping/readings.go`). A difference makes the site missing, with bounds that rise by the counts. A version also stores a digest of the names,
and the site rebuilds when the active definition has another. [The options](../export-readings.md).

**Test.** `TestRebuildHasChangedTermsExactlyIfAnImportDiffers` compares a rebuild with an import of the same export. `TestSiteAppliesATreeThatOnlyAddsAHistory`.

**Cost.** Sites whose exports name an added drug are missing until they import. Reading 200,000 case rows took 0.77, 0.89 and 0.91 s, against 0.94, 0.73 and 0.99 s before (`BenchmarkReadCaseFile`, alternating, on 4 busy cores): the difference is within the noise.
Reading 320,000 synthetic FHIR resources three times took 12.2, 12.3, 12.2 and 12.5 CPU-seconds, against 11.9, 12.1, 11.9 and 11.5 with the recording disabled: about 4% more. The stored size and the rebuild's time were not measured.
