package profile

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// Oncogenes are the genes that missense changes at a few codons activate.
var Oncogenes = NewWordSet(`ABL1 AKT1 ALK AR BRAF BTK CTNNB1 EGFR ERBB2 ESR1 EZH2 FGFR2 FGFR3 FLT3 GNA11 GNAQ GNAS H3 H3-3A H3-3B H3C2 H3C3 H3C14 HRAS
	IDH1 IDH2 JAK2 KIT KRAS MAP2K1 MET MPL MYD88 NRAS PDGFRA PIK3CA RET ROS1 SF3B1 SRSF2 U2AF1`)

// exonRange gives the codons of an exon.
type exonRange struct{ Exon, First, Last int }

// ExonRanges lists the exons that a profile can match on. Each includes a codon that it shares with an unlisted neighbor.
var ExonRanges = map[string][]exonRange{
	"EGFR":   {{18, 688, 728}, {19, 729, 761}, {20, 762, 823}, {21, 824, 875}},
	"ERBB2":  {{20, 770, 831}},
	"KIT":    {{9, 449, 514}, {11, 550, 592}, {13, 627, 663}, {14, 664, 714}, {17, 788, 828}},
	"PDGFRA": {{12, 552, 596}, {14, 631, 668}, {18, 814, 854}},
}

// FindExon returns the exon in exonRanges that holds a codon of gene, or 0.
func FindExon(gene string, codon int) int {
	for _, candidate := range ExonRanges[gene] {
		if codon >= candidate.First && codon <= candidate.Last {
			return candidate.Exon
		}
	}
	return 0
}

// cutExon splits a variant such as "exon19del" into 19 and "del". The exon is 0 unless it is in exonRanges.
func cutExon(b Biomarker) (exon int, suffix string) {
	rest, isExon := strings.CutPrefix(b.Variant, "exon")
	exon, suffix = CutPosition(rest)
	if !isExon || !slices.ContainsFunc(ExonRanges[b.Gene], func(r exonRange) bool { return r.Exon == exon }) {
		return 0, ""
	}
	return exon, suffix
}

// Matches reports whether the canonical finding b meets criterion.
func (b Biomarker) Matches(criterion Biomarker) bool {
	return b.MatchesAny([]Biomarker{criterion})
}

// MatchesAny reports whether the canonical finding b meets one of criteria.
func (b Biomarker) MatchesAny(criteria []Biomarker) bool {
	var matched []Biomarker
	family, isPair := FamilyByGene[b.Gene], strings.Contains(b.Variant, FusionSeparator)
	for _, criterion := range criteria {
		// A substitution is the class of no other variant, so most criteria need no parse of b.
		if matched == nil && (isPair || criterion.Gene == family || criterion.Gene == b.Gene && !IsCanonicalSubstitution(criterion.Variant)) {
			matched = MatchedCriteria(b)
		}
		if b == criterion || slices.Contains(matched, criterion) {
			return true
		}
	}
	return false
}

// MatchedCriteria returns every criterion that the canonical finding b meets: b itself, its classes from narrow
// to wide, the gene alone if b alters it, and then the criteria of its fusion partner and its gene family.
func MatchedCriteria(b Biomarker) []Biomarker {
	if b.IsExpressionOnly() && !b.IsDeferred() {
		return listClassCriteria(b)
	}
	return ListSignatureCriteria(b)
}

// listClassCriteria returns b and its classes.
func listClassCriteria(b Biomarker) []Biomarker {
	criteria := append(make([]Biomarker, 0, 6), b)
	for _, class := range FindClasses(b) {
		criteria = append(criteria, Biomarker{b.Gene, class})
	}
	return criteria
}

// appendGeneCriteria adds the gene of the alteration b, its fusion partner and their families to criteria.
func appendGeneCriteria(criteria []Biomarker, b Biomarker) []Biomarker {
	if !b.IsAlteration() {
		return criteria
	}
	if b.Variant != "" && !NamesAbnormalResult(b.Gene) {
		criteria = append(criteria, Biomarker{Gene: b.Gene})
	}
	if first, second, isPair := strings.Cut(b.Variant, FusionSeparator); isPair {
		if first == b.Gene {
			first = second
		}
		criteria = append(criteria, Biomarker{first, "fusion"}, Biomarker{Gene: first})
	}
	for _, criterion := range criteria {
		if family := FamilyByGene[criterion.Gene]; family != "" && slices.Contains(GeneFamilies[family].Variants, criterion.Variant) {
			criterion.Gene = family
			if !slices.Contains(criteria, criterion) {
				criteria = append(criteria, criterion)
			}
		}
	}
	return criteria
}

