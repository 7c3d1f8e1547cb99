package mcode

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// This file reads the conditions of a patient that exclude a drug. Only CDS Hooks needs them: they select no patients, so imports do not.

const (
	// CastrationResistanceTerm is the qualifier for the ICD-10-CM code Z19.2. It describes only a prostate cancer.
	CastrationResistanceTerm = "castration resistant"
	reducedLVEFTerm          = "reduced lvef"
	normalLVEFTerm           = "normal lvef"
	// minNormalLVEF is in percent.
	minNormalLVEF = 50
)

// patientTest is a test whose result can exclude a drug.
type patientTest struct {
	name string
	// codes holds its LOINC and SNOMED CT codes.
	codes []string
	// namePattern matches a part of its names, which are in upper case and one per line.
	namePattern interface{ MatchString(string) bool }
	// isInherited is true if a later result cannot outdate an abnormal one.
	isInherited bool
}

var patientTests = []patientTest{
	{"DPYD", []string{"79719-1"}, lazyregexp.New(`DPYD|DIHYDROPYRIMIDINE DEHYDROGENASE|\bDPD (PHENOTYP|GENOTYP|ACTIVITY|ENZYME|DEFICIEN|STATUS|TEST|SCREEN|RESULT|MUTATION|VARIANT)`), true},
	{"UGT1A1", nil, lazyregexp.New(`UGT1A1`), true},
	{"LVEF", strings.Fields("10230-1 18043-0 18044-8 18045-5 18046-3 18047-1 18048-9 18049-7 77889-4 77890-2 77891-0 77892-8 " +
		"79990-8 79991-6 79992-4 79993-2 8806-2 8807-0 8808-8 8809-6 8810-4 8811-2 8812-0 250908004"),
		lazyregexp.New(`(?m)LV[ -]?EF|EJECTION FRACTION|^` + ejectionMethodPattern + `\bEF\b` + ejectionMethodPattern + `$`), false},
}

// ejectionMethodPattern matches the words that can accompany EF in the name of the left ventricle's ejection fraction.
const ejectionMethodPattern = `(?:[ (),%'-]|LEFT|VENTRIC(?:LE|ULAR)|ECHO|MUGA|MRI|ESTIMATED|CALCULATED|VISUAL|BIPLANE|BP|MOD|SIMPSON'?S?|TEICH(?:HOLZ)?|METHOD|BY|[23]D|A[24]C)*`

var (
	// ejectionMentionPattern matches any other text that can state an LVEF.
	ejectionMentionPattern = lazyregexp.New(`\b(?:LV)?EF\b|EJECTION FRACTION`)
	// riskSuffixPattern matches the mark of a hierarchical condition category, which record systems append to a diagnosis.
	riskSuffixPattern = lazyregexp.New(`(?: *\((?:(?:CMS|HHS)[/ -])?HCC\))+$`)
	// variantNamePattern matches a star allele, a coding or protein change, a haplotype or a dbSNP id.
	variantNamePattern = lazyregexp.New(`(?i)\*\d|\b[cp]\.|\b(?:rs|IVS|HapB)\d|[ACGT]>[ACGT]|\b(?:[A-Z]|[A-Z]{3})\d{2,}(?:[A-Z]|[A-Z]{3})\b`)
	// wholeGenePattern matches a whole name of a result that describes DPYD or UGT1A1, and neither one variant nor another gene.
	wholeGenePattern = lazyregexp.New(`(?i)^(?:(?:dpy?d|dihydropyrimidine dehydrogenase|ugt1a1|gene(?:tic)?|(?:geno|pheno|diplo)typ(?:e|ing)|metaboli[sz]er|metabolic|enzyme|activity|` +
		`status|predicted|overall|interpretation|result|display name|test|panel)\b[ /():,-]*)+$`)
	// otherComponentPattern matches the name of a panel's component that is about another pharmacogene, or is no result.
	otherComponentPattern = lazyregexp.New(`(?im)\b(?:CYP ?\d|SLCO1B1|TPMT|NUDT15|G6PD|VKORC1|TYMS|MTHFR)|^(?:test )?(?:method|specimen|sample)(?:ology| type| source)?$`)
)

