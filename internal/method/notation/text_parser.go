package notation

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// This file reads the statements of a text in order, each within the scope of those before it.

// statement is the text between two statement separators, and its meaning.
type statement struct {
	text          string
	cellIndex     int
	terminator    byte // ';', '|', ',', '.' or '\n', or 0 at the end of the text
	endsLine      bool
	hasListMarker bool
	hasSign       bool    // the list marker touches the text, so it can be a minus sign
	hasDash       bool    // the list marker is a dash
	isInherited   bool    // it was read with the words of its heading
	words         []token // before applyQualifiers, and with an unknownToken for each word that was not read
	test          testScope
	statementReading
	err *profile.FieldError
}

// refuse replaces the meaning of s by err, unless it has an error.
func (s *statement) refuse(err *profile.FieldError) {
	if s.err == nil {
		s.statementReading, s.err = statementReading{}, err
	}
}

func (s *statement) namesGene() bool { return slices.ContainsFunc(s.words, isGeneOrPair) }

func (s *statement) getFirstGene() string {
	return s.words[slices.IndexFunc(s.words, isGeneOrPair)].value
}

func isGeneOrPair(t token) bool { return t.kind == geneToken || t.kind == pairToken }

// textParser holds what the statements of a text can mean for each other.
type textParser struct {
	vocabulary  *vocabulary.Vocabulary
	isKnownGene func(string) bool
	text        string
	statements  []*statement
	errorCount  int
	scope       scope
	test        testScope
	// sentenceStart is the index of the first statement of the current sentence or line.
	// isSentenceLimited is true if that has denied a gene in the germline or plasma.
	sentenceStart     int
	isSentenceLimited bool
	// isSentenceUnread is true if it starts with a heading that was not understood.
	isSentenceUnread bool
	// subject is the last statement that named a gene, while a statement without one can still describe it.
	// subjectText is its text with those statements.
	subject      *statement
	subjectText  string
	emptyHeading string // the last statement if it was a heading that was understood
	// isAfterHeading is true if the last statement was a heading, so that another one is its subheading.
	isAfterHeading bool
	// fieldSubject is the statement with a gene directly before that heading, which can then be the label of its result.
	fieldSubject *statement
}

func parseText(v *vocabulary.Vocabulary, text string, isKnownGene func(string) bool) *textParser {
	p := &textParser{vocabulary: v, isKnownGene: isKnownGene, text: foldCharacters(markEmptyCells(v, text))}
	for rest, isRead, cellIndex := p.text, true, 0; rest != "" && isRead; cellIndex++ {
		var cell string
		cell, rest, _ = strings.Cut(rest, CellSeparator)
		if rest != "" {
			cell = strings.TrimRight(cell, " \n") + ";"
		}
		firstIndex := len(p.statements)
		isRead = p.parseCell(cell)
		for _, current := range p.statements[firstIndex:] {
			current.cellIndex = cellIndex
		}
	}
	p.refuseUnreadGenes()
	p.refuseTestNames()
	p.refuseTestedGenes()
	p.refuseMinusMarkers()
	p.omitMutationDenials()
	p.refuseUnconfirmedHER2()
	p.resolveEquivocalHER2()
	p.refuseContradictions()
	return p
}

var (
	tableRowPattern  = lazyregexp.New(`\S\t+\S`)
	lastRowPattern   = lazyregexp.New(`\S\t+\S[^\n]*\n([\w/ -]+)$`)
	emptyCellPattern = lazyregexp.New(`(?im)^([\w/-]+(?: [A-Z]\d+[A-Z]| exon \d+)?(?: (?:mutation|fusion|rearrangement|amplification|deletion|insertion|skipping)s?)?) *\t[\t ]*\r?$`)
)

