package notation

import (
	"cmp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
)

// This file decides what a remark means for the findings around it. Unread text can withdraw any of them, unless it has a known form.

var (
	// neutralFieldPattern matches the whole of a field or remark that says nothing about a finding.
	neutralFieldPattern = lazyregexp.New(`(?i)^(?:(?:(?:estimated )?(?:tumou?r )?(?:purity|cellularity|(?:cell )?content)|tumou?r (?:fraction|size)|(?:mean |median )?coverage|` +
		`age|ecog(?: ps)?|ps|kps|(?:nottingham |nuclear |histologic )?grade|g|gleason(?: score)?)[ :=~<>]*[1-9I][\dI.+= ]*(?:[%x]|[cm]m)?|` +
		`(?:synaptophysin|chromogranin|napsin(?: a)?|(?:pan-?)?(?:cyto)?keratin|vimentin|desmin|calretinin|mammaglobin|inhibin|melan-?a|(?:lymph[ -])?nodes?|margins?)[ :-]*(?:positive|negative|[+-])|` +
		`(?:oncotype(?: dx)?|recurrence score)[ :]*\d+|(?:adeno|squamous cell )?carcinoma|foundation ?one(?: cdx)?|caris|tempus|` +
		`(?:report |collection )?date[ :]+[\d./-]+|` +
		`(?:method|platform|panel|lab|laboratory) ?:.*|(?:specimen|sample|site) ?:(?:[ ,]+(?:left|right|lung|liver|breast|colon|skin|bone|marrow|brain|pleural|fluid|lymph|node|` +
		`core|needle|biopsy|resection|excision|cytology|ffpe|block|tumou?r|tissue|blood|primary|metastasis|[A-Z]{0,3}\d[\dA-Z-]*))+)\.?$`)
	// otherSubjectPattern matches the words that give the following results to another person, tumor or time.
	otherSubjectPattern = lazyregexp.New(`(?i)\b(?:famil(?:y|ial)|fhx?|relatives?|mother|mom|father|dad|parents?|sisters?|brothers?|siblings?|daughters?|sons?|aunts?|uncles?|` +
		`cousins?|nieces?|grand(?:mother|father)|[mp]aternal|spouse|wife|husband|donor|(?:wrong|another|different) patient|controls?|history|hx|prior|previous(?:ly)?|formerly|eligibility|inclusion|exclusion|if)\b`)
)

// applyRemarkScope refuses the earlier findings that current can withdraw, and extends the scope to the later ones.
func (p *textParser) applyRemarkScope(current *statement) {
	words := current.words
	isUnread := containsKind(words, unknownToken) && (!current.isCompact() || !current.isUnknownItem())
	if isUnread && !isPatientField(current.text) && otherSubjectPattern.MatchString(p.cutBeforeGene(current.text)) { // in "EGFR T790M on prior biopsy", the word is about one finding
		p.scope.enterUnreadSection()
		p.scope.isOtherSubject = true
	}
	switch geneIndex := slices.IndexFunc(words, isGeneOrPair); {
	case geneIndex >= 0:
		if current.err != nil && containsValue(words[geneIndex:], qualifierToken, "quantifier") { // "KRAS G12C, both artifacts"
			p.refuseWithdrawn(current, func(*statement) bool { return true })
		}
	case current.endsWithColon() || current.isUnknownItem():
	case isUnread:
		p.applyUnreadRemark(current)
	case deniesAlteration(words):
		p.refuseWithdrawn(current, current.canWithdraw)
	}
}

func (p *textParser) applyUnreadRemark(remark *statement) {
	name, _, _ := strings.Cut(remark.text, " ")
	namesUnknownGene := name == strings.ToUpper(name) && containsKind(remark.words[1:], classToken) && !containsKind(remark.words[1:], unknownToken)
	if namesUnknownGene || p.isNeutralRemark(remark.text) {
		return
	}
	isSymbol := remark.isOneWord() && remark.text == strings.ToUpper(remark.text)
	p.refuseWithdrawn(remark, func(earlier *statement) bool { // a case file's list can have an unknown item
		return earlier.terminator != ';' || !remark.isOneWord() || !earlier.isCompact() && (!earlier.isOneWord() || !isSymbol)
	})
	if !isSymbol && !containsKind(remark.words, colonToken) && p.scope.coverage < coversEverything { // "Rule out; EGFR L858R"
		p.scope.enterUnreadSection()
		p.scope.isTitle = true
	}
}