// excludingDiagnoses holds the diagnoses that imply a qualifier. name matches the phrase that states one, and code an ICD-10 code without its dot.
var excludingDiagnoses = []struct {
	term       string
	name, code interface{ FindStringIndex(string) []int }
}{
	{"organ transplant", lazyregexp.New(`(?:history of )?(?:kidney|renal|liver|heart|lungs?|pancreas|organ) transplant(?:ation)?(?: status| recipient)?|transplanted (?:kidney|liver|heart|lung)`),
		lazyregexp.New(`^Z94(?:[0-4]|8[23])`)},
	{"interstitial lung disease", lazyregexp.New(`(?:idiopathic )?(?:(?:pulmonary|lung) fibrosis|fibrosis of lung|interstitial (?:lung|pulmonary) disease|interstitial pneumoni(?:a|tis))`),
		lazyregexp.New(`^J84[189]`)},
	{reducedLVEFTerm, lazyregexp.New(`heart failure with reduced ejection fraction|hfref|(?:chronic )?systolic (?:congestive )?heart failure`), lazyregexp.New(`^I50[24]`)},
	{"autoimmune disease", lazyregexp.New(`rheumatoid arthritis|systemic lupus(?: erythematosus)?|crohn'?s? disease|ulcerative colitis|multiple sclerosis|myasthenia gravis|` +
		`systemic sclerosis|autoimmune (?:disease|hepatitis)|(?:dermato|poly)myositis`), lazyregexp.New(`^(?:M0[56]|M3[2-4]|K5[01]|K754|G35|G700)`)},
}

// ReadPatientConditions returns the qualifiers, such as "dpd deficiency", that the active Conditions and the results of patientTests state.
// unread describes each record that can state one and is not understood. Each of bundles must have passed Collector.AddDocument.
func ReadPatientConditions(bundles ...json.RawMessage) (terms, unread []string) {
	var observations []*resource
	for _, entry := range listBundleEntries(bundles...) {
		switch item := &entry.Resource; {
		case item.isVoid():
		case item.ResourceType == "Observation" && (!item.isVariant() || !isAbsentVariant(item)):
			observations = append(observations, item)
		case item.ResourceType == "Condition" && !item.ClinicalStatus.hasCode("inactive", "resolved"):
			found, doubts := readExcludingDiagnosis(item.Code)
			terms, unread = append(terms, found...), append(unread, doubts...)
		}
	}
	for _, test := range patientTests {
		found, doubts := test.selectTerms(test.listResults(observations))
		terms, unread = append(terms, found...), append(unread, doubts...)
	}
	slices.Sort(terms)
	slices.Sort(unread)
	return slices.Compact(terms), slices.Compact(unread)
}

// readExcludingDiagnosis accepts a code or a whole name. Further words can deny the diagnosis, so such a name is unread.
func readExcludingDiagnosis(diagnosis concept) (terms, unread []string) {
	names := diagnosis.toTerm().Names
	mentions := map[string]string{} // a term to a name that mentions it
	for index, name := range names {
		names[index] = riskSuffixPattern.ReplaceAllString(name, "")
		if term := notation.FindConditionTerm(names[index]); term != "" {
			terms = append(terms, term)
		}
		for _, term := range notation.ListMentionedExclusions(name) {
			mentions[term] = name
		}
		for term, test := range map[string]patientTest{"dpd deficiency": patientTests[0], "ugt1a1 deficiency": patientTests[1]} {
			if test.isNamedBy(concept{Text: name}) {
				mentions[term] = name
			}
		}
	}
	if slices.Contains(listICDCodes(diagnosis), "Z192") {
		terms = append(terms, CastrationResistanceTerm)
	}
	for _, candidate := range excludingDiagnoses {
		isStated := slices.ContainsFunc(listICDCodes(diagnosis), func(code string) bool { return candidate.code.FindStringIndex(code) != nil })
		for _, name := range names {
			folded := strings.TrimSuffix(strings.ToLower(name), ", unspecified")
			if span := candidate.name.FindStringIndex(folded); span != nil {
				mentions[candidate.term], isStated = name, isStated || span[1]-span[0] == len(folded)
			}
		}
		if isStated {
			terms = append(terms, candidate.term)
		}
	}
	for term, name := range mentions {
		if !slices.Contains(terms, term) {
			unread = append(unread, fmt.Sprintf("the diagnosis %.80q (it can mean %s)", name, term))
		}
	}
	return terms, unread
}

