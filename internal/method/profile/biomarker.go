package profile

import (
	"cmp"
	"slices"
	"strings"
)

// Biomarker is a finding in a case or a criterion in a profile. Gene is a gene
// symbol or a marker such as MSI or ER. An empty Variant means any alteration.
type Biomarker struct {
	Gene    string `json:"gene"`
	Variant string `json:"variant,omitempty"`
}

// String returns "GENE:variant", or "GENE" without a variant.
func (b Biomarker) String() string {
	if b.Variant == "" {
		return b.Gene
	}
	return b.Gene + ":" + b.Variant
}

// CompareBiomarkers orders biomarkers by gene, then by variant. It is the order within a canonical profile.
func CompareBiomarkers(a, b Biomarker) int {
	return cmp.Or(strings.Compare(a.Gene, b.Gene), strings.Compare(a.Variant, b.Variant))
}

// SplitBiomarker splits text such as "EGFR:L858R", "EGFR L858R" or "KRAS" into
// gene and variant, without normalizing either.
func SplitBiomarker(text string) Biomarker {
	text = strings.TrimSpace(text)
	index := strings.IndexAny(text, ": ")
	if index < 0 || strings.HasPrefix(text[index:], fusionSeparator) {
		return Biomarker{Gene: text}
	}
	return Biomarker{Gene: text[:index], Variant: strings.TrimLeft(text[index:], ": ")}
}

// IsAlteration reports whether b is an abnormal finding, rather than an explicit
// normal result such as wildtype or negative.
func (b Biomarker) IsAlteration() bool {
	switch b.Variant {
	case "wildtype", "negative", "stable", "low", "intermediate", "proficient", "unmethylated":
		return false
	}
	return true
}

// Matches reports whether the canonical finding b meets criterion.
func (b Biomarker) Matches(criterion Biomarker) bool {
	return b.Gene == criterion.Gene && slices.Contains(MatchedCriteria(b), criterion)
}

// MatchedCriteria returns every criterion that the canonical finding b meets: b
// itself, then its classes, then the gene alone if b is an alteration.
func MatchedCriteria(b Biomarker) []Biomarker {
	criteria := append(make([]Biomarker, 0, 4), b)
	if b.Variant == "" || !b.IsAlteration() {
		return criteria
	}
	for _, class := range findClasses(b) {
		criteria = append(criteria, Biomarker{b.Gene, class})
	}
	return append(criteria, Biomarker{Gene: b.Gene})
}

// findClasses returns the broader variants that b.Variant belongs to.
func findClasses(b Biomarker) []string {
	switch {
	case strings.Contains(b.Variant, fusionSeparator):
		return []string{"fusion"}
	case b == Biomarker{"ERBB2", "amp"}, b == Biomarker{"CD274", "high"}:
		return []string{"positive"}
	}
	change, ok := parseProteinChange(b.Variant)
	if !ok {
		return nil
	}
	isWithin := func(first, last int) bool { return change.start >= first && change.start <= last }
	switch {
	// MET exon 14 spans codons 963 to 1010, or 981 to 1028 in the longer transcript.
	// A substitution of its last base destroys the splice donor.
	case b.Gene == "MET" && change.kind == splice && isWithin(963, 1028),
		b.Gene == "MET" && change.kind == substitution && change.firstResidue == "D" &&
			(change.start == 1010 || change.start == 1028) && strings.ContainsAny(change.sequence, "HNY"):
		return []string{"exon14skip"}
	case change.kind == frameshift && (change.sequence != "" || change.stopOffset != ""):
		shortForm := proteinChange{kind: frameshift, firstResidue: change.firstResidue, start: change.start}
		return []string{shortForm.String(), "truncating"}
	case change.kind == frameshift, change.kind == splice,
		strings.Contains(change.sequence, "*") && change.firstResidue != "*":
		return []string{"truncating"}
	case b.Gene == "EGFR" && isWithin(729, 761) && change.countAddedResidues() < 0:
		return []string{"exon19del"}
	case b.Gene == "EGFR" && isWithin(762, 823) && change.countAddedResidues() > 0,
		b.Gene == "ERBB2" && isWithin(770, 831) && change.countAddedResidues() > 0:
		return []string{"exon20ins"}
	}
	return nil
}

// listInvolvedGenes returns the genes whose findings can meet criterion.
func listInvolvedGenes(criterion Biomarker) []string {
	return append(strings.Split(criterion.Variant, fusionSeparator), criterion.Gene)
}