// markEmptyCells rewrites a row of a pasted table that has a name and an empty result as the empty field "NAME:".
func markEmptyCells(v *vocabulary.Vocabulary, text string) string {
	if !strings.Contains(text, "\t") || !tableRowPattern.MatchString(text) {
		return text
	}
	// Callers trim the text, which removes the tab of an empty last cell. A line such as "MSS" or "HER2-low" has its own result.
	if match := lastRowPattern.FindStringSubmatch(text); match != nil && len(match[1]) <= profile.MaxTermLength {
		if words, _ := scanWords(v, match[1], nil); !hasResult(words) {
			text += "\t"
		}
	}
	return emptyCellPattern.ReplaceAllString(text, "$1:")
}

// refuseTestNames refuses names alone that can be the title of the results after them:
// a list of genes of which a later statement describes one, and "Microsatellite instability" above a normal stain.
func (p *textParser) refuseTestNames() {
	if !slices.ContainsFunc(p.statements, func(s *statement) bool { return s.isGeneList() || s.getTitleGenes() != nil }) {
		return
	}
	isDescribed := map[string]bool{}
	isGeneAlone := func(index int) bool {
		return index >= 0 && index < len(p.statements) && len(p.statements[index].words) == 1 && p.statements[index].namesGene()
	}
	var next *statement // the next one that names a gene
	for index, current := range slices.Backward(p.statements) {
		genes := listValues(current.words, geneToken)
		isList := current.isGeneList() && (len(genes) > 1 || current.terminator == '\n' && (isGeneAlone(index-1) || isGeneAlone(index+1)))
		if isList && slices.ContainsFunc(genes, func(gene string) bool { return isDescribed[gene] }) ||
			next != nil && (!current.hasListMarker || !next.hasListMarker) && slices.Contains(current.getTitleGenes(), next.getFirstGene()) &&
				(deniesAlteration(next.words) || slices.Contains(current.findings, profile.Biomarker{Gene: "MMR"})) {
			_, err := newNoResultError(genes[0])
			current.refuse(err)
			for _, step := range [...]int{-1, 1} { // the other lines of the list
				for other := index + step; isList && isGeneAlone(other) && p.statements[other].terminator == '\n'; other += step {
					_, err := newNoResultError(p.statements[other].getFirstGene())
					p.statements[other].refuse(err)
				}
			}
		}
		for _, c := range current.clauses {
			for gene := range strings.SplitSeq(c.gene, profile.FusionSeparator) {
				isDescribed[gene] = isDescribed[gene] || !isBare(c.listTokens())
			}
		}
		if current.namesGene() {
			next = current
		}
	}
}

// refuseTestedGenes refuses the genes alone before a field such as "BRAF: V600E", if they would be its tested genes in a list with commas.
func (p *textParser) refuseTestedGenes() {
	start := 0 // of the genes alone before current
	for index, current := range p.statements {
		if len(current.words) == 1 && current.words[0].kind == geneToken && current.terminator != '.' && !current.isInherited {
			continue
		}
		genes := p.statements[start:index]
		start = index + 1
		isField := current.err == nil && !current.isCompact() && current.namesGene() && current.words[0].kind == geneToken && strings.Contains(current.text, ":")
		if !isField || !hasSpecificSubject(current.words) || len(genes) == 1 && !slices.ContainsFunc(current.words[1:], isGeneOrPair) || // "KRAS; PIK3CA: H1047R"
			slices.ContainsFunc(genes, func(gene *statement) bool { return p.readAlone(gene.text+", "+current.text).err == nil }) {
			continue
		}
		for _, gene := range genes {
			gene.refuse(newScopeError(gene.getFirstGene()))
		}
	}
}

// isGeneList reports whether s starts with a gene alone, and has no change and no result.
func (s *statement) isGeneList() bool {
	return len(s.clauses) > 0 && isBare(s.clauses[0].listTokens()) && !hasResult(s.words) && !hasSpecificSubject(s.words)
}

// genesByTitle maps a marker to the genes whose results a report lists under its name.
var genesByTitle = map[string][]string{
	"MSI": {"MMR", "MLH1", "MSH2", "MSH6", "PMS2"}, "MMR": {"MSI", "MLH1", "MSH2", "MSH6", "PMS2"}, "HRD": {"BRCA", "BRCA1", "BRCA2"},
}