// patientResult is one value of a patientTest. term is "" for a normal genotype, or unless isRead.
type patientResult struct {
	day, text, term string
	isRead          bool
	// isMention is true if the value can belong to another test. It is then not read.
	isMention bool
}

// otherChamberPattern matches the ejection fractions other than the left ventricle's, unless leftVentriclePattern matches too.
var (
	otherChamberPattern  = lazyregexp.New(`\b(?:RIGHT|RV|[LR]A|ATRI(?:AL|UM)|GALL ?BLADDER|GB)\b`)
	leftVentriclePattern = lazyregexp.New(`\bLV(?:EF)?\b|LEFT VENTRIC`)
)

// matchesName reports whether pattern matches a name of concepts that is not that of another ejection fraction.
func (t patientTest) matchesName(pattern interface{ MatchString(string) bool }, concepts ...concept) bool {
	name := strings.ReplaceAll(strings.ToUpper(joinNames(concepts...)), "_", " ")
	return pattern.MatchString(name) && (t.isInherited || !otherChamberPattern.MatchString(name) || leftVentriclePattern.MatchString(name))
}

func (t patientTest) isNamedBy(concepts ...concept) bool {
	isNamed := hasAnyCode(concepts, t.codes...) || t.matchesName(t.namePattern, concepts...)
	return isNamed && (t.isInherited || !comparisonPattern.MatchString(joinNames(concepts...)))
}

// comparisonPattern matches the name of a value with which a measurement is compared. Such a value only mentions the test.
var comparisonPattern = lazyregexp.New(`(?i)\b(?:limit|lln|reference|normal range|threshold|baseline|previous|prior|change|delta|difference|target)\b`)

// baselinePattern matches the words of a comparison that also name a measurement, as in "Baseline LVEF". A reduced one counts, and a normal one outdates nothing.
var baselinePattern = lazyregexp.New(`(?i)\bbaseline\b|\bprior to\b|\((?:reference|normal range)[^)]*\d[^)]*\)`)

// absentCodes holds the LOINC and SNOMED CT codes of absent, not detected and negative.
var absentCodes = []string{"LA9634-2", "LA11883-8", "LA6577-6", "260415000", "260385009"}

var absentVariantPattern = lazyregexp.New(`(?i)^(?:absent|negative|not (?:detected|present))$`)

func isAbsentVariant(item *resource) bool {
	return item.ValueCodeableConcept.hasCode(absentCodes...) || slices.ContainsFunc(item.listValueTexts(), absentVariantPattern.MatchString)
}

// listResults returns the results of each Observation whose code, gene, component or value names t, whatever the type of its value.
func (t patientTest) listResults(observations []*resource) (results []patientResult) {
	readResults := t.readMeasurements
	if t.isInherited {
		readResults = t.readGenotype
	}
	for _, item := range observations {
		values := slices.DeleteFunc(append([]codedValue{item.codedValue}, item.Component...), func(value codedValue) bool {
			isCodedResult := len(value.ValueCodeableConcept.toTerm().Codes) > 0 && (t.isNamedBy(value.Code) || t.isInherited && variantNamePattern.MatchString(joinNames(value.Code)))
			return len(value.listValueTexts()) == 0 && !isCodedResult || value.Code.hasCode(geneCode)
		})
		isNamed := t.isNamedBy(append(item.listComponents(geneCode), item.Code)...)
		found := readResults(values, isNamed)
		if isNamed && len(found) == 0 {
			found = []patientResult{{}}
		}
		for _, result := range found {
			result.day = item.getEffectiveDay()
			results = append(results, result)
		}
	}
	return results
}

