package profile

import "slices"

// usualTarget is the gene whose alteration defines a cancer type and its subtypes, or is in most of their tumors.
type usualTarget struct {
	gene string
	// isDefining is set if a fusion of gene defines the type. A normal result then excludes only a further mutation.
	isDefining bool
	// isOptional is set if the standard first line does not act on gene, so that an answer for line 1 needs no therapy that does.
	isOptional bool
	// otherDrivers are the alterations that a tumor has in place of the usual one.
	otherDrivers []Biomarker
}

var usualTargetsByCancerType = map[string]usualTarget{
	"ALCLALKP":    {gene: "ALK", isDefining: true, isOptional: true},
	"ALKLBCL":     {gene: "ALK", isDefining: true, isOptional: true},
	"AMLBCRABL1":  {gene: "ABL1", isDefining: true},
	"BLLBCRABL1":  {gene: "ABL1", isDefining: true},
	"CML":         {gene: "ABL1", isDefining: true},
	"MPALBCRABL1": {gene: "ABL1", isDefining: true},
	"MLNFGFR1":    {gene: "FGFR1", isDefining: true},
	"MLNPDGFRA":   {gene: "PDGFRA", isDefining: true},
	"MLNPDGFRB":   {gene: "PDGFRB", isDefining: true},
	"ASTR":        {gene: "IDH1", isOptional: true},
	"ASTR3":       {}, // IDH inhibitors are for grade 2
	"ASTR4":       {},
	"ODG3":        {},
	"ODG":         {gene: "IDH1", isOptional: true},
	"HCL":         {gene: "BRAF", isOptional: true},
	"SM":          {gene: "KIT"},
	"GIST":        {gene: "KIT", otherDrivers: splitBiomarkers("PDGFRA BRAF NF1 KRAS SDHA SDHB SDHC SDHD NTRK:fusion")},
}

// findUsualTarget returns the usual target of cancerType if t has it, and otherwise the zero value.
func (t Therapy) findUsualTarget(cancerType string) usualTarget {
	if len(t.TargetGenes) == 0 {
		return usualTarget{}
	}
	for _, code := range BuiltinVocabulary().Lineage(t.findBuiltinCancerType(cancerType)) {
		if target, isListed := usualTargetsByCancerType[code]; isListed && target.gene != "" && t.hasTargetGene(target.gene) {
			return target
		} else if isListed {
			break
		}
	}
	return usualTarget{}
}

// isLikelyAltered reports whether a tumor with findings probably has an alteration that t targets, given that u is a target of t.
func (u usualTarget) isLikelyAltered(t Therapy, findings []Biomarker) bool {
	if u.gene == "" || !u.isDefining && isStatedNormal(findings, u.gene) {
		return false
	}
	isOtherDriver := func(b Biomarker) bool {
		return !b.IsExpressionOnly() && Indication{alternativeTargets: u.otherDrivers}.isAlternativeTarget(b)
	}
	isAlteredTarget := func(b Biomarker) bool {
		return t.isTarget(b) && !b.IsExpressionOnly()
	}
	return slices.ContainsFunc(findings, isAlteredTarget) || !slices.ContainsFunc(findings, isOtherDriver)
}

// findPresumedTarget returns the usual target of the cancer type of p if t has it, it is likely altered, and p matches no target of t. Otherwise it returns "".
func (t Therapy) findPresumedTarget(p Profile) string {
	target := t.findUsualTarget(p.CancerType)
	if target.gene == "" || slices.ContainsFunc(p.Biomarkers, t.IsTargetNamedBy) || !target.isLikelyAltered(t, slices.Concat(p.Biomarkers, p.Context)) {
		return ""
	}
	return target.gene
}
