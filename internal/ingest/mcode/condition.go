package mcode

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/method/notation"
)

// conditionState holds the coded facts of a primary cancer Condition.
type conditionState struct {
	// siteCode is the ICD-10 category, such as C34, or "".
	siteCode string
	// siteWithoutMorphology is the ICD code of a Condition that has no morphology, which another record can add.
	siteWithoutMorphology string
	// side is "left", "right" or "".
	side string
	// subsite is the part of the colon that the code or bodySite states, or "".
	subsite string
	// isVisit is true for the diagnosis of an encounter, which says nothing of the time since.
	isVisit, isInactive bool
	// mayBeVisit marks a Condition without a category, which is a visit if the chart has entries of a problem list (isProblem).
	isProblem, mayBeVisit bool
	spreadState
	// isDenied is set if a name can deny the cancer that a code or a profile states.
	isDenied bool
	// hasRelapseStatus is set if clinicalStatus states a relapse, which can be years after the onset.
	hasRelapseStatus bool
}

var (
	// ICD-10 codes, without the dot.
	secondaryCodePattern    = lazyregexp.New(`^(C7[789B]|C800|J910|R180)`)
	neoplasmCodePattern     = lazyregexp.New(`^(C\d|D[0-3]|D4[0-9]|Z51[01])`)
	nonMalignantCodePattern = lazyregexp.New(`^(Z|D[0-2]|D3[0-6])`) // a history, a screening, or a tumor that is in situ or benign
	otherDiseaseCodePattern = lazyregexp.New(`^(?:[ABE-Q]|D[5-8])\d\d`)
	lateralSiteCodePattern  = lazyregexp.New(`^C(?:34[0-9]|50[0-9][12]|56|64)([12])$`)
	organCodePattern        = lazyregexp.New(`^(?:C78[0-37]|C79[2-57]|C7B0[23]|J910)`)
)

// unspecifiedSiteCode is the ICD-10 category of a malignant neoplasm without a site.
const unspecifiedSiteCode = "C80"

// listICDCodes returns the ICD-10 and ICD-O codes of a concept, without their dots.
func listICDCodes(diagnosis concept) []string {
	var codes []string
	for _, item := range diagnosis.Coding {
		system := strings.ToLower(item.System)
		if strings.Contains(system, "icd") || strings.HasSuffix(system, "113883.6.90") || strings.HasSuffix(system, "113883.6.3") || system == "" && strings.Index(item.Code, ".") == 3 {
			codes = append(codes, strings.ToUpper(strings.ReplaceAll(item.Code, ".", "")))
		}
	}
	return codes
}

// findSiteCode returns the ICD-10 category of a primary malignant neoplasm, or "".
func findSiteCode(diagnosis concept) string {
	for _, code := range listICDCodes(diagnosis) {
		if len(code) >= 3 && code[0] == 'C' && code[1] <= '9' && !secondaryCodePattern.MatchString(code) {
			return code[:3]
		}
	}
	if diagnosis.hasCode("363346000") { // SNOMED CT: malignant neoplastic disease
		return unspecifiedSiteCode
	}
	return ""
}

// maxPairBytes bounds the codes that a Condition gets from pairing each of its codings with each histology coding.
const maxPairBytes = 64 << 10

func (r *resource) getHistology() concept {
	for index := range r.Extension {
		if r.Extension[index].isMorphology() {
			return r.Extension[index].getValue()
		}
	}
	return concept{}
}

// isMorphology reports whether e is mCODE's histology, or has a morphology of ICD-O-3 as its value.
func (e *extension) isMorphology() bool {
	return strings.HasSuffix(e.URL, "/mcode-histology-morphology-behavior") ||
		slices.ContainsFunc(e.getValue().Coding, func(item coding) bool {
			system := strings.ToLower(item.System)
			isICDO := strings.Contains(system, "icd-o") || strings.Contains(system, "icdo") ||
				strings.HasSuffix(system, "113883.6.43.1")
			return isICDO && item.Code != "" && !strings.HasPrefix(item.Code, "C") // Its other codes are sites.
		})
}

func (r *resource) checkPairSize() error {
	countBytes := func(codings []coding) (byteCount int) {
		for _, item := range codings {
			byteCount += len(item.Code) + 1
		}
		return byteCount
	}
	sites, morphologies := r.Code.Coding, r.getHistology().Coding
	if len(sites)*countBytes(morphologies)+len(morphologies)*countBytes(sites) > maxPairBytes {
		return fmt.Errorf("the pairs of %d codings and %d histology codings exceed the limit of %d KiB", len(sites), len(morphologies), maxPairBytes>>10)
	}
	return nil
}

func (r *resource) getDiagnosis() mapping.Term {
	diagnosis := r.Code.toTerm()
	var pairCodes []string
	for _, morphology := range slices.Backward(r.getHistology().toTerm().Codes) {
		for _, code := range diagnosis.Codes {
			pairCodes = append(pairCodes, code+"+"+morphology)
		}
	}
	diagnosis.Codes = append(pairCodes, diagnosis.Codes...)
	return diagnosis
}

