package profile

import (
	"slices"
	"strings"
)

// fusionSeparator joins the partners of a gene fusion, as HGNC recommends: EML4::ALK.
const fusionSeparator = "::"

// classSpellings maps a spelling, in lower case and without separators, to its variant class.
var classSpellings = parseSpellings(`
fusion fusions rearrangement rearranged translocation
amp amplification amplified
loss del deletion deleted deepdeletion homdel homozygousdeletion
truncating truncation truncatingmutation
exon19del exon19deletion ex19del del19 19del e19del
exon20ins exon20insertion ex20ins ins20 20ins
exon14skip exon14skipping ex14skip ex14skipping exon14skippingmutation
wildtype wt
negative neg
positive pos
high
low
intermediate
stable
deficient
proficient
promoter
methylated
unmethylated
itd
viii`)

// markerVariants lists the valid results of each marker that is not a gene.
var markerVariants = map[string][]string{
	"MSI": {"high", "low", "stable", "negative"},
	"TMB": {"high", "intermediate", "low", "negative"},
	"MMR": {"deficient", "proficient"},
	"HRD": {"positive", "negative"},
	"ER":  {"positive", "negative"},
	"PR":  {"positive", "negative"},
}

// receptorGenes maps a hormone receptor to its gene. They are separate markers,
// because an ER-positive tumor does not have an ESR1 alteration.
var receptorGenes = map[string]string{"ER": "ESR1", "PR": "PGR"}

// compoundBiomarkers holds the biomarkers that reports write as one word.
var compoundBiomarkers = map[string]Biomarker{
	"MSI-H": {"MSI", "high"}, "MSI-HIGH": {"MSI", "high"}, "MSI-L": {"MSI", "low"}, "MSS": {"MSI", "stable"},
	"TMB-H": {"TMB", "high"}, "TMB-HIGH": {"TMB", "high"}, "TMB-L": {"TMB", "low"}, "TMB-LOW": {"TMB", "low"},
	"DMMR": {"MMR", "deficient"}, "PMMR": {"MMR", "proficient"}, "HER2-LOW": {"ERBB2", "low"}, "EGFRVIII": {"EGFR", "viii"},
	"ER+": {"ER", "positive"}, "ER-": {"ER", "negative"}, "PR+": {"PR", "positive"}, "PR-": {"PR", "negative"},
	"HER2+": {"ERBB2", "positive"}, "HER2-": {"ERBB2", "negative"},
}

// parseSpellings reads lines that each hold a canonical term and its other spellings.
func parseSpellings(table string) map[string]string {
	spellings := map[string]string{}
	for line := range strings.Lines(table) {
		words := strings.Fields(line)
		for _, word := range words {
			spellings[word] = words[0]
		}
	}
	return spellings
}

var separatorRemover = strings.NewReplacer(" ", "", "_", "", "-", "")

// NormalizeBiomarker returns the canonical form of a finding in an imported
// case, or a *FieldError. A well-formed gene symbol outside the vocabulary is accepted.
func (v *Vocabulary) NormalizeBiomarker(gene, variant string) (Biomarker, error) {
	biomarker, err := v.normalizeBiomarker(gene, variant, func(string) bool { return true })
	if err != nil {
		return Biomarker{}, err
	}
	return biomarker, nil
}

func (v *Vocabulary) normalizeBiomarker(gene, variant string, isKnownGene func(string) bool) (Biomarker, *FieldError) {
	gene, variant = strings.ToUpper(strings.TrimSpace(gene)), strings.TrimSpace(variant)
	if compound, found := compoundBiomarkers[gene]; found && variant == "" {
		return compound, nil
	}
	gene, variant = v.splitJoinedBiomarker(gene, variant)
	symbol, err := v.normalizeGene(gene, isKnownGene)
	if err != nil || variant == "" {
		return Biomarker{Gene: symbol}, err
	}
	if validVariants, isMarker := markerVariants[symbol]; isMarker {
		return v.normalizeMarkerResult(symbol, variant, validVariants)
	}
	variant, err = v.normalizeVariant(symbol, variant)
	return Biomarker{symbol, variant}, err
}

