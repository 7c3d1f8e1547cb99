# A positive DNA test was read as a stain

Found by the corpus tester, a model. Imported `TP53 positive in ctDNA` or `RAD54L positive` no longer counted for the gene.

Only a method in the same clause marked a DNA test. Plasma, the germline, an allele frequency and a heading now do too. The IDH1 stain is mutation-specific, and more genes are listed as unstained; an unlisted gene's bare `positive` is still a stain.
A positive DNA test of MGMT and a positive PCR of AR are refused, because they usually mean methylation and AR-V7. `HER2 equivocal by FISH, not amplified` is uncertain, and not HER2-low.

Test: `TestPositiveResultIsReadByItsTest`.
