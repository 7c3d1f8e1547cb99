package notation

import (
	"errors"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// Diagnosis is everything that the name of a cancer states.
type Diagnosis struct {
	CancerType string              // an OncoTree code
	Stage      string              // I to IV, or "" if the name has none
	Findings   []profile.Biomarker // as in "TNBC"
}

// ParseDiagnosis is NormalizeCancerType for text that can also state a stage and findings,
// as "TNBC", "HER2-positive breast cancer" and "stage IV NSCLC with EGFR L858R" do.
func ParseDiagnosis(v *vocabulary.Vocabulary, text string) (Diagnosis, error) {
	diagnosis, err := parseDiagnosis(v, text)
	if invalid, isInvalid := errors.AsType[*profile.FieldError](err); isInvalid {
		invalid.Suggestions = suggestDiagnoses(v, text, invalid.Suggestions)
	}
	return diagnosis, err
}

func parseDiagnosis(v *vocabulary.Vocabulary, text string) (Diagnosis, error) {
	name, stage := cutStage(text)
	parsed, err := parseCancerName(v, name)
	if err != nil {
		return Diagnosis{}, err
	}
	code, findings := parsed.code, parsed.findings
	if groups := biopsySitePattern.FindStringSubmatch(name); groups != nil && !tumorWordPattern.MatchString(groups[1]) && !nonMetastaticPattern.MatchString(groups[2]) {
		if own, err := parseCancerName(v, groups[2]); err != nil || v.GetTissue(own.code) != v.GetTissue(code) || own.code == "MEL" && code == "SKCM" {
			return Diagnosis{}, profile.NewFieldError("cancer_type", nil, "%s can name the site of a metastasis; name the primary cancer, as in \"metastatic lung adenocarcinoma\"", profile.QuoteTerm(text))
		}
	}
	if slices.Contains([]string{"PNS", "MYELOID", "LYMPH"}, v.GetTissue(code)) && slices.ContainsFunc(findings, func(b profile.Biomarker) bool { return b.Gene == profile.HormoneReceptor }) {
		return Diagnosis{}, profile.NewFieldError("cancer_type", nil, "HR in %s can mean high risk; omit it", profile.QuoteTerm(text))
	}
	if err := checkAbbreviation(v, text, parsed.name, code); err != nil {
		return Diagnosis{}, err
	}
	if stage != "" && stage != "IV" && statesDistantMetastasis(removeRegionalSpread(v, name, code, stage)) {
		return Diagnosis{}, newSpreadError(text, stage)
	}
	if stage != "" && inSituPattern.MatchString(v.GetCancerTypeName(code)) {
		return Diagnosis{}, profile.NewFieldError("cancer_type", nil, "%s gives stage %s for a tumor in situ; name the invasive cancer", profile.QuoteTerm(text), stage)
	}
	if err := FindTypeContradiction(v, code, findings); err != nil {
		return Diagnosis{}, err
	}
	return Diagnosis{code, stage, findings}, nil
}

func newSpreadError(text, stage string) error {
	return profile.NewFieldError("cancer_type", nil, "%s gives stage %s and metastases; give the current stage", profile.QuoteTerm(text), stage)
}

var (
	// biopsySitePattern matches a pathology report's line "SITE: metastatic HISTOLOGY".
	biopsySitePattern = lazyregexp.New(`(?i)^(.+?)(?:[,:;(]| [-–—] )\s*([^,:;(]*\bmetastatic [^,;()]*(?:oma|cancer|tumou?r|scc|ca)\b.*)`)
	// nonMetastaticPattern matches a histology that starts with the denial of metastases.
	nonMetastaticPattern = lazyregexp.New(`(?i)^non[- ]metastatic `)
	// tumorWordPattern matches the name of a tumor, unlike that of an organ.
	tumorWordPattern = lazyregexp.New(`(?i)oma\b|cancer|tumou?r|neoplasm|primary|\b(?:n?sclc|crc|hcc|rcc|pdac|tnbc)\b`)
)

var (
	metastasisPattern = lazyregexp.New(`(?i)\bmetasta|\bmets\b|carcinomatosis|\bdisseminated|\boligometasta`)
	// regionalSpreadPattern matches the mentions of metastases that stages I to III allow.
	regionalSpreadPattern = lazyregexp.New(`(?i)\bnon[- ]?metastatic|with (?:multiple )?(?:lymph nodes?|nodal) (?:metastas[ei]s|mets)|metastatic to (?:the )?lymph nodes?$`)
	// metastaticPrefixPattern matches "mCRC".
	metastaticPrefixPattern = lazyregexp.New(`\bm[A-Z]{3,}\b`)
)

var (
	peritonealSpreadPattern = lazyregexp.New(`(?i)with peritoneal (?:carcinomatosis|metastas[ei]s|mets)$`)
	metastaticWordPattern   = lazyregexp.New(`(?i)^metastatic `)
)

// removeRegionalSpread returns name without the metastases that define stage III of code: peritoneal ones in FIGO's
// staging of the ovary, and nodal or in-transit ones of a melanoma.
func removeRegionalSpread(v *vocabulary.Vocabulary, name, code, stage string) string {
	switch {
	case stage != "III":
	case isDescendant(v, code, []string{"OVARY"}):
		return peritonealSpreadPattern.ReplaceAllString(name, "")
	case isDescendant(v, code, []string{"MEL"}):
		return metastaticWordPattern.ReplaceAllString(name, "")
	}
	return name
}

func statesDistantMetastasis(name string) bool {
	return metastasisPattern.MatchString(regionalSpreadPattern.ReplaceAllString(name, "")) || metastaticPrefixPattern.MatchString(name)
}

var (
	// namedStagePattern matches a stage group in a name. The third group is the start of a range, as in "stage III/IV".
	namedStagePattern = lazyregexp.New(`(?i)(?:\b(?:(?:in|at|ajcc|figo|uicc|tnm|ann arbor|clinical|pathologic(?:al)?) )*(?:[cp]?stage[ :-]*|figo )` +
		`((?:IV|I{1,3}|[1-4])(?:[A-CE][1-3]?)?)|^((?:IV|I{1,3})[A-C][1-3]?))\b( ?(?:[-/,+]|or|to|and) ?(?:IV|I{1,3}|[1-4]|[A-C])[A-C]?\b)?`)
	// figoGradePattern matches what can be a stage or the grade of an endometrioid carcinoma.
	figoGradePattern = lazyregexp.New(`(?i)figo (?:I{1,3}|[1-3])$`)
	// tnmPattern matches the TNM categories that a stage group summarizes.
	tnmPattern = lazyregexp.New(`\b(?:in )?y?[cp]?T[0-4Xx][a-d]?,? ?[cp]?N[0-3Xx][a-c]?(?:,? ?[cp]?M([01Xx])[a-d]?)?\b`)
	// emptyParenthesisPattern matches what remains of "(stage IV)".
	emptyParenthesisPattern = lazyregexp.New(`\([ ,;]*\)`)
)

// cutStage returns text without its one stage group, and that stage. It returns any other text unchanged,
// so that a range, a second stage, "IVC" (inferior vena cava) and TNM categories without a group are errors and not omitted.
func cutStage(text string) (name, stage string) {
	if len(text) > maxDiagnosisLength {
		return text, ""
	}
	name = strings.TrimSpace(foldCharacters(text))
	matches := namedStagePattern.FindAllStringSubmatch(name, 2)
	if len(matches) != 1 || matches[0][3] != "" || strings.EqualFold(matches[0][2], "IVC") || figoGradePattern.MatchString(matches[0][0]) {
		return text, ""
	}
	stage, err := NormalizeStage(matches[0][1] + matches[0][2])
	if categories := tnmPattern.FindStringSubmatch(name); err != nil || categories != nil && categories[1] == "1" && stage != "IV" {
		return text, ""
	}
	for _, pattern := range [...]*lazyregexp.Regexp{namedStagePattern, tnmPattern, emptyParenthesisPattern} {
		name = pattern.ReplaceAllString(name, " ")
	}
	name = strings.Trim(strings.Join(strings.Fields(name), " "), " ,;")
	if name == "" {
		return text, ""
	}
	if start := namedStagePattern.FindStringIndex(text); start != nil && strings.HasSuffix(text[:start[0]], " - ") { // "NSCLC - stage IV"
		if endsWithSymbol(strings.TrimSuffix(text[:start[0]], " - ")) {
			return text, "" // the dash can be a sign
		}
		name = strings.TrimSuffix(name, " -")
	}
	return name, stage
}

// maxDiagnosisLength is the limit in bytes of a cancer's name with its stage and findings.
const maxDiagnosisLength = 2 * profile.MaxTermLength

var tripleNegativePattern = lazyregexp.New(`(?i)\btriple[- ]?(?:receptor[- ])?negative\b|\(m?TNBC\)|\b(m?TNBC)\b`)

// cancerName is a diagnosis without a stage, split into the name of code and the words of findings.
type cancerName struct {
	code, name   string
	findings     []profile.Biomarker
	findingWords []string
}

// parseCancerName reads a diagnosis without a stage.
func parseCancerName(v *vocabulary.Vocabulary, text string) (cancerName, error) {
	code, err := NormalizeCancerType(v, text)
	if err == nil || len(text) > maxDiagnosisLength || findCancerTypes(v, strings.TrimSpace(text)) != nil {
		return cancerName{code: code, name: text}, err
	}
	var findings []profile.Biomarker
	text = foldCharacters(text)
	if groups := tripleNegativePattern.FindStringSubmatch(text); groups != nil {
		organ := ""
		if groups[1] != "" {
			organ = "breast cancer"
		}
		text, findings = tripleNegativePattern.ReplaceAllString(text, organ), profile.SplitBiomarkers("ER:negative ERBB2:negative PR:negative")
	}
	parsed := splitDiagnosis(v, strings.Fields(text))
	if _, _, isContradicted := FindContradiction(parsed.findings, findings); parsed.code == "" || findings != nil && v.GetTissue(parsed.code) != "BREAST" || isContradicted {
		return cancerName{}, err
	}
	parsed.findings = append(parsed.findings, findings...)
	return parsed, nil
}

// splitDiagnosis finds the longest cancer type at either end of words whose other words are all findings.
func splitDiagnosis(v *vocabulary.Vocabulary, words []string) cancerName {
	for count := len(words); count > 0; count-- {
		rest := len(words) - count
		for order, parts := range [...][2][]string{{words[rest:], words[:rest]}, {words[:count], words[count:]}} {
			name := strings.Join(parts[0], " ")
			codes := findCancerTypes(v, name)
			// A name ignores these words, but they can join it to the findings: "HER2 and node negative breast cancer".
			if len(codes) != 1 || rest > 0 && (order == 0 && nameJoinerPattern.MatchString(name) || order == 1 && strings.HasSuffix(name, " or")) {
				continue
			}
			if findings, isRead := parseNamedFindings(v, parts[1], order == 0); isRead && (rest == 0 || len(findings) > 0) {
				return cancerName{codes[0], name, findings, parts[1]}
			}
		}
	}
	return cancerName{}
}

var nameJoinerPattern = lazyregexp.New(`(?i)^(?:and|or|[-/]|unspecified|nos)(?: |$)`)

// parseNamedFindings reads the words before or after a cancer's name. A modifier of the name, such as "metastatic", ends a finding.
func parseNamedFindings(v *vocabulary.Vocabulary, words []string, isBeforeName bool) (findings []profile.Biomarker, isRead bool) {
	for len(words) > 0 {
		end := slices.IndexFunc(words, isGeneralModifier)
		if end < 0 {
			end = len(words)
		}
		text := strings.Join(words[:end], " ")
		if (end < len(words) || isBeforeName) && strings.HasSuffix(text, " -") || end < len(words) && end > 0 && nameJoinerPattern.MatchString(words[end]) {
			return nil, false // the dash can be a sign or punctuation
		}
		words = words[min(end+1, len(words)):]
		if strings.Trim(text, " ,;-()") == "" || text == "with" || text == "and" {
			continue
		}
		parser := parseText(v, text, func(string) bool { return false })
		parsed := parser.collectResults()
		// A symbol alone can be an abbreviation, as "met" is for metastatic, or a drug's target.
		if len(parsed.Errors)+len(parsed.NonAlterations) > 0 || slices.ContainsFunc(parser.statements, (*statement).hasBareGene) ||
			slices.ContainsFunc(parsed.Findings, func(b profile.Biomarker) bool { return !v.IsListedGene(b.Gene) }) {
			return nil, false
		}
		findings = append(findings, parsed.Findings...)
	}
	_, _, isContradicted := FindContradiction(findings, findings)
	return findings, !isContradicted
}

func (s *statement) hasBareGene() bool {
	return slices.ContainsFunc(s.clauses, func(c clause) bool { return isBare(c.listTokens()) })
}