// checkFieldValue refuses p.fieldSubject if value, which names no gene, can be its result, as in "EGFR mutation", "Result:" and "Pending".
func (p *textParser) checkFieldValue(value *statement) {
	subject, label := p.fieldSubject, p.statements[len(p.statements)-1].words
	if subject == nil || !deniesAlteration(value.words) || !slices.ContainsFunc(subject.findings, profile.Biomarker.IsAlteration) {
		return
	}
	isOtherList := !hasOnlyClasses(label, listValues(subject.words, classToken)...) || containsKind(label, reasonToken) || // "Fusions:" and "None"
		namesLimitedTest(label) || containsValue(label, qualifierToken, "other")
	isClassification := len(listValues(value.words, reasonToken, string(ReasonFailed))) > 0
	if subject.hasBareGene() || !isOtherList && (isClassification || !hasVerdict(subject.words)) {
		subject.refuse(newRemarkError(value.text))
	}
}

// canWithdraw reports whether the denial s, which names no gene, can be about the findings of earlier.
func (s *statement) canWithdraw(earlier *statement) bool {
	switch words := s.words; {
	case hasSpecificSubject(words): // "T790M negative"
		return slices.ContainsFunc(filterTokens(words, changeToken, exonToken), func(t token) bool { return slices.Contains(earlier.words, t) })
	case earlier.isCompact():
		return false
	case len(listValues(words, reasonToken, string(ReasonFailed))) > 0: // "both VUS", unlike a heading and "VUS: none"
		isHeading := s.terminator == '\n' && !containsValue(words, qualifierToken, "quantifier")
		return !isHeading && !isNegated(words) && !containsKind(words, colonToken) && slices.ContainsFunc(earlier.findings, profile.Biomarker.IsAlteration)
	case hasSubject(words) || listMethods(words) != nil || containsValue(words, qualifierToken, "other", "further", "germline", "plasma"): // it names another test
		return false
	}
	// A failed test or a specimen without tumor gives false negative results.
	return (containsKind(s.words, reasonToken) || containsValue(s.words, qualifierToken, "specimen")) && slices.ContainsFunc(earlier.findings, func(b profile.Biomarker) bool { return !b.IsAlteration() })
}

// refuseWithdrawn refuses the statements before remark that have a finding and for which isWithdrawn is true.
func (p *textParser) refuseWithdrawn(remark *statement, isWithdrawn func(*statement) bool) {
	for _, earlier := range p.statements {
		if len(earlier.findings) > 0 && isWithdrawn(earlier) {
			earlier.refuse(newRemarkError(remark.text))
		}
	}
}

// refuseUnreadGenes refuses the findings of each gene that a statement with unread words names, as "HER2 now negative" does.
func (p *textParser) refuseUnreadGenes() {
	textByGene := map[string]string{}
	for _, current := range p.statements {
		if !containsKind(current.words, unknownToken) || current.isCompact() {
			continue
		}
		for _, name := range listValues(current.words, geneToken) {
			textByGene[name] = current.text
		}
		for _, pair := range listValues(current.words, pairToken) {
			first, second, _ := strings.Cut(pair, profile.FusionSeparator)
			textByGene[first], textByGene[second] = current.text, current.text
		}
	}
	for _, current := range p.statements {
		for _, finding := range current.findings {
			if text := cmp.Or(textByGene[finding.Gene], textByGene[profile.FamilyByGene[finding.Gene]]); text != "" {
				current.refuse(newRemarkError(text))
			}
		}
	}
}

func newRemarkError(remark string) *profile.FieldError {
	return profile.NewFieldError("variant", nil, "%s can change this result; remove it, or give the finding alone", profile.QuoteTerm(remark))
}

// isOneWord reports whether s can be an item of a case file's list, such as an unknown symbol.
func (s *statement) isOneWord() bool { return !strings.Contains(s.text, " ") }

// cutBeforeGene returns the words of text before its first listed gene.
func (p *textParser) cutBeforeGene(text string) string {
	words := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(" :,(/+", r) })
	if index := slices.IndexFunc(words, p.vocabulary.IsListedGene); index >= 0 {
		words = words[:index]
	}
	return strings.Join(words, " ")
}

// isNeutralRemark reports whether text is a known field, a stage or the name of a cancer.
func (p *textParser) isNeutralRemark(text string) bool {
	if neutralFieldPattern.MatchString(text) || isPatientField(text) {
		return true
	}
	name, _ := cutStage(strings.TrimSuffix(text, "."))
	_, err := NormalizeStage(name)
	return err == nil && strings.ContainsAny(name, Digits+"I") || len(name) <= maxDiagnosisLength && findCancerTypes(p.vocabulary, name) != nil
}