// FindClasses returns the broader variants that b.Variant belongs to, from narrow to wide.
func FindClasses(b Biomarker) (classes []string) {
	switch {
	case strings.Contains(b.Variant, FusionSeparator):
		return []string{"fusion"}
	case b == Biomarker{"ERBB2", "amp"}, b.Variant == "high" && slices.Contains([]string{"CD274", "CLDN18", "FOLR1", "MET"}, b.Gene):
		return []string{"positive"}
	case b == Biomarker{"ERBB2", "low"}:
		return []string{"negative"}
	case b.Variant == "wildtype" && IsGenotyped(b.Gene):
		return []string{"negative"}
	case b.Variant == "negative" && IsGenotyped(b.Gene):
		return []string{"wildtype"}
	}
	change, isChange := ParseProteinChange(b.Variant)
	if isChange {
		classes = change.findClasses(b.Gene)
	} else if exon, suffix := cutExon(b); suffix != "" {
		classes = []string{"exon" + strconv.Itoa(exon)}
	}
	if MutationClassGenes[b.Gene] && (isChange || strings.HasPrefix(b.Variant, "exon") || b.Variant == "truncating" || b.Variant == "tkd") {
		classes = append(classes, "mutation")
	}
	return classes
}

func (c *ProteinChange) findClasses(gene string) (classes []string) {
	switch {
	// MET exon 14 spans codons 963 to 1010, or 981 to 1028 in the longer transcript.
	case gene == "MET" && c.Kind == splice && c.Start >= 963 && c.Start <= 1028:
		return []string{"exon14skip"}
	// Annotators give this name to the in-frame deletions that start in intron 10.
	case gene == "KIT" && c.Kind == splice && c.Start == 550:
		return []string{"exon11"}
	case c.Kind == frameshift, c.Kind == splice, strings.Contains(c.Sequence, "*") && c.FirstResidue != "*":
		return []string{"truncating"}
	case c.Kind == Substitution && Oncogenes[gene] && c.FirstResidue != "*" && c.Start >= minCodonPosition && !CanMeanExon(gene, c.FormatCodon()):
		classes = append(classes, c.FormatCodon())
	}
	exon := cmp.Or(FindExon(gene, c.Start), FindExon(gene, c.End))
	switch {
	case gene == "MET" && c.Kind == Substitution && c.FormatCodon() == "D1010" && strings.ContainsAny(c.Sequence, "HNY"):
		classes = append(classes, "exon14skip") // a substitution of the exon's last base destroys the splice donor
	case gene == "FLT3" && (c.Start == 835 || c.Start == 836):
		classes = append(classes, "tkd")
	case gene == "FLT3" && c.Start >= 572 && c.Start <= 630 && c.countAddedResidues() > 0:
		classes = append(classes, "itd")
	case gene == "EGFR" && exon == 19 && c.countAddedResidues() < 0:
		classes = append(classes, "exon19del")
	case (gene == "EGFR" || gene == "ERBB2") && exon == 20 && c.countAddedResidues() > 0:
		classes = append(classes, "exon20ins")
	}
	if exon != 0 {
		classes = append(classes, "exon"+strconv.Itoa(exon))
	}
	return classes
}

// FindMatchableCriterion returns b, or its narrowest class if b is a region that MatchedCriteria
// assigns no protein change to. Matching on such a region would miss nearly all of its cases.
func FindMatchableCriterion(b Biomarker) Biomarker {
	change, isChange := ParseProteinChange(b.Variant)
	exon, suffix := cutExon(b)
	switch {
	case exon != 0 && (suffix == "" || b.Gene == "EGFR" && b.Variant == "exon19del" || b.Variant == "exon20ins"),
		b == Biomarker{"MET", "exon14skip"}, b == Biomarker{"FLT3", "tkd"}:
	case isChange && change.Kind == AnyChange && !Oncogenes[b.Gene], strings.HasPrefix(b.Variant, "exon"), strings.HasPrefix(b.Variant, "non"),
		slices.Contains([]string{"tkd", "exonuclease"}, b.Variant):
		return MatchedCriteria(b)[1]
	}
	return b
}

// ListInvolvedGenes returns the genes whose findings can meet criterion.
func ListInvolvedGenes(criterion Biomarker) []string {
	if first, second, isPair := strings.Cut(criterion.Variant, FusionSeparator); isPair {
		return []string{first, second}
	}
	return append([]string{criterion.Gene}, GeneFamilies[criterion.Gene].Members...)
}

// InvolvesGene reports whether b is of gene or of its family.
func InvolvesGene(b Biomarker, gene string) bool {
	return b.Gene == gene || b.Gene == FamilyByGene[gene] && b.Gene != ""
}

// IsRegion reports whether the criterion b is a codon, an exon or every mutation of its gene.
// Like a gene alone, it groups variants that are treated differently.
func (b Biomarker) IsRegion() bool {
	change, _ := ParseProteinChange(b.Variant)
	exon, suffix := cutExon(b)
	return change.Kind == AnyChange || exon != 0 && suffix == "" || b.Variant == "mutation"
}

// CanMeanExon reports whether the codon in text can abbreviate an exon, as in "KIT e11". E17 is the hotspot of the AKT genes.
func CanMeanExon(gene, text string) bool {
	const maxExonNumber = 30
	position, isGlutamate := strings.CutPrefix(text, "E")
	number, err := strconv.Atoi(position)
	return isGlutamate && err == nil && number <= maxExonNumber && !strings.HasPrefix(gene, "AKT")
}

// NamesAbnormalResult reports whether the marker's name alone states its abnormal result.
func NamesAbnormalResult(marker string) bool {
	return marker == "MSI" || marker == "HRD" || marker == "CRPC"
}
