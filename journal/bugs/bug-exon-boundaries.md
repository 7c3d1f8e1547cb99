# Changes at an exon's boundary were outside the exon

[An earlier comparison](../independent-corpus.md#exon-ranges-and-therapy-rules) found KIT and PDGFRA ranges one codon shorter than OncoKB's and CGI's. The `clients` tester, a model,
found that `KIT X550_splice`, an in-frame exon 11 deletion that starts in the intron, was `truncating`.

**Cause.** A codon that spans two exons was left to the unlisted neighbor, a range was placed by its first codon alone, and every splice change truncated.

**Fix.** The ranges follow those references, except that KIT 664, which CGI gives to two exons, stays in exon 14. A range also counts by its last codon. The normalization version is
unchanged, so that releases keep working together, and each site applies the classes at its next build. The ranges of BRAF, RAS, PIK3CA and IDH serve only the clinical rules. They are
model-labelled, and only KRAS exon 4 was found in a source.

**Test.** `TestChangeAtAnExonBoundaryIsInTheExon`.