// classifyByCode returns what the profile, the ICD-10 codes or [diagnoses] establish, which outweighs the names.
func (c *Collector) classifyByCode(item *resource, diagnosis mapping.Term) (kind contentKind, isDecided bool) {
	cancerType, isMapped := mapping.Lookup(c.mapping.Diagnoses, diagnosis)
	codes := listICDCodes(item.Code)
	switch {
	case item.hasProfile("mcode-secondary-cancer-condition"):
		return kindSpread, true
	case findSiteCode(item.Code) != "":
		return kindCancer, true
	case slices.ContainsFunc(codes, secondaryCodePattern.MatchString):
		return kindSpread, true
	case item.hasProfile("mcode-primary-cancer-condition"), isMapped && cancerType != mapping.Ignore:
		return kindCancer, true
	case isMapped, slices.ContainsFunc(codes, nonMalignantCodePattern.MatchString):
		return kindNone, true
	// Only a full name counts: an abbreviation such as "ES" or "MDS" has other meanings in a problem list.
	case slices.ContainsFunc(diagnosis.Names, func(name string) bool { return notation.IsCancerTypeName(c.mapping.Definition.Vocabulary, name) }):
		return kindCancer, true
	}
	return kindNone, false
}

// conditionsByKeyword holds the meaning of each value of [conditions].
var conditionsByKeyword = map[string]conditionName{
	"primary":    {isCancer: true},
	"metastasis": {spreadState: spreadState{isSpread: true, isDistant: true, isInOrgan: true}},
	"nodal":      {spreadState: spreadState{isSpread: true}},
	"relapse":    {spreadState: spreadState{isSpread: true, isRelapse: true}},
}

// parseConditionNames returns what the names of a Condition state together, and those that the lexicon does not account for.
func (c *Collector) parseConditionNames(item *resource, bodySite tokenList) (merged conditionName, unresolvedNames []string) {
	for _, name := range item.Code.toTerm().Names {
		parsed := c.parseConditionName(name, bodySite)
		merged.addState(parsed.spreadState)
		merged.isCancer, merged.mentionsCancer = merged.isCancer || parsed.isCancer, merged.mentionsCancer || parsed.mentionsCancer
		merged.isDenied, merged.primaryName = merged.isDenied || parsed.isDenied && !parsed.isSpread, cmp.Or(merged.primaryName, parsed.primaryName)
		if !parsed.isUnderstood || parsed.isUnclear {
			unresolvedNames = append(unresolvedNames, name)
		}
	}
	return merged, unresolvedNames
}

// readCondition reads a Condition whose code, profile or name concerns cancer. Any other has kindNone and no review item.
func (c *Collector) readCondition(item *resource) (read content) {
	keyword, isMapped := c.mapping.LookupEntry(mapping.Conditions, item.Code.toMappingKeys())
	if keyword == "other" {
		return content{isHarmless: true}
	}
	diagnosis, codes := item.getDiagnosis(), listICDCodes(item.Code)
	bodySite := c.tokenizeTexts(conditionLexicon, joinNames(decodeList[concept](item.BodySite)...))
	named, unresolvedNames := c.parseConditionNames(item, bodySite)
	if isMapped {
		entry := conditionsByKeyword[keyword]
		named.spreadState, named.isCancer, named.isDenied, unresolvedNames = entry.spreadState, named.isCancer || entry.isCancer, false, nil
	}
	kind, isDecided := c.classifyByCode(item, diagnosis)
	isOtherDisease := !isMapped && !named.mentionsCancer && !named.isDistant && slices.ContainsFunc(codes, otherDiseaseCodePattern.MatchString)
	switch {
	case isDecided, isOtherDisease:
	case named.isCancer:
		kind = kindCancer
	case named.isSpread:
		kind = kindSpread
	}
	read.kind, read.condition.spreadState = kind, named.spreadState
	read.isCancerRelated = kind != kindNone || named.mentionsCancer || slices.ContainsFunc(codes, neoplasmCodePattern.MatchString) ||
		c.tokenizeTexts(reasonLexicon, diagnosis.Names...).hasRole(cancerReasonRoles...)
	codes = slices.DeleteFunc(codes, func(code string) bool { return !secondaryCodePattern.MatchString(code) })
	if len(codes) > 0 {
		isDistant := slices.ContainsFunc(codes, func(code string) bool { return !strings.HasPrefix(code, "C77") })
		read.condition.spreadState = spreadState{isSpread: true, isDistant: isDistant, isInOrgan: slices.ContainsFunc(codes, organCodePattern.MatchString)}
		if named.isUnclear { // The code confirms only its own organ.
			named.sites, named.possibleSites = "", named.possibleSites+named.sites
		}
		if isDistant {
			read.condition.sites, read.condition.possibleSites = cmp.Or(findCodedSites(codes), named.sites), named.possibleSites
		}
		if isDistant && kind == kindSpread { // One code covers the brain and its meninges, and a name can list further organs.
			read.condition.sites += named.sites + classifyMetastasis(bodySite).sites
		}
	} else if isDecided && kind == kindSpread {
		read.condition.spreadState = classifyMetastasis(slices.Concat(c.tokenizeTexts(conditionLexicon, diagnosis.Names...), bodySite))
	}
	if !read.isCancerRelated {
		c.classifyOtherCondition(&read, item.Code)
	}
	if item.ClinicalStatus.hasCode("inactive", "resolved") {
		read.condition.sites, read.condition.possibleSites = "", ""
	}
	isRelevant := kind != kindNone || named.mentionsCancer && !isDecided
	if isRelevant && len(unresolvedNames) > 0 || kind == kindCancer && named.isDenied {
		read.addReviewItem(mapping.Conditions, item.Code.toMappingKeys())
	}
	switch {
	case kind == kindCancer:
		read.condition.isDenied, read.condition.side = named.isDenied, findSide(item.Code, slices.Concat(bodySite, c.tokenizeTexts(conditionLexicon, diagnosis.Names...)))
	case kind == kindSpread && named.primaryName != "" && (!isDecided || c.isDiagnosisName(named.primaryName)):
		read.kind, diagnosis = kindCancer, mapping.NewTerm(named.primaryName) // It can be another cancer than those of the chart.
	default:
		return read
	}
	read.term, read.unresolvedNames = newStoredTerm(diagnosis), newStringList(unresolvedNames)
	if kind == kindCancer { // The codes of a metastasis do not describe its primary cancer.
		read.term.coded, read.condition.siteWithoutMorphology = c.translateICDCodes(item)
	}
	read.nameItem, read.reviewItems = read.reviewItems, ""
	read.condition.readStatus(item)
	if kind == kindCancer {
		read.condition.subsite = findSubsite(item)
	}
	c.readConditionStage(&read, item.Stage)
	return read
}