// getTitleGenes returns the genes that s can be the title of, if it is a line with only the name of a marker or of its abnormal result.
func (s *statement) getTitleGenes() []string {
	if s.terminator != '\n' || s.isInherited || len(s.clauses) != 1 || s.isCompact() || deniesAlteration(s.words) {
		return nil
	}
	if gene := s.clauses[0].gene; genesByTitle[gene] != nil && isBare(s.words) || !hasVerdict(s.words) && strings.HasSuffix(strings.ToLower(s.text), " deficiency") {
		return genesByTitle[gene]
	}
	return nil
}

// refuseMinusMarkers refuses the alterations after a dash, if another item starts with a plus sign or an earlier item of its line has no list marker.
func (p *textParser) refuseMinusMarkers() {
	hasPlusSign := slices.ContainsFunc(p.statements, func(s *statement) bool {
		return strings.HasPrefix(strings.TrimPrefix(s.text, "("), "+") && s.namesGene()
	})
	isAfterUnmarkedItem := false
	for _, current := range p.statements {
		isSign := hasPlusSign || isAfterUnmarkedItem && !hasVerdict(current.words) && (current.hasSign || !hasSpecificSubject(current.words))
		isAfterUnmarkedItem = (current.terminator == ';' || current.terminator == '.' && !current.endsLine) && (isAfterUnmarkedItem || !current.hasListMarker && current.namesGene() && isGeneOrPair(current.words[0]))
		if current.hasDash && isSign && slices.ContainsFunc(current.findings, profile.Biomarker.IsAlteration) {
			current.refuse(profile.NewFieldError("variant", nil, "the dash before %s can be a minus sign or a bullet; give the result in words", profile.QuoteTerm(current.text)))
		}
	}
}

// CellSeparator joins the texts of two cells of a table's row. No heading, denial or test of one applies to the next.
const CellSeparator = "‖"

// parseCell adds the statements of a text without CellSeparator. It returns false if a limit has stopped it.
func (p *textParser) parseCell(text string) (isRead bool) {
	p.scope, p.test, p.isAfterHeading, p.emptyHeading = scope{}, testScope{}, false, ""
	p.sentenceStart, p.isSentenceLimited, p.isSentenceUnread = len(p.statements), false, false
	rest := text
	for rest != "" {
		if p.errorCount >= maxErrorCount || len(p.statements) >= maxStatementCount {
			p.refuseUnreadRest(rest)
			break
		}
		var current *statement
		// Punctuation alone is no statement, and does not end the scope of the previous one.
		current, rest = cutStatement(rest)
		if strings.Trim(current.text, `)]"'. `) != "" {
			p.parseStatement(current)
		} else if current.terminator == '\n' && p.emptyHeading == "" && !startsWithListMarker(rest) {
			p.scope.heading = nil // a blank line can end a section
		}
	}
	if p.emptyHeading != "" {
		p.statements = append(p.statements, &statement{text: p.emptyHeading, err: profile.NewFieldError("gene", nil, "no finding follows the heading %s", profile.QuoteTerm(p.emptyHeading))})
	}
	return rest == ""
}

func (p *textParser) refuseUnreadRest(rest string) {
	if p.subject != nil {
		p.subject.refuse(newScopeError(p.subject.getFirstGene()))
	}
	p.statements = append(p.statements, &statement{text: rest, err: profile.NewFieldError("gene", nil,
		"%s was not read, because it follows %d errors or %d statements", profile.QuoteTerm(rest), maxErrorCount, maxStatementCount)})
}

