package profile

import (
	"slices"
	"strings"
)

// This file reads the notations of pathology and sequencing reports that are
// not one gene followed by one variant.

// fusionDrivers are the genes that name a fusion and that its therapy targets, whatever the partner.
var fusionDrivers = strings.Fields("ABL1 ALK BRAF EGFR FGFR1 FGFR2 FGFR3 JAK2 MET NRG1 NTRK1 NTRK2 NTRK3 PDGFRA PDGFRB RAF1 RET ROS1")

// her2Scores maps an immunohistochemistry score to a HER2 status. Score 2+ has none without in situ hybridization.
var her2Scores = map[string]string{"0": "negative", "1+": "low", "3+": "positive"}

// splitJoinedBiomarker separates an upper-case gene field that also holds the
// variant, such as "EML4-ALK" or "HER2-NEGATIVE". Other input is returned unchanged.
func (v *Vocabulary) splitJoinedBiomarker(gene, variant string) (string, string) {
	if !strings.ContainsAny(gene, "-:") || v.geneSpellings[gene] != "" {
		return gene, variant
	}
	if index := strings.LastIndexByte(gene, '-'); index > 0 && variant == "" && v.geneSpellings[gene[:index]] != "" {
		if _, err := v.normalizeVariant(v.geneSpellings[gene[:index]], gene[index+1:]); err == nil {
			return gene[:index], gene[index+1:]
		}
	}
	partners := strings.FieldsFunc(gene, func(r rune) bool { return r == '-' || r == ':' })
	isNamedFusion := classSpellings[strings.ToLower(variant)] == "fusion"
	if len(partners) != 2 || (variant != "" && !isNamedFusion) {
		return gene, variant
	}
	// Without "::" or "fusion", only two known genes are a fusion: MET-AS1 is a gene of its own.
	isFusion := isNamedFusion || strings.Contains(gene, fusionSeparator) || (v.IsListedGene(partners[0]) && v.IsListedGene(partners[1]))
	drivers := slices.DeleteFunc(slices.Clone(partners), func(partner string) bool { return !slices.Contains(fusionDrivers, partner) })
	if !isFusion || len(drivers) != 1 {
		return gene, variant
	}
	return drivers[0], strings.Join(partners, fusionSeparator)
}

// parseAnnotatedChange parses a protein change that stands beside its transcript,
// its DNA change or the word "mutation", as in "c.1799T>A (p.V600E)".
func parseAnnotatedChange(text string) (proteinChange, bool) {
	words := slices.DeleteFunc(strings.Fields(text), func(word string) bool {
		word = strings.ToLower(strings.TrimPrefix(word, "("))
		return strings.HasPrefix(word, "c.") || strings.HasPrefix(word, "nm_") || word == "mutation"
	})
	if len(words) != 1 {
		return proteinChange{}, false
	}
	word := words[0]
	if strings.HasPrefix(word, "(") && strings.HasSuffix(word, ")") {
		word = word[1 : len(word)-1]
	}
	return parseProteinChange(word)
}

// parseStainingScore returns the status for a HER2 or PD-L1 score, or an error if the
// score determines none. Both are zero if spelling, in lower case and without separators, is no score.
func parseStainingScore(gene, spelling string) (string, *FieldError) {
	score := strings.TrimPrefix(spelling, "ihc")
	switch {
	case gene == "ERBB2" && score == "2+":
		return "", newFieldError("variant", []string{"amp", "low"},
			"HER2 score 2+ is equivocal; give amp if in situ hybridization shows amplification, and low if it does not")
	case gene == "ERBB2":
		return her2Scores[score], nil
	case gene == "CD274" && (strings.Contains(score, "%") || strings.HasPrefix(score, "tps") || strings.HasPrefix(score, "cps")):
		return "", newFieldError("variant", []string{"high", "positive", "negative"},
			"the thresholds of a PD-L1 score depend on the assay and the cancer type; give the report's category instead")
	}
	return "", nil
}

// isTripleNegative reports whether text names triple-negative breast cancer, which has no OncoTree code.
func isTripleNegative(text string) bool {
	return slices.ContainsFunc([]string{"TNBC", "triple negative breast cancer", "triple negative breast carcinoma"}, func(name string) bool {
		return strings.EqualFold(strings.ReplaceAll(strings.TrimSpace(text), "-", " "), name)
	})
}

// addTripleNegativeFindings adds the three receptor results to the canonical profile p. They
// are matched while p has fewer than MaxBiomarkerCount biomarkers, and are context otherwise.
func addTripleNegativeFindings(p Profile) (Profile, error) {
	for _, gene := range [...]string{"ER", "ERBB2", "PR"} {
		negative, findings := Biomarker{gene, "negative"}, slices.Concat(p.Biomarkers, p.Context)
		switch {
		case slices.ContainsFunc(findings, func(b Biomarker) bool { return b.Matches(Biomarker{gene, "positive"}) }):
			return Profile{}, newFieldError("cancer_type", []string{"BREAST"}, "triple-negative breast cancer contradicts the positive %s finding", gene)
		case slices.Contains(findings, negative):
		case len(p.Biomarkers) < MaxBiomarkerCount && !slices.ContainsFunc(findings, func(b Biomarker) bool { return b.Gene == gene }):
			p.Biomarkers = append(p.Biomarkers, negative)
		default:
			p.Context = append(p.Context, negative)
		}
	}
	if len(p.Context) > MaxContextCount {
		return Profile{}, newFieldError("context", nil, "%d biomarkers with the receptor results; the limit is %d", len(p.Context), MaxContextCount)
	}
	slices.SortFunc(p.Biomarkers, CompareBiomarkers)
	slices.SortFunc(p.Context, CompareBiomarkers)
	return p, nil
}