// readStatus sets the fields that the coded elements of a primary cancer Condition give.
func (s *conditionState) readStatus(item *resource) {
	categories, hasStatus, hasEncounter := decodeList[concept](item.Category), len(item.ClinicalStatus.Coding) > 0, item.Encounter.Reference != ""
	s.siteCode, s.hasRelapseStatus = findSiteCode(item.Code), item.ClinicalStatus.hasCode("recurrence", "relapse")
	s.isProblem = hasAnyCode(categories, "problem-list-item")
	s.isVisit = !s.isProblem && hasAnyCode(categories, "encounter-diagnosis") || len(categories) == 0 && hasEncounter && !hasStatus
	s.mayBeVisit = len(categories) == 0 && !item.hasProfile("mcode-") && (hasEncounter || !hasStatus)
	s.isInactive = item.ClinicalStatus.hasCode("inactive", "remission", "resolved") ||
		!hasStatus && cmp.Or(item.AbatementDateTime, item.AbatementPeriod.End, item.AbatementString) != ""
}

func findSide(diagnosis concept, tokens tokenList) string {
	for _, code := range listICDCodes(diagnosis) {
		if match := lateralSiteCodePattern.FindStringSubmatch(code); match != nil {
			return map[string]string{"1": "right", "2": "left"}[match[1]]
		}
	}
	return cmp.Or(tokens.listRoles("left", "right")...)
}

// sitesByCode holds the organs of secondary cancers and the parts of the colon, by the first four characters of their ICD-10 codes.
var sitesByCode = map[string]string{
	"C780": "lung", "C782": "pleura", "C786": "peritoneum", "C787": "liver", "C793": "brain", "C795": "bone", "C797": "adrenal",
	"C180": "cecum", "C182": "ascending", "C183": "hepatic flexure", "C184": "transverse", "C185": "splenic flexure", "C186": "descending", "C187": "sigmoid",
}

// findCodedSites returns the values of sitesByCode for codes, each followed by a space.
func findCodedSites(codes []string) (sites string) {
	for _, code := range codes {
		if site := sitesByCode[code[:min(len(code), 4)]]; site != "" {
			sites += site + " "
		}
	}
	return sites
}

var subsitePattern = lazyregexp.New(`cecum|(?:a|de)scending|transverse|(?:hepatic|splenic) flexure|\bsigmoid|right|left`)

// colonSitePattern matches a bodySite in the colon. Other organs have a side or a descending part too.
var colonSitePattern = lazyregexp.New(`(?i)colon|cecum|flexure|sigmoid`)

// findSubsite returns the value of conditionState.subsite.
func findSubsite(item *resource) string {
	concepts := append([]concept{item.Code}, decodeList[concept](item.BodySite)...)
	var sites string
	for _, site := range concepts {
		sites += findCodedSites(listICDCodes(site))
	}
	for _, site := range concepts[1:] {
		if name := joinNames(site); colonSitePattern.MatchString(name) {
			sites += strings.ToLower(name) + " "
		}
	}
	return subsitePattern.Get().FindString(sites)
}
