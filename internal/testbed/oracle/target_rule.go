package oracle

import (
	"regexp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// This file models the target-gene rule of docs/profiles.md without the site's clinical rules.

// partialClass is a default class of which only some drugs target partialVariant of gene.
type partialClass struct {
	gene, partialVariant string
	// isTargeted reports whether all drugs can target an alteration of gene that has classes, its own variant first.
	isTargeted func(classes []string) bool
}

var partialClassesByName = map[string]partialClass{
	"egfr_inhibitor": {"EGFR", "exon20ins", func(classes []string) bool {
		return classes[0] == "A763_Y764insFQEA" || !slices.ContainsFunc(classes, untargetedEGFRPattern.MatchString)
	}},
	"braf_mek_inhibitor": {"BRAF", "fusion", func(classes []string) bool {
		return slices.Contains(classes, "V600") || slices.Contains([]string{"", "exon15"}, classes[0])
	}},
}

var (
	untargetedEGFRPattern = regexp.MustCompile(`^(exon20ins|amp|gain|viii|truncating|loss)$`)
	// regionPattern matches a gene alone, a codon or an EGFR exon, none of which is a second variant. No BRAF exon groups other variants.
	regionPattern = regexp.MustCompile(`^(|exon1[89]|exon2[01]|[A-Z]\d+)$`)
)

// listClasses returns the variants of the criteria in c.gene that b meets.
func (c partialClass) listClasses(b profile.Biomarker) (classes []string) {
	for _, met := range listMetCriteria(b) {
		if met.Gene == c.gene {
			classes = append(classes, met.Variant)
		}
	}
	return classes
}

func (c partialClass) canBeTargeted(b profile.Biomarker) bool {
	return b.Gene == c.gene && b.IsAlteration() && !isStain(b) && c.isTargeted(c.listClasses(b))
}

// hasSecondTarget reports whether alterations have both the partly targeted variant and another, targeted one.
func (c partialClass) hasSecondTarget(alterations []profile.Biomarker) bool {
	return slices.ContainsFunc(alterations, func(b profile.Biomarker) bool { return slices.Contains(c.listClasses(b), c.partialVariant) }) &&
		slices.ContainsFunc(alterations, func(b profile.Biomarker) bool { return c.canBeTargeted(b) && !regionPattern.MatchString(b.Variant) })
}

// markerNames are the proteins and markers whose name alone means a positive or high result.
var markerNames = strings.Fields(`ALK CD274 CLDN18 DLL3 ERBB2 FOLH1 FOLR1 MKI67 MS4A1 NECTIN4 TACSTD2 TNFRSF8 TNFRSF17
	EBV ER HORMONE-RECEPTOR HPV HRD MSI P16 PR TMB`)

// isStain reports whether finding only shows a protein, so that it alters no gene and meets only itself.
// The vocabulary decides whether "positive" is a stain in a gene without a routine one.
func isStain(finding profile.Biomarker) bool {
	if finding.Variant == "positive" && !slices.Contains([]string{"EGFR", "KIT", "MET", "TP53"}, finding.Gene) {
		return !slices.Contains(markerNames, finding.Gene) && !finding.Matches(profile.Biomarker{Gene: finding.Gene})
	}
	return slices.Contains([]string{"expression", "high", "positive"}, finding.Variant) && !slices.Contains(markerNames, finding.Gene)
}

// listMetCriteria returns the criteria that finding meets.
func listMetCriteria(finding profile.Biomarker) []profile.Biomarker {
	criteria := profile.ListSignatureCriteria(finding)
	if isStain(finding) {
		return slices.DeleteFunc(criteria, func(b profile.Biomarker) bool { return b.Gene != finding.Gene || b.Variant == "" })
	}
	return criteria
}

// passesTargetRule reports whether r counts for query.
func (r *row) passesTargetRule(query profile.Profile, therapy *eligibility.Therapy) bool {
	if r.secondTargetClass != nil {
		return slices.ContainsFunc(query.Biomarkers, r.secondTargetClass.canBeTargeted)
	}
	return !r.hasTargetAlteration || slices.ContainsFunc(query.Biomarkers, therapy.IsTargetNamedBy)
}