func (p *textParser) collectResults() ParsedFindings {
	parsed := ParsedFindings{Findings: make([]profile.Biomarker, 0, len(p.statements))}
	for _, current := range p.statements {
		current.test.applyDNATest(current)
		current.refuseAmbiguousPositives()
		current.restrictToStainResults()
		parsed.Findings, parsed.NonAlterations = append(parsed.Findings, current.findings...), append(parsed.NonAlterations, current.nonAlterations...)
		parsed.mutationDenials = append(parsed.mutationDenials, current.listMutationDenials()...)
		if current.err != nil {
			current.err.Text = current.text
			parsed.Errors = append(parsed.Errors, current.err)
		}
	}
	parsed.Findings = mergeCodeletion(parsed.Findings)
	return parsed
}

func (p *textParser) parseStatement(current *statement) {
	isAfterHeading := p.isAfterHeading
	if !isAfterHeading {
		p.fieldSubject = nil
	}
	p.emptyHeading, p.isAfterHeading = "", false
	current.words, current.err = p.scanStatement(current.text)
	if gene := p.findOmittedGene(current); gene != "" {
		current.words, current.err = p.scanStatement(gene + " " + current.text)
	}
	switch {
	case p.continueStatement(current):
		return
	case current.namesGene():
		p.parseStatementWithGene(current, isAfterHeading)
	default:
		p.parseStatementWithoutGene(current, isAfterHeading)
	}
	p.applyRemarkScope(current)
	p.statements = append(p.statements, current)
	if current.err != nil {
		p.errorCount++
	}
	if current.terminator == '.' || current.terminator == '\n' {
		p.sentenceStart, p.isSentenceLimited, p.isSentenceUnread = len(p.statements), false, false
	}
}

// readAlone returns the meaning of text as one statement without a heading.
func (p *textParser) readAlone(text string) *statement {
	current := &statement{text: text}
	current.words, current.err = p.scanStatement(text)
	if current.err == nil && current.namesGene() {
		p.interpretWords(current, current.words)
	}
	return current
}

// interpretWords sets the meaning of current, which has no error, from words. A canonical form always means itself.
func (p *textParser) interpretWords(current *statement, words []token) {
	current.statementReading, current.err = interpretStatement(current.text, words)
	input := profile.SplitBiomarker(current.text)
	symbol := p.vocabulary.GeneSpellings[input.Gene]
	if len(words) == len(current.words) && symbol != "" && symbol == input.Gene && input.String() == current.text &&
		(isCanonicalVariant(symbol, input.Variant) || current.err != nil && isCanonicalRange(input)) {
		only := clause{gene: symbol, tokens: words[1:], isAlteration: input.IsAlteration()}
		current.statementReading, current.err = statementReading{findings: []profile.Biomarker{input}, clauses: []clause{only}}, nil
	}
}

// isCanonicalRange reports whether input is the stored form of a change that canCountBases refuses in other spellings.
func isCanonicalRange(input profile.Biomarker) bool {
	if !canCountBases(input.Gene, input.Variant, input.Variant) {
		return false
	}
	variant, _ := normalizeChange(input.Gene, strings.ToUpper(input.Variant))
	return variant == input.Variant
}