// parseTexts reads the spellings of one value.
func (t patientTest) parseTexts(texts []string) patientResult {
	result := patientResult{text: strings.Join(texts, ", ")}
	for _, text := range texts {
		term, isRead := t.parseValue(text)
		result.term, result.isRead = cmp.Or(result.term, term), result.isRead || isRead
	}
	return result
}

// readMeasurements returns a result for each of values that t names. A value that only mentions an ejection fraction is unread, unless it is normal.
func (t patientTest) readMeasurements(values []codedValue, _ bool) (results []patientResult) {
	for _, value := range values {
		if t.isNamedBy(value.Code) {
			results = append(results, t.parseTexts(value.listValueTexts()))
		} else if t.matchesName(ejectionMentionPattern, value.Code, value.getValue()) {
			result := t.parseTexts(value.listValueTexts())
			if len(values) == 1 && result.term == reducedLVEFTerm && t.isNamedBy(concept{Text: baselinePattern.ReplaceAllString(joinNames(value.Code), " ")}) {
				results = append(results, result)
			} else if result.term != normalLVEFTerm {
				results = append(results, patientResult{text: joinNames(value.Code) + ": " + result.text, isMention: true})
			}
		}
	}
	return results
}

// readGenotype returns at most one result, because the values of an Observation describe one genotype. isNamed is true if the Observation names t.
// The result is read if a value is abnormal, if one states that the whole gene is normal, or if each one is normal.
// Only a phenotype outweighs an unread variant, because *1/*1 does not cover those without a star name.
func (t patientTest) readGenotype(values []codedValue, isNamed bool) []patientResult {
	var unreadTexts []string
	valueCount, isGeneNormal, isPhenotypeNormal, hasUnreadVariant := 0, false, false, false
	for _, value := range values {
		namesValue := func(test patientTest) bool { return test.isNamedBy(value.Code, value.getValue()) }
		if !namesValue(t) && (!isNamed || slices.ContainsFunc(patientTests, namesValue) || otherComponentPattern.MatchString(joinNames(value.Code))) {
			continue
		}
		valueCount++
		isOneVariant := variantNamePattern.MatchString(joinNames(value.Code))
		switch result := t.parseTexts(value.listValueTexts()); {
		case result.term != "":
			return []patientResult{result}
		case result.isRead:
			isWholeGene := value.Code.hasCode(t.codes...) || !isOneVariant && slices.ContainsFunc(value.Code.toTerm().Names, wholeGenePattern.MatchString)
			isGeneNormal = isGeneNormal || isWholeGene && normalPhenotypePattern.MatchString(result.text)
			isPhenotypeNormal = isPhenotypeNormal || isWholeGene && strings.Contains(strings.ToLower(result.text), "metaboli")
		case !isOneVariant || !isAbsentVariant(&resource{codedValue: value}):
			unreadTexts, hasUnreadVariant = append(unreadTexts, result.text), hasUnreadVariant || isOneVariant
		}
	}
	if valueCount == 0 {
		return nil
	}
	return []patientResult{{text: strings.Join(unreadTexts, ", "), isRead: isPhenotypeNormal || isGeneNormal && !hasUnreadVariant || len(unreadTexts) == 0}}
}

// selectTerms returns the terms of the latest readable results, or of all if t is inherited, and describes the unread results that can outdate them.
func (t patientTest) selectTerms(results []patientResult) (terms, unread []string) {
	var latestDay string
	tomorrow := time.Now().AddDate(0, 0, 1).Format(time.DateOnly) // A later day is a typing error, which outdates nothing.
	for _, result := range results {
		if result.isRead && !t.isInherited && result.day <= tomorrow {
			latestDay = max(latestDay, result.day)
		}
	}
	for _, result := range results {
		switch {
		case result.day != "" && (result.day < latestDay || result.isMention && result.day == latestDay):
		case !result.isRead:
			unread = append(unread, fmt.Sprintf("the %s result %.80q", t.name, result.text))
		case result.term != "":
			terms = append(terms, result.term)
		}
	}
	if len(unread) > 0 || slices.Contains(terms, reducedLVEFTerm) {
		terms = slices.DeleteFunc(terms, func(term string) bool { return term == normalLVEFTerm })
	}
	return terms, unread
}

