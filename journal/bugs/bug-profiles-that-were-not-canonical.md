# Two texts gave profiles that were not canonical

**Found by** `FuzzParseFindings` and `FuzzWordSequences`.

**Symptom.** `:C1S` was a finding without a gene. `CDKN2A-deleted/F547` matched both the gene and its loss, and only the loss when that profile was submitted again.

**Cause.** An unknown spelling has the empty symbol, which equalled the empty name before the colon. The rule for a mutation beside a copy number change looked at the finding, and not at the gene that a codon is matched as.

**Fix.** A canonical form needs a symbol, and the rule applies to the criterion.

**Test.** The seeds `empty-gene` and `codon-beside-loss` of `FuzzParseFindings`.