func (p *textParser) parseStatementWithGene(current *statement, isAfterHeading bool) {
	prefix := current.words[:slices.IndexFunc(current.words, isGeneOrPair)]
	hasHeading := containsKind(prefix, colonToken) && !current.isUnknownItem()
	if p.subject != nil && p.subject.hasListMarker && !current.hasListMarker && p.subject.terminator == '\n' && !p.scope.isSection {
		p.scope.heading = nil // the list has ended with its markers
	}
	if hasHeading {
		p.test.enterHeading(prefix, headingForm{isCertain: true, isSubheading: isAfterHeading})
	}
	outerScope := p.scope
	current.test = p.test
	switch {
	case hasHeading && containsKind(prefix, unknownToken):
		if p.scope.coverage < coversEverything {
			p.scope = scope{coverage: max(p.scope.coverage, getDenialCoverage(prefix)), isSection: true}
		}
		p.isSentenceUnread = containsKind(prefix[:slices.IndexFunc(prefix, func(t token) bool { return t.kind == colonToken })], unknownToken)
	case hasHeading:
		p.scope.enterHeading(prefix, false, isAfterHeading)
		if !deniesAlteration(prefix) && p.scope.coverage == coversBareGenes { // the heading has ended the outer section
			outerScope = scope{}
		}
	}
	current.isInherited = !hasHeading && p.scope.canInherit(current)
	if current.err == nil {
		if current.isInherited {
			p.interpretWords(current, slices.Concat(p.scope.heading, current.words))
			outerScope.coverage = coversNothing
			if deniesAlteration(p.scope.heading) {
				outerScope.coverage = coversAlterations
			}
		} else {
			p.interpretWords(current, current.words)
		}
		if p.isSentenceUnread || outerScope.covers(current) || p.test.changesMeaning(current, isAfterHeading) || p.hasAmbiguousSign(current) || current.hasSign && current.hasBareGene() {
			current.refuse(newScopeError(current.getFirstGene()))
		}
	}
	p.shareLimitedTest(current)
	if !p.test.isKindParticiple && slices.ContainsFunc(current.findings, isSuppressorLoss) {
		p.test.isKindList = false
	}
	if !current.isInherited {
		refuseListMembers(p.statements, current, false)
		p.checkLineBreak(current)
		outerScope.refuseContinuedDenial(p.statements, current)
	}
	p.scope.leaveStatement(current, current.isInherited || hasHeading)
	p.subject, p.subjectText = current, current.text
}

// hasAmbiguousSign reports whether current has "HER2 (+)" in a text that writes scores as plus signs, where it means 1+.
func (p *textParser) hasAmbiguousSign(current *statement) bool {
	return slices.ContainsFunc(current.clauses, func(c clause) bool {
		return c.gene == "ERBB2" && slices.Contains(c.tokens, plusSign) && !containsKind(c.tokens, numberToken, labelToken) && strings.Contains(p.text, "++")
	})
}

// checkLineBreak refuses current and the statement on the line above, if they mean something else as one wrapped line.
func (p *textParser) checkLineBreak(current *statement) {
	if count := len(p.statements); count > 0 && p.statements[count-1].endsWithAdjective() && !current.hasListMarker {
		current.refuse(newLineBreakError())
	}
	previous := p.subject
	if previous == nil || p.statements[len(p.statements)-1].terminator != '\n' || current.hasListMarker {
		return
	}
	if fragment := current.getLeadingFragment(); !isBare(fragment) && (current.err != nil || startsWithLowerCase(current.text) || deniesAlteration(fragment)) {
		previous.refuse(newLineBreakError())
		current.refuse(newLineBreakError())
	}
	if previous != p.statements[len(p.statements)-1] || previous.isInherited || previous.isCompact() && current.isCompact() {
		return
	}
	isWrapped := (current.err != nil || strings.HasSuffix(previous.text, "-")) && startsWithLowerCase(current.text) && !isGeneOrPair(current.words[0]) && !introducesDeniedItem(current.words)
	separate := slices.Concat(previous.findings, current.findings)
	for _, space := range []string{" ", ""} {
		if space == "" && !strings.HasSuffix(previous.text, "-") {
			continue
		}
		joined := p.readAlone(previous.text + space + current.text)
		isWrapped = isWrapped || joined.err == nil && slices.ContainsFunc(separate, func(b profile.Biomarker) bool { return !joined.impliesFinding(b) })
	}
	if isWrapped {
		previous.refuse(newLineBreakError())
		current.refuse(newLineBreakError())
	}
}

// getLeadingFragment returns the first words of s if a separator parts them from its first gene, so that they can end the line above.
func (s *statement) getLeadingFragment() []token {
	prefix := s.words[:slices.IndexFunc(s.words, isGeneOrPair)]
	end := slices.IndexFunc(prefix, func(t token) bool { return t.kind == separatorToken && t.value != "hyphen" })
	if end < 0 || containsKind(prefix, colonToken) || introducesDeniedItem(prefix) || prefix[end].value == "parenthesis" && prefix[len(prefix)-1].value == "for" {
		return nil
	}
	return prefix[:end]
}

