package mcode

import (
	"regexp"
	"slices"
)

var (
	// plasmaPattern matches a specimen or test of circulating DNA, which misses many alterations of the tumor.
	plasmaPattern = regexp.MustCompile(`(?i)\b(?:plasma|serum|blood|c[tf]DNA|bTMB|liquid biopsy|cell[- ]free|circulating)\b`)
	// tissuePattern matches a name that plasmaPattern misreads, such as LOINC's "in Blood or Tissue".
	tissuePattern      = regexp.MustCompile(`(?i)\btissue\b|\bFFPE\b|plasma cell`)
	nonInvasivePattern = regexp.MustCompile(`(?i)\b(?:[DL]CIS|(?:adeno)?carcinoma in[- ]situ|(?:no|without|negative for|non)[- ]?invasi(?:ve|on)(?: (?:\w+ )?(?:carcinoma|cancer))?|in[- ]situ (?:component|carcinoma|lesion)|(?:benign|non-?neoplastic) (?:\w+ )?(?:tissue|ducts?|glands?|epithelium))\b`)
	invasivePattern    = regexp.MustCompile(`(?i)invasi|infiltrating|\bI[DL]C\b|SCLC\b|(?:carcin|melan|sarc)oma|cancer (?:and|with)\b|metasta|\btumou?r (?:and|with)\b|blood|plasma|liquid|c[tf]DNA`)
	sequencingPattern  = regexp.MustCompile(`(?i)\bNGS\b|sequencing`)
	// localDenialPattern matches a denied invasion of one structure, such as the pleura or the margins, which an invasive tumor can have as well as an in situ lesion.
	localDenialPattern = regexp.MustCompile(`(?i)\b(?:no|without|negative for) (?:invasion (?:of|into|through|beyond)|evidence of invasion|(?:evidence of )?(?:[\w-]+ or )?(?:[\w-]+ |micro-?)invasion)\b|` +
		`\b(?:margins|pleura|capsule|serosa|vessels|chest wall)(?::| is| are)? (?:no|without|negative for) invasi(?:on|ve (?:carcinoma|cancer))\b`)
)

// plasmaCodes are the SNOMED CT and HL7 v2 specimen types of blood, plasma and serum.
var plasmaCodes = []string{"119297000", "122555007", "119361006", "119364003", "BLD", "BLDV", "WB", "PLAS", "SER"}

// isPlasma reports whether a Specimen, or the specimen, name or method of an Observation, is blood.
func (r *resource) isPlasma() bool {
	types := decodeList[concept](r.Type)
	return hasAnyCode(types, plasmaCodes...) || slices.ContainsFunc(slices.Concat(types, decodeList[concept](r.Method), []concept{r.Code, {Text: r.Specimen.Display}}), func(value concept) bool {
		names := joinNames(value)
		return plasmaPattern.MatchString(names) && !tissuePattern.MatchString(names)
	})
}

// isOtherTissue reports whether the type or body site of a Specimen, or the specimen or body site of an Observation, is only DCIS or benign tissue.
func (r *resource) isOtherTissue() bool {
	names := joinNames(slices.Concat(decodeList[concept](r.Type), decodeList[concept](r.BodySite), []concept{r.Collection.BodySite, {Text: r.Specimen.Display}})...)
	return namesOnlyOtherTissue(names)
}

// namesOnlyOtherTissue reports whether the names of a specimen or a panel state an in situ lesion or benign tissue, and no invasive tumor.
func namesOnlyOtherTissue(names string) bool {
	names = localDenialPattern.ReplaceAllString(names, "")
	return nonInvasivePattern.MatchString(names) && !invasivePattern.MatchString(nonInvasivePattern.ReplaceAllString(names, ""))
}

// isSequencing reports whether the name or method of an Observation is sequencing.
func (r *resource) isSequencing() bool {
	return sequencingPattern.MatchString(joinNames(append(decodeList[concept](r.Method), r.Code)...))
}

// removeOtherAssayResults removes each marker result that is not positive and would replace a result of another kind of specimen or test.
// It needs b.findings in order of date.
func (b *chartBuilder) removeOtherAssayResults() {
	type cancerGene struct {
		cancer *Cancer
		gene   string
	}
	getKey := func(item *finding) cancerGene { return cancerGene{item.Cancers[0], item.biomarker.Gene} }
	isMarker := func(item *finding) bool { return item.isMarkerResult && len(item.Cancers) > 0 }
	hasOtherResult := map[cancerGene]bool{} // a result that one of plasma must not replace
	for index := range b.findings {
		if item := &b.findings[index]; isMarker(item) && !item.hasNoFinding && (!item.isPlasma || item.biomarker.IsAlteration()) {
			hasOtherResult[getKey(item)] = true
		}
	}
	lastResults := map[cancerGene]finding{}
	b.findings = slices.DeleteFunc(b.findings, func(item finding) bool {
		if !isMarker(&item) {
			return false
		}
		key, isPositive := getKey(&item), !item.hasNoFinding && item.biomarker.IsAlteration()
		earlier := lastResults[key]
		switch {
		case item.isPlasma && !isPositive:
			// The profile grammar decides for which markers a normal plasma result describes the tumor.
			if _, err := b.normalizeBiomarker(key.gene, item.biomarker.Variant+" in plasma"); err != nil || item.hasNoFinding || hasOtherResult[key] {
				b.addResultNote(&item, "the plasma test is not positive, which leaves the tumor's status open", false)
				return true
			}
		case item.isSequencing && !isPositive && earlier.Key != "" && !earlier.isSequencing && !earlier.hasNoFinding && earlier.biomarker.Variant != resultNegative:
			isConflict := earlier.biomarker.IsAlteration() && !item.hasNoFinding && addDays(earlier.Date, workupDayCount) < item.Date
			b.addResultNote(&item, "sequencing does not replace the result of a stain or a hybridization, which is kept", isConflict)
			return true
		}
		lastResults[key] = item
		return false
	})
}
