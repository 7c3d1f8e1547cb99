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
	nonInvasivePattern = regexp.MustCompile(`(?i)\b(?:[DL]CIS|(?:adeno)?carcinoma in[- ]situ|(?:no|without|negative for|non)[- ]?invasi(?:ve|on)(?: (?:\w+ )?(?:carcinoma|cancer))?|in[- ]situ (?:component|(?:ductal |lobular )?carcinoma|lesion)|(?:benign|non-?neoplastic) (?:\w+ )?(?:tissue|ducts?|glands?|epithelium))\b|` +
		`\b(?:adeno)?carcinoma(?:, | \()in[- ]situ\)? *(?:$|[\n,;.])`)
	invasivePattern   = regexp.MustCompile(`(?i)invasi|infiltrating|\bI[DL]C\b|SCLC\b|(?:carcin|melan|sarc)oma|(?:cancer|\bbreast Ca|\bIMC) (?:and|with)\b|metasta|\btumou?r (?:and|with)\b|blood|plasma|liquid|c[tf]DNA`)
	sequencingPattern = regexp.MustCompile(`(?i)\bNGS\b|sequencing`)
	// localDenialPattern matches a denied invasion of one structure, such as the pleura or the margins, which an invasive tumor can have as well as an in situ lesion.
	localDenialPattern = regexp.MustCompile(`(?i)\b(?:no|without|negative for) (?:invasion (?:of|into|through|beyond)|evidence of invasion|(?:evidence of )?(?:[\w-]+ or )?(?:[\w-]+ |micro-?)invasion)\b|` +
		`\b(?:margins|pleura|capsule|serosa|vessels|chest wall)(?::| is| are)? (?:no|without|negative for) invasi(?:on|ve (?:carcinoma|cancer))\b`)
	// tumorDenialPattern matches a denied tumor. partDenialPattern matches one whose subject is a further structure, as in "Mastectomy, nodes negative for carcinoma".
	tumorDenialPattern = regexp.MustCompile(`(?i)` + tumorDenial)
	partDenialPattern  = regexp.MustCompile(`(?i)(?:[,;.(:]| - |\b(?:with|and)\b) *(?:[\w/-]+:? +)+` + tumorDenial)
	// structureDenialPattern matches the start of a denial in a structure that a report on an invasive tumor assesses.
	structureDenialPattern = regexp.MustCompile(`(?i)\b(?:margins?|nodes|pleura|capsule|serosa|vessels)(?::| is| are)? (?:no|without|negative for|free of)\b`)
	// otherDenialPattern matches a denied in situ lesion or metastasis, which says nothing of the primary tumor.
	otherDenialPattern = regexp.MustCompile(`(?i)` + leadingDenial + `(?:` + inSituLesion + `|metastas[ie]s)\b|\b` + inSituLesion + trailingDenial)
	// stromalDenialPattern matches a denial of the invasion that distinguishes a cancer from an in situ lesion.
	stromalDenialPattern = regexp.MustCompile(`(?i)` + leadingDenial + `(?:(?:stromal |micro-?)invasion|invasion \w+ (?:the )?(?:stroma|basement membrane|dermis)|invasion` + phraseEnd + `)|(?:^|[\n,;]) *invasion` + trailingDenial)
	// cancerNounPattern and tumorNounPattern match a lesion that can be invasive or in situ.
	cancerNounPattern = regexp.MustCompile(`(?i)\b(?:cancer|Ca|IMC|NST)\b`)
	tumorNounPattern  = regexp.MustCompile(cancerNounPattern.String() + `|\btumou?r\b`)
	// tumorBedPattern matches the former site of a tumor, which need not contain any.
	tumorBedPattern = regexp.MustCompile(`(?i)\btumou?r (?:bed|cavity)\b`)
	// benignLesionPattern matches a benign diagnosis, which can describe the whole specimen or a lesion beside the tumor.
	benignLesionPattern = regexp.MustCompile(`(?i)\b(?:(?:fibroadenoma|adenoma|hamartoma|lipoma|leiomyoma|intraductal papilloma)s?|fibrocystic|adenosis|radial scar|fat necrosis|(?:ductal|lobular) hyperplasia|na?evus)\b`)
)

