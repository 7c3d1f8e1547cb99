package profile

import (
	"slices"
	"strings"
)

// The clinical rules relate a patient's findings to a rule's variants by more than the classes on which sites match.

// RuleExonRanges adds to exonRanges the exons of targeted hotspots. Reports number the PIK3CA exons with or without the noncoding first one.
var RuleExonRanges = map[string][]exonRange{
	"BRAF":   {{11, 439, 477}, {15, 581, 620}},
	"HRAS":   rasExonRanges,
	"IDH1":   {{4, 41, 138}},
	"IDH2":   {{4, 125, 178}},
	"KRAS":   rasExonRanges,
	"NRAS":   rasExonRanges,
	"PIK3CA": {{9, 514, 555}, {10, 514, 555}, {20, 979, 1068}, {21, 979, 1068}},
}

var rasExonRanges = []exonRange{{2, 1, 37}, {3, 38, 97}, {4, 98, 150}}

// Implies reports whether a tumor with the canonical finding b certainly meets criterion.
func (b Biomarker) Implies(criterion Biomarker) bool {
	return b.Matches(criterion) || b.IsWithinRegion(criterion)
}

// ImpliesAny reports whether b implies one of criteria.
func (b Biomarker) ImpliesAny(criteria []Biomarker) bool {
	return slices.ContainsFunc(criteria, b.Implies)
}

// IsWithinRegion reports whether b is a change in region, which is a codon, an exon or a complement such as BRAF:nonv600.
func (b Biomarker) IsWithinRegion(region Biomarker) bool {
	if b.Gene != region.Gene || IsCanonicalSubstitution(region.Variant) {
		return false
	}
	change, isChange := ParseProteinChange(b.Variant)
	if denied, isComplement := region.cutComplement(); isComplement {
		return isChange && !b.Implies(denied) && !denied.Implies(b)
	}
	if exon, suffix := region.cutAnyExon(); exon != 0 && suffix == "" {
		ownExon, _ := b.cutAnyExon()
		return ownExon == exon || isChange && slices.ContainsFunc(RuleExonRanges[b.Gene], func(r exonRange) bool {
			return r.Exon == exon && r.First <= change.Start && change.Start <= r.Last
		})
	}
	return isChange && change.Kind == Substitution && change.FormatCodon() == region.Variant
}

// IsDeniedBy reports whether finding is a complement that excludes b, as KRAS:nong12c does KRAS:G12C.
func (b Biomarker) IsDeniedBy(finding Biomarker) bool {
	denied, isComplement := finding.cutComplement()
	return isComplement && b.Implies(denied)
}

// cutComplement returns BRAF:V600 for BRAF:nonv600.
func (b Biomarker) cutComplement() (denied Biomarker, isComplement bool) {
	variant, isComplement := strings.CutPrefix(b.Variant, "non")
	if !isComplement {
		return Biomarker{}, false
	}
	return Biomarker{b.Gene, strings.ToUpper(variant)}, true
}

// cutAnyExon is cutExon for every exon.
func (b Biomarker) cutAnyExon() (exon int, suffix string) {
	rest, isExon := strings.CutPrefix(b.Variant, "exon")
	if !isExon {
		return 0, ""
	}
	return CutPosition(rest)
}

// IsCodon reports whether b is any change of one codon, such as BRAF:V600.
func IsCodon(b Biomarker) bool {
	change, isChange := ParseProteinChange(b.Variant)
	return isChange && change.Kind == AnyChange
}

// IsSequenceChange reports whether b is a protein change, a codon or an exon.
func IsSequenceChange(b Biomarker) bool {
	_, isChange := ParseProteinChange(b.Variant)
	exon, _ := b.cutAnyExon()
	return isChange || exon != 0
}

// RemoveImpliedFindings returns findings without repetitions and without those that
// a more specific one implies, as EGFR:L858R does EGFR.
func RemoveImpliedFindings(findings []Biomarker) []Biomarker {
	if len(findings) < 2 {
		return findings
	}
	var specific []Biomarker
	for _, finding := range findings {
		isImplied := slices.ContainsFunc(findings, func(other Biomarker) bool {
			return other.Matches(finding) && !finding.Matches(other) && !finding.IsMutationBeside(other)
		})
		if !isImplied && !slices.ContainsFunc(specific, func(other Biomarker) bool { return finding.Matches(other) && other.Matches(finding) }) {
			specific = append(specific, finding)
		}
	}
	return specific
}

// ListSpecificFindings returns findings without repetitions and without those that another one implies.
func ListSpecificFindings(findings []Biomarker) []Biomarker {
	var distinct []Biomarker
	isListed := map[Biomarker]bool{}
	for _, finding := range findings {
		if !isListed[finding] {
			distinct, isListed[finding] = append(distinct, finding), true
		}
	}
	return RemoveImpliedFindings(distinct)
}