func (v *Vocabulary) normalizeMarkerResult(marker, variant string, validVariants []string) (Biomarker, *FieldError) {
	for _, spelling := range []string{variant, marker + "-" + variant} { // "MSI-H", or only "H"
		if compound := compoundBiomarkers[strings.ToUpper(spelling)]; compound.Gene == marker {
			return compound, nil
		}
	}
	result, err := v.normalizeVariant(marker, variant)
	if slices.Contains(validVariants, result) {
		return Biomarker{marker, result}, nil
	}
	if gene := receptorGenes[marker]; gene != "" && err == nil && classSpellings[result] == "" {
		return Biomarker{gene, result}, nil // a protein change, such as ER D538G
	}
	return Biomarker{}, newFieldError("variant", slices.Clone(validVariants), "unknown %s result %s", marker, quoteTerm(variant))
}

func (v *Vocabulary) normalizeVariant(gene, variant string) (string, *FieldError) {
	switch {
	case isCanonicalSubstitution(variant):
		return variant, nil
	case len(variant) > maxTermLength:
		return "", newFieldError("variant", nil, "variant %s is longer than %d bytes", quoteTerm(variant), maxTermLength)
	case variant == "+":
		return "positive", nil
	case variant == "-":
		return "negative", nil
	}
	if change, ok := parseProteinChange(variant); ok {
		return change.String(), nil
	}
	spelling := separatorRemover.Replace(strings.ToLower(variant))
	if class, found := classSpellings[spelling]; found {
		return class, nil
	}
	if fusion, ok := parseFusion(gene, variant); ok {
		return fusion, nil
	}
	if change, ok := parseAnnotatedChange(variant); ok {
		return change.String(), nil
	}
	if status, err := parseStainingScore(gene, spelling); status != "" || err != nil {
		return status, err
	}
	suggestions := findSuggestions(spelling, classSpellings)
	if codon, found := strings.CutSuffix(strings.ToUpper(variant), "X"); found && isCanonicalSubstitution(codon+"*") {
		suggestions = []string{codon + "*"} // X means a stop in old reports and any residue in new ones
	}
	return "", newFieldError("variant", suggestions,
		"unknown %s variant %s; expected a protein change such as V600E, a class such as fusion or amp, or no variant for any alteration",
		gene, quoteTerm(variant))
}

// parseFusion parses a fusion of gene with a named partner, such as "EML4-ALK fusion".
func parseFusion(gene, variant string) (string, bool) {
	pair := strings.TrimRight(strings.TrimSuffix(strings.ToUpper(variant), "FUSION"), " _")
	for _, separator := range [...]string{fusionSeparator, "--", "-"} {
		if partner, found := strings.CutSuffix(pair, separator+gene); found && isWellFormedSymbol(partner) {
			return partner + fusionSeparator + gene, true
		}
		// Without "::" or "fusion", GENE-X is more often a qualified gene, as in FLT3-ITD.
		isExplicit := separator == fusionSeparator || len(pair) < len(variant)
		if partner, found := strings.CutPrefix(pair, gene+separator); found && isExplicit && isWellFormedSymbol(partner) {
			return gene + fusionSeparator + partner, true
		}
	}
	return "", false
}

// isWellFormedSymbol reports whether upper-case text has the syntax of a gene symbol.
func isWellFormedSymbol(text string) bool {
	if len(text) < 2 || len(text) > 24 || text[0] < 'A' || text[0] > 'Z' || text[len(text)-1] == '-' {
		return false
	}
	for index := range len(text) {
		if letter := text[index]; (letter < 'A' || letter > 'Z') && !isDigit(letter) && letter != '-' && letter != '.' && letter != '_' {
			return false
		}
	}
	return true
}