// introducesDeniedItem reports whether words start as "no ALK fusion" and "negative for ALK" do, and unlike "not detected".
func introducesDeniedItem(words []token) bool {
	return len(words) > 1 && startsDenial(words[:1]) && (containsValue(words[1:2], prepositionToken, "for") || words[0].kind == negatorToken && !isQualifier(words[1]))
}

// endsWithAdjective reports whether s is a line without a finding whose last word can describe the gene on the next, as "no high" does.
func (s *statement) endsWithAdjective() bool {
	last := s.words[max(len(s.words)-1, 0):]
	return s.terminator == '\n' && len(s.findings) == 0 && startsWithLowerCase(s.text[strings.LastIndexByte(s.text, ' ')+1:]) &&
		(listLevels(last) != nil || containsKind(last, pathogenicToken) || containsValue(last, qualifierToken, "attribute", "germline", "somatic", "weak", "intensity"))
}

func (s *statement) impliesFinding(finding profile.Biomarker) bool {
	return slices.ContainsFunc(s.findings, func(b profile.Biomarker) bool { return b.Matches(finding) }) ||
		isChromosome(finding.Gene) && slices.Contains(s.findings, profile.Biomarker{Gene: "1P19Q", Variant: "codeleted"})
}

func newLineBreakError() *profile.FieldError {
	return profile.NewFieldError("variant", nil, "it is unclear whether the line break ends the finding; write each finding with its result on one line")
}

// scanStatement takes a word for a gene, whatever else it spells, in the forms "SYMBOL" and "SYMBOL:variant".
func (p *textParser) scanStatement(text string) ([]token, *profile.FieldError) {
	if len(text) > MaxStatementLength {
		words, _ := scanWords(p.vocabulary, text[:MaxStatementLength], nil)
		return append(words, token{kind: unknownToken}), newLengthError()
	}
	v, symbol, input := p.vocabulary, "", profile.SplitBiomarker(text)
	change, isChange := profile.ParseProteinChange(input.Variant)
	if !strings.HasPrefix(text[len(input.Gene):], " ") && !strings.HasSuffix(text, ":") {
		symbol = v.FindGene(input.Gene)
		if symbol == "" && (p.isKnownGene != nil || isChange && change.Kind != profile.AnyChange) &&
			canBeSymbol(v, input.Gene) && (p.isKnownGene == nil || p.isKnownGene(input.Gene)) {
			symbol = input.Gene
		}
	}
	if symbol != "" && isChange {
		return scanVariant(v, symbol, input.Variant, p.isKnownGene)
	}
	words, err := scanWords(v, text, p.isKnownGene)
	if symbol == "" || err == nil && len(words) > 0 && words[0] == (token{kind: geneToken, value: symbol}) {
		return words, err
	}
	return scanVariant(v, symbol, input.Variant, p.isKnownGene)
}

func newLengthError() *profile.FieldError {
	return profile.NewFieldError("variant", nil, "a finding is longer than %d bytes or %d terms; separate findings with \";\"", MaxStatementLength, maxTokenCount)
}

