package profile

// This file separates the results of stains from the alterations of a gene. "EGFR IHC 3+" is no EGFR mutation.

var (
	// proteinMarkerGenes are tested as proteins, so a positive stain is what their name alone asks for. An ALK stain establishes a fusion.
	proteinMarkerGenes = newWordSet("ALK CD274 CLDN18 DLL3 ERBB2 FOLH1 FOLR1 MKI67 MS4A1 NECTIN4 TACSTD2 TNFRSF8 TNFRSF17")
	// unstainedGenes have no routine stain, so "positive" without a method is the result of sequencing.
	unstainedGenes = newWordSet(`ABL1 APC ASXL1 BARD1 BRIP1 CDK12 CEBPA CHEK2 CSF3R DNMT3A ETV6 EWSR1 FANCA FBXW7 GNA11 GNAQ GNAS KEAP1 KMT2A MAP2K1 MUTYH MYD88 NBN NF1
		PDGFRA POLD1 RAD51B RAD51C RAD51D RARA RUNX1 SETBP1 SF3B1 SRSF2 TERT TET2 TSC1 TSC2 U2AF1 VHL ZRSR2`)
)

// IsExpressionOnly reports whether the canonical finding b can be the expression of an unaltered gene, so that it does not match the gene alone.
func (b Biomarker) IsExpressionOnly() bool {
	isExpression := b.Variant == "expression" || b.Variant == "high" || b.Variant == "positive" && !unstainedGenes[b.Gene]
	return isExpression && markerVariants[b.Gene] == nil && !proteinMarkerGenes[b.Gene]
}

// ListSignatureCriteria is MatchedCriteria, but an expression also gives its gene. Stored signatures and evidence format 3 have those criteria.
func ListSignatureCriteria(b Biomarker) []Biomarker {
	if b.IsDeferred() {
		return nil
	}
	return appendGeneCriteria(listClassCriteria(b), b)
}