// Parts of the patterns for the denials in a specimen's description.
const (
	leadingDenial  = `\b(?:no|without|negative for|free of) (?:(?:evidence of|residual|definite|associated|viable) )*`
	trailingDenial = `(?::| is)? (?:absent|not (?:identified|seen|present))\b`
	phraseEnd      = `(?: (?:is )?(?:identified|seen|present|found))? *(?:$|[\n,;.()])`
	inSituLesion   = `(?:[DL]CIS(?:(?: or |/)[DL]CIS)?|(?:ductal |lobular )?carcinoma in[- ]situ|in[- ]situ (?:component|carcinoma|lesion))`
	tumorDenial    = `(?:` + leadingDenial + `(?:(?:` + inSituLesion + `|in[- ]situ|atypia|dysplasia) or )?(?:(?:invasive|metastatic) (?:\w+ )?)?(?:(?:adeno)?carcinoma|melanoma|cancer|malignancy|tumou?r)(?: or ` + inSituLesion + `)?` + phraseEnd +
		`|\binvasive (?:carcinoma|cancer)` + trailingDenial + `)`
)

// tissueClass says whether a specimen is of the invasive tumor. Of two descriptions, the greater class holds.
type tissueClass byte

const (
	tissueTumor tissueClass = iota
	tissueUncertain
	tissueOther // an in situ lesion or tissue without tumor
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

// classifyTissue classifies the type and body site of a Specimen, or the specimen and body site of an Observation.
func (r *resource) classifyTissue() tissueClass {
	names := joinNames(slices.Concat(decodeList[concept](r.Type), decodeList[concept](r.BodySite), []concept{r.Collection.BodySite, {Text: r.Specimen.Display}})...)
	return classifyTissueNames(names)
}

// classifyTissueNames classifies the names of a specimen or a panel. Names without a diagnosis are those of the tumor.
func classifyTissueNames(names string) tissueClass {
	affirmed := names
	for _, pattern := range []*regexp.Regexp{tumorDenialPattern, stromalDenialPattern, localDenialPattern, otherDenialPattern} {
		affirmed = pattern.ReplaceAllString(affirmed, ";")
	}
	remainder := nonInvasivePattern.ReplaceAllString(affirmed, "")
	namesBenignLesion := benignLesionPattern.MatchString(remainder) && !cancerNounPattern.MatchString(remainder)
	if remainder == names && !namesBenignLesion || invasivePattern.MatchString(remainder) {
		return tissueTumor
	}
	firstDenial := tumorDenialPattern.FindStringIndex(names)
	namesOtherTissue := remainder != affirmed || firstDenial != nil && !partDenialPattern.MatchString(names[:firstDenial[1]])
	isDenied := func(text string) bool {
		return tumorDenialPattern.MatchString(text) || stromalDenialPattern.MatchString(text)
	}
	switch {
	case namesOtherTissue && cancerNounPattern.MatchString(remainder):
		return tissueUncertain
	case namesOtherTissue:
		return tissueOther
	case namesBenignLesion, isDenied(structureDenialPattern.ReplaceAllString(names, ";")),
		!tumorNounPattern.MatchString(tumorBedPattern.ReplaceAllString(remainder, "")) && (isDenied(names) || otherDenialPattern.MatchString(names)):
		return tissueUncertain
	}
	return tissueTumor
}

// isSequencing reports whether the name or method of an Observation is sequencing.
func (r *resource) isSequencing() bool {
	return sequencingPattern.MatchString(joinNames(append(decodeList[concept](r.Method), r.Code)...))
}

// removeOtherAssayResults removes each marker result that is not positive and would replace a result of another kind of specimen or test.
// It needs b.findings in order of date.
func (b *chartBuilder) removeOtherAssayResults() {
	isMarker := func(item *finding) bool { return item.isMarkerResult && len(item.Cancers) > 0 }
	hasOtherResult := map[cancerGene]bool{} // a result that one of plasma must not replace
	for index := range b.findings {
		if item := &b.findings[index]; isMarker(item) && !item.hasNoFinding && (!item.isPlasma || item.biomarker.IsAlteration()) {
			hasOtherResult[item.getMarkerKey()] = true
		}
	}
	lastResults := map[cancerGene]finding{}
	b.findings = slices.DeleteFunc(b.findings, func(item finding) bool {
		if !isMarker(&item) {
			return false
		}
		key, isPositive := item.getMarkerKey(), !item.hasNoFinding && item.biomarker.IsAlteration()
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