// parseStatementWithoutGene reads a heading, or a result such as "pending" or "no mutations detected". Any other text is an error.
func (p *textParser) parseStatementWithoutGene(current *statement, isAfterHeading bool) {
	words, isRead := current.words, current.err == nil
	if current.endsWithColon() && !hasSpecificSubject(words) {
		p.test.enterHeading(words, headingForm{isCertain: true, isSubheading: isAfterHeading})
		if p.subject != nil && p.subject == p.statements[len(p.statements)-1] {
			p.fieldSubject = p.subject
		}
		p.subject, p.isAfterHeading = nil, true
		if isRead {
			p.scope.enterHeading(words, true, isAfterHeading)
			p.emptyHeading = current.text
		} else {
			p.scope.enterUnreadSection()
			p.test.enterUnreadHeading()
		}
		return
	}
	if isAfterHeading {
		p.checkFieldValue(current)
	}
	switch {
	case !isRead:
	case !deniesAlteration(words) || hasSpecificSubject(words) || containsKind(words, numberToken) && containsValue(words, resultToken, "minus"): // "7+/10-"
		current.err = profile.NewFieldError("gene", nil, "%s names no gene; expected GENE:variant", profile.QuoteTerm(current.text))
	default:
		reason := append(listValues(words, reasonToken), string(ReasonAbsent))[0]
		current.nonAlterations = []NonAlteration{{current.text, NonAlterationReason(reason)}}
	}
	if current.isUnknownItem() {
		if len(words) == 1 && current.terminator == '\n' && current.text != strings.ToUpper(current.text) { // a product's name, such as "Guardant360"
			p.test.enterUnreadHeading()
		}
		if words[0].value == "word" && containsKind(words, exonToken) { // "Only exon 2 was tested"
			p.checkDescription(current, false)
		}
		if deniesAlteration(words) && !current.isCompact() {
			refuseListMembers(p.statements, &statement{text: current.text, words: append([]token{{kind: geneToken}}, words[1:]...), err: current.err}, false)
		}
		p.subject = nil
		p.scope.leaveStatement(current, true)
		return
	}
	if !p.scope.isSection {
		p.scope.heading = nil
	}
	if isRead && isOtherKindDenied(words, p.subject) {
		p.scope.extendCoverage(coversBareGenes)
		return
	}
	// Without a colon, the statement can be the result of the previous one or the heading of the next ones.
	isDescription := p.checkDescription(current, isRead)
	p.applyRemark(current, isDescription, isAfterHeading)
	if current.isOtherField() || isDescription && current.terminator != '\n' {
		return
	}
	isLine := current.terminator == '\n' && !isPatientField(current.text) // which is no heading
	switch {
	case !isRead && isLine && !containsKind(words, colonToken):
		p.test.enterUnreadHeading()
		isTitle := p.scope.coverage < coversEverything || p.scope.isTitle
		p.scope.enterUnreadSection()
		p.scope.isTitle = isTitle
	case containsValue(words, reasonToken, string(ReasonFailed)) && !isLine:
		p.scope.extendCoverage(coversBareGenes)
	case deniesAlteration(words) || isLine && !containsKind(words, numberToken) && !hasSpecificSubject(words) && listLevels(words) == nil:
		p.scope.enterHeading(words, false, isAfterHeading || startsWithLowerCase(current.text))
		p.isAfterHeading = deniesAlteration(words) && !containsKind(words, colonToken)
	case isLine && listLevels(words) != nil:
		p.scope.extendCoverage(coversUnasserted)
	default:
		p.scope.extendCoverage(coversBareGenes)
	}
}

// numberedHeadingPattern matches a heading with the number of its first item, as in "Lost: 1. MLH1".
var numberedHeadingPattern = lazyregexp.New(`: 1\.?$`)

// applyRemark applies the test that current, which is neither a finding nor certainly a heading, names.
// "Method: IHC" and "Germline panel" can be about the statements on either side.
func (p *textParser) applyRemark(current *statement, isDescription, isAfterHeading bool) {
	words := current.words
	isOwnLine := current.terminator == '\n' && (!isDescription || !startsWithLowerCase(current.text)) && !containsKind(words, colonToken, numberToken, unknownToken)
	isTitle := current.endsWithColon() || isOwnLine && (!isDescription || !hasSpecificSubject(words)) || numberedHeadingPattern.MatchString(current.text) && containsKind(words, classToken, resultToken)
	if isDescription && !isBare(words) && !isTitle {
		return
	}
	if current.err != nil && !deniesAlteration(words) {
		refuseEarlierResults(p.statements, words)
	}
	if len(words) > 0 && containsValue(words[:1], qualifierToken, "specimen") && containsKind(words, colonToken) && containsKind(words, unknownToken) &&
		!containsKind(words, numberToken) && findSpecimen(words) == "" { // "Specimen: blood"
		p.test.enterUnreadHeading()
	}
	if !isTitle {
		words = slices.DeleteFunc(slices.Clone(words), func(t token) bool { return listKindWords([]token{t}) != nil })
	}
	p.test.enterHeading(words, headingForm{isCertain: current.endsWithColon(), isSubheading: isAfterHeading})
}