var (
	normalGenotypePattern = lazyregexp.New(`(?i)^(?:(?:dpyd|ugt1a1):? ?)?(?:(?:\*1/\*1|(?:normal|extensive) metaboli[sz]er|wild[ -]?type)[ ,()]*)+$`)
	// normalPhenotypePattern finds the results of normalGenotypePattern that describe the whole gene.
	normalPhenotypePattern = lazyregexp.New(`(?i)\*1/\*1|metaboli[sz]er`)
	// percentagePattern has the groups comparator, lower bound and upper bound.
	percentagePattern = lazyregexp.New(`(?i)^(?:lvef:? *)?([<>]=?)? *(\d+(?:\.\d+)?) *%?(?: *(?:-|–|to) *(\d+(?:\.\d+)?) *%?)?$`)
)

// parseValue reads text with and without the name of t, because a value can repeat it.
func (t patientTest) parseValue(text string) (term string, isRead bool) {
	if groups := percentagePattern.FindStringSubmatch(text); groups != nil && !t.isInherited {
		term = classifyLVEF(groups[1], groups[2], cmp.Or(groups[3], groups[2]))
	} else {
		term = cmp.Or(notation.FindConditionTerm(t.name+" "+text), notation.FindConditionTerm(text+" "+t.name), notation.FindConditionTerm(text))
	}
	return term, term != "" || t.isInherited && normalGenotypePattern.MatchString(text)
}

// classifyLVEF returns "" for an interval that includes both reduced and normal values, or an impossible one. A value below 1 is a fraction.
func classifyLVEF(comparator, lowerText, upperText string) string {
	lower, _ := strconv.ParseFloat(lowerText, 64) // percentagePattern has checked the syntax.
	upper, _ := strconv.ParseFloat(upperText, 64)
	if upper < 1 {
		lower, upper = 100*lower, 100*upper
	}
	switch {
	case lower <= 0 || lower > upper || upper > 100:
	case !strings.HasPrefix(comparator, ">") && (upper < minNormalLVEF || comparator == "<" && upper == minNormalLVEF):
		return reducedLVEFTerm
	case !strings.HasPrefix(comparator, "<") && lower >= minNormalLVEF:
		return normalLVEFTerm
	}
	return ""
}

func (r *resource) getEffectiveDay() string {
	read := r.readDates()
	day, _, _ := strings.Cut(cmp.Or(read.start, read.recorded), "T")
	return day
}

// boundedQuantity is a FHIR Quantity with its comparator.
type boundedQuantity struct {
	quantity
	Comparator string `json:"comparator"`
}

// String returns "" without a value. It omits the units of a pure number.
func (q boundedQuantity) String() string {
	if q.Value == nil {
		return ""
	}
	unit := cmp.Or(q.Code, q.Unit)
	if unit == "1" || strings.EqualFold(unit, "percent") {
		unit = ""
	}
	return q.Comparator + strconv.FormatFloat(*q.Value, 'f', -1, 64) + unit
}

// listValueTexts returns the names of the value, or its number or range with the unit.
func (r *codedValue) listValueTexts() []string {
	texts := appendName(r.getValue().toTerm().Names, string(r.ValueInteger))
	for _, amount := range decodeList[boundedQuantity](r.ValueQuantity) {
		texts = appendName(texts, amount.String())
	}
	for _, bounds := range decodeList[struct{ Low, High boundedQuantity }](r.ValueRange) {
		switch low, high := bounds.Low.String(), bounds.High.String(); {
		case low == "":
			texts = append(texts, "<="+high)
		case high == "":
			texts = append(texts, ">="+low)
		default:
			texts = append(texts, low+"-"+high)
		}
	}
	return texts
}
