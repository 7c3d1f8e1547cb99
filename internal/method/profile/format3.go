package profile

import "slices"

// format3BoundaryCodons lists the codons of exonRanges that evidence format 3 assigned to no exon.
var format3BoundaryCodons = map[string][]int{"KIT": {449, 514, 592, 714}, "PDGFRA": {596, 668}}

// ListFormat3Criteria is MatchedCriteria as the release with evidence format 3 computed it. It took the exon from a change's first codon alone.
func ListFormat3Criteria(b Biomarker) []Biomarker {
	criteria := ListSignatureCriteria(b)
	change, isChange := parseProteinChange(b.Variant)
	switch {
	case !isChange:
	case b.Gene == "KIT" && change.kind == splice:
		criteria[1].Variant = "truncating"
	case findExon(b.Gene, change.start) == 0 || slices.Contains(format3BoundaryCodons[b.Gene], change.start):
		return slices.DeleteFunc(criteria, func(criterion Biomarker) bool {
			exon, _ := cutExon(criterion)
			return exon != 0
		})
	}
	return criteria
}

// KeepsSymbolsOf reports whether stored is a read finding, and each of its genes is still a symbol in v, not an alias.
func (v *Vocabulary) KeepsSymbolsOf(stored Biomarker) bool {
	return !stored.IsDeferred() && !slices.ContainsFunc(listInvolvedGenes(stored), func(gene string) bool { return v.findGene(gene) != gene })
}