// isOtherKindDenied reports whether words are a complete denial that is not about subject, which can be nil,
// as in "No other mutations detected", or in "Fusions: none" after a protein change.
func isOtherKindDenied(words []token, subject *statement) bool {
	if !isNegated(words) || containsKind(words, prepositionToken, reasonToken) || hasSpecificSubject(words) {
		return false
	}
	colonIndex := slices.IndexFunc(words, func(t token) bool { return t.kind == colonToken })
	return containsValue(words, qualifierToken, "further", "other") || colonIndex > 0 && containsKind(words[:colonIndex], classToken) && !isNegated(words[:colonIndex]) &&
		(subject == nil || containsKind(subject.words, changeToken) && hasOnlyClasses(words, "fusion", "amp", "gain"))
}

// checkDescription refuses p.subject if current, which names no gene, can change its meaning.
// It reports whether the two are one statement with the same findings.
func (p *textParser) checkDescription(current *statement, isRead bool) bool {
	subject := p.subject
	if subject == nil || isPatientField(current.text) {
		return false
	}
	isAdjacent, joiner := subject == p.statements[len(p.statements)-1], ", "
	if subject.terminator == '\n' {
		joiner = " "
	}
	joined := p.readAlone(p.subjectText + joiner + current.text)
	if len(joined.text) > MaxStatementLength {
		p.subject = nil
	}
	isUnchanged := joined.err == nil && subject.err == nil && !slices.ContainsFunc(subject.findings, func(b profile.Biomarker) bool { return !joined.impliesFinding(b) })
	isWrapped := p.statements[len(p.statements)-1].terminator == '\n' && (isAdjacent || subject.err != nil) && !current.hasListMarker && (startsWithLowerCase(current.text) || strings.HasSuffix(subject.text, "-"))
	isAsserted := subject.err == nil && !slices.ContainsFunc(subject.clauses, func(c clause) bool { return c.isAlteration && !hasVerdict(c.listTokens()) })
	isAnswer := isAdjacent && isRead && isNegated(current.words) && !hasSubject(current.words) && // "EGFR mutation present" above "No"
		slices.ContainsFunc(subject.findings, profile.Biomarker.IsAlteration)
	isClassification := len(listValues(current.words, reasonToken, string(ReasonFailed))) > 0 && slices.ContainsFunc(subject.findings, profile.Biomarker.IsAlteration)
	switch {
	case isUnchanged && !isWrapped || isUnchanged && len(joined.nonAlterations) == len(subject.nonAlterations):
		p.subjectText = joined.text
		return true
	case slices.ContainsFunc(subject.findings, isNormalGene) && (namesLimitedTest(current.words) || containsKind(current.words, exonToken)):
	case isWrapped, isClassification, isRead && !deniesAlteration(current.words) && (hasVerdict(current.words) || hasSubject(current.words)):
	case isAsserted && !isAnswer && (isRead || !isAdjacent), current.isOtherField():
		return false
	case subject.terminator == ';' && subject.isCompact() && (!isRead || !isNegated(current.words)): // "KRAS:G12D;pending"
		return false
	}
	if len(subject.findings) > 0 {
		subject.refuse(newScopeError(subject.getFirstGene()))
	}
	refuseListMembers(p.statements[:slices.Index(p.statements, subject)], &statement{text: joined.text, words: joined.words, err: newScopeError(subject.getFirstGene())}, deniesAlteration(current.words) && !deniesAlteration(subject.words))
	p.subjectText = joined.text
	return false
}
