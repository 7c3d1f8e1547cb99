package importer

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"golang.org/x/text/unicode/norm"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/site/cohort"
)

// cellParser converts the text of a table's cells. It parses each distinct value
// once, so equal values also share their memory.
type cellParser struct {
	terms            *mapping.Mapping
	vocabulary       *vocabulary.Vocabulary
	aliasRecorder    *notation.AliasRecorder
	parseDiagnosis   func(string) (notation.Diagnosis, error)
	parseICDCells    func(string) (mapping.CodedDiagnosis, error)
	parseStage       func(string) (string, error)
	parseLine        func(string) (int, error)
	parseOutcome     func(string) (string, error)
	parseSetting     func(string) (string, error)
	parseDrugs       func(string) *drugCell
	parseFindingItem func(string) findingsCell
	isParsedAlone    func(string) bool
	isNetworkTherapy func(string) bool
	parseECOG        func(string) ecogCell
	// resolveVitalStatus and resolveRoute return a *review.Item as their error.
	resolveRoute       func(string) (string, error)
	resolveVitalStatus func(string) (mapping.VitalStatus, error)
	// parseDrugsOfType returns parseDrugs for a cancer type, in which an ambiguous acronym is an unknown drug.
	parseDrugsOfType func(cancerType string) func(string) *drugCell
	// The rows of a patient are usually adjacent and repeat the id and the findings.
	lastPatientID    string
	lastFindingsText string
	lastFindings     findingsCell
}

// drugCell holds the anticancer drugs of a therapy or regimen cell.
type drugCell struct {
	drugs []timeline.Drug
	names []string
	// items lists the unresolved text or names. drugs has one drug without a class for each.
	items []*review.Item
	// settingItem is set if isAdjuvant rests on a text that is not fully parsed.
	settingItem *review.Item
	// isAdjuvant is set if the text states that setting, and isSequence if it names treatments of several lines.
	isAdjuvant, isSequence bool
	// isList is set for an unresolved text with several items.
	isList bool
}

// unnamedDrugs stands for a treatment that the export states to be unknown.
var unnamedDrugs = &drugCell{drugs: []timeline.Drug{{Key: "(unknown)", Name: mapping.Other}}}

// statesUnknownDrug is false for the other missing values, such as NA, which can also mean that no drug was given.
func statesUnknownDrug(text string) bool {
	return slices.Contains([]string{"unknown", "notavailable"}, mapping.Fold(text))
}

// findingsCell holds the findings of a cell, and what was left out.
type findingsCell struct {
	biomarkers []profile.Biomarker
	notes      []string
	// items lists the statements that are not understood. deferredItems lists those of an unknown gene, which a later definition can read.
	items, deferredItems []*review.Item
	// hasContextError is set if a statement is refused only because of the text around it.
	hasContextError bool
	// unreadGenes are named in items that were not understood.
	unreadGenes []string
	// storedGenes are the known ones of those, without the genes of deferred items.
	storedGenes []string
	// unknownSymbols holds the upper-case words that can be unknown genes, and at which items failed that are not deferred.
	unknownSymbols []string
	// deferredSymbols holds the unknown genes of the deferred items.
	deferredSymbols []string
	// unreadTexts holds the other items that were not understood.
	unreadTexts []string
}

func newCellParser(terms *mapping.Mapping) *cellParser {
	p := &cellParser{
		terms: terms, vocabulary: terms.Definition.Vocabulary, aliasRecorder: terms.AliasRecorder,
		parseDiagnosis: memoizeParser(func(text string) (notation.Diagnosis, error) {
			return terms.ParseDiagnosis(mapping.NewTerm(text))
		}),
		parseICDCells: memoizeParser(func(text string) (mapping.CodedDiagnosis, error) { return resolveICDCells(terms, text), nil }),
		parseStage: memoizeParser(func(text string) (string, error) {
			return notation.NormalizeStage(translateCell(terms, mapping.Stages, text))
		}),
		parseLine: memoizeParser(func(text string) (int, error) {
			return notation.ParseLineNumber(translateCell(terms, mapping.Lines, text))
		}),
		parseOutcome: memoizeParser(func(text string) (string, error) { return terms.ResolveOutcome(mapping.NewTerm(text)) }),
		parseSetting: memoizeParser(func(text string) (string, error) { return terms.ResolveSetting(mapping.NewTerm(text)) }),
		parseDrugs:   memoizeFunction(func(text string) *drugCell { return parseDrugCell(terms, text, terms.ResolveDrugs) }),
		parseECOG:    newECOGParser(terms),
		isNetworkTherapy: memoizeFunction(func(name string) bool {
			_, err := terms.Definition.NormalizeTherapy(name)
			return err == nil
		}),
	}
	p.parseDrugsOfType = memoizeFunction(func(cancerType string) func(string) *drugCell {
		return memoizeFunction(func(text string) *drugCell {
			if terms.FindAmbiguousAcronym(text, cancerType) != "" {
				return parseDrugCell(terms, text, terms.NewUnresolvedDrug)
			}
			return p.parseDrugs(text)
		})
	})
	p.resolveRoute = memoizeParser(terms.ResolveRoute)
	p.resolveVitalStatus = memoizeParser(terms.ResolveVitalStatus)
	parseDiagnosis := p.parseDiagnosis
	p.parseDiagnosis = func(text string) (notation.Diagnosis, error) {
		terms.RecordText(cohort.ReadingDiagnosis, mapping.NewTerm(text), "")
		return parseDiagnosis(text)
	}
	p.isParsedAlone = memoizeFunction(func(text string) bool { return len(notation.ParseFindings(p.vocabulary, text, nil).Errors) == 0 })
	p.parseFindingItem = memoizeFunction(p.parseFindingsText)
	return p
}

// recordDrugs records the text of cell, which can be nil.
func (p *cellParser) recordDrugs(kind cohort.ReadingKind, cell *drugCell, text, cancerType string) {
	if cell == nil {
		return
	}
	if cell.items == nil {
		cancerType = ""
	}
	p.terms.RecordText(kind, mapping.NewTerm(text), cancerType)
}

// ecogCell holds the results of Mapping.ResolveECOG.
type ecogCell struct {
	value string
	item  *review.Item
}

func newECOGParser(terms *mapping.Mapping) func(string) ecogCell {
	return memoizeFunction(func(text string) ecogCell {
		value, item := terms.ResolveECOG(mapping.NewTerm(text))
		return ecogCell{value, item}
	})
}

// parseDrugCell returns nil for a missing value.
func parseDrugCell(terms *mapping.Mapping, text string, resolveDrugs func(mapping.Term) ([]timeline.Drug, []*review.Item)) *drugCell {
	_, isMapped := mapping.Lookup(terms.Drugs, mapping.NewTerm(text))
	if text == "" || !isMapped && mapping.IsMissingValue(text) {
		return nil
	}
	drugs, items := resolveDrugs(mapping.NewTerm(text))
	cell := &drugCell{drugs: drugs, names: listDrugNames(drugs), items: items, isAdjuvant: mapping.MentionsAdjuvant(text), isSequence: terms.NamesSeveralLines(text)}
	cell.isList = items != nil && len(drug.SplitRegimen(text)) > 1
	if isMapped { // The entry gives the drugs, but not the role of the other words.
		cell.isAdjuvant, cell.settingItem = findAdjuvantMention(terms, text)
	}
	return cell
}

// findAdjuvantMention reports whether free text can state that its course is adjuvant. item is set if that is not certain.
func findAdjuvantMention(terms *mapping.Mapping, text string) (isAdjuvant bool, item *review.Item) {
	setting, err := terms.ResolveSetting(mapping.NewTerm(text))
	if item, isUnresolved := errors.AsType[*review.Item](err); isUnresolved && mapping.MentionsAdjuvant(text) {
		item.IsRequired = false
		return true, item
	}
	return setting == mapping.Adjuvant, nil
}

// translateCell returns the value that table has for text, or else the normalized text.
func translateCell(terms *mapping.Mapping, table *mapping.Table, text string) string {
	if value, isMapped := terms.LookupEntry(table, mapping.NewTerm(text)); isMapped {
		return strings.TrimPrefix(value, mapping.Ignore)
	}
	return normalizeCell(text)
}

func memoizeFunction[T any](convert func(string) T) func(string) T {
	values := map[string]T{}
	return func(text string) T {
		value, isKnown := values[text]
		if !isKnown {
			text = strings.Clone(text) // Do not retain the whole record.
			value = convert(text)
			values[text] = value
		}
		return value
	}
}

func memoizeParser[T any](parse func(string) (T, error)) func(string) (T, error) {
	type result struct {
		value T
		err   error
	}
	memoized := memoizeFunction(func(text string) result {
		value, err := parse(text)
		return result{value, err}
	})
	return func(text string) (T, error) {
		parsed := memoized(text)
		return parsed.value, parsed.err
	}
}

// normalizeCell undoes the ways in which a spreadsheet writes a small integer or an empty cell.
func normalizeCell(text string) string {
	if mapping.IsMissingValue(text) {
		return ""
	}
	text = strings.TrimSuffix(norm.NFKC.String(text), ".")
	if number, err := strconv.ParseFloat(text, 64); err == nil && !strings.ContainsAny(text, "iI") {
		return strconv.FormatFloat(number, 'g', -1, 64)
	}
	return text
}

func isResponse(outcome string) bool {
	return outcome == mapping.CompleteResponse || outcome == mapping.PartialResponse
}

// roundedNumberPattern matches a long number that a spreadsheet has rounded, such as 1.23457E+11.
var roundedNumberPattern = lazyregexp.New(`^\d([.,]\d+)?[Ee]\+\d+$`)

var errRoundedID = errors.New("the id is in exponent notation, so a spreadsheet has rounded it; export the column as text")

// placeholderIDPattern matches the error values of spreadsheets, the null values of other programs, and text without a letter or digit.
var placeholderIDPattern = lazyregexp.New(`(?i)^(#[\pL/_ ]+0?[!?]|#N/?[ADVB]|Err:\d+|<?(na|null|none|nil|missing|undefined|redacted|tbd|tba|pending)>?|\(?(blank|empty)\)?|\\N|[^\pL\pN]*)$`)

// isPlaceholderID reports whether text stands for a missing id. Rows with it are not one patient.
func isPlaceholderID(text string) bool {
	if strings.ContainsAny(text, "0123456789") && text[0] != '#' && !strings.HasPrefix(text, "Err:") {
		return false
	}
	return mapping.IsMissingValue(text) || placeholderIDPattern.MatchString(text)
}

// parsePatientID returns "" for a placeholder.
func (p *cellParser) parsePatientID(text string) (string, error) {
	if text != p.lastPatientID {
		if isPlaceholderID(text) {
			return "", nil
		}
		if strings.IndexByte(text, '+') > 0 && roundedNumberPattern.MatchString(text) {
			return "", errRoundedID
		}
		p.lastPatientID = strings.Clone(norm.NFC.String(text))
	}
	return p.lastPatientID, nil
}

func (p *cellParser) parseFindings(text string) (findingsCell, error) {
	if text == p.lastFindingsText {
		return p.lastFindings, nil
	}
	itemCount := strings.Count(text, ";") + 1
	if itemCount > cohort.MaxBiomarkerCount {
		return findingsCell{}, fmt.Errorf("biomarker count %d exceeds the limit of %d", itemCount, cohort.MaxBiomarkerCount)
	}
	cellText, text := text, p.translateFindings(text)
	cell := findingsCell{biomarkers: make([]profile.Biomarker, 0, itemCount)}
	for item := range strings.SplitSeq(text, ";") {
		// Only GENE:variant means the same beside any other item. "EGFR; ALK: negative" needs the whole cell.
		var biomarkers []profile.Biomarker
		gene, _, hasColon := strings.Cut(strings.TrimSpace(item), ":")
		if hasColon && !strings.ContainsFunc(strings.TrimSpace(item), unicode.IsSpace) && gene != "CHR19Q" { // with a loss of 1p, its loss is one finding
			if parsed := p.parseFindingItem(item); parsed.notes == nil {
				biomarkers = parsed.biomarkers
			}
		}
		if len(biomarkers) != 1 || biomarkers[0].Gene != gene {
			cell = p.parseFindingsText(text)
			break
		}
		cell.biomarkers = append(cell.biomarkers, biomarkers[0])
	}
	if cell.hasContextError && cell.items == nil {
		cell.items = []*review.Item{mapping.Findings.NewItem(mapping.NewTerm(cellText))}
	}
	p.lastFindingsText, p.lastFindings = cellText, cell
	return cell, nil
}

// translateFindings applies [findings] to the whole text, or else to each part between semicolons.
func (p *cellParser) translateFindings(text string) string {
	if !p.terms.HasEntries(mapping.Findings) {
		return text
	}
	parts := strings.Split(text, ";")
	if _, isMapped := p.terms.LookupEntry(mapping.Findings, mapping.NewTerm(text)); isMapped {
		parts = []string{text}
	}
	for index, part := range parts {
		if value, isMapped := p.terms.LookupEntry(mapping.Findings, mapping.NewTerm(part)); isMapped {
			parts[index] = value
		}
	}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == mapping.Ignore }), ";")
}

func (p *cellParser) parseFindingsText(text string) findingsCell {
	if text == "" || mapping.IsMissingValue(text) || mapping.Fold(text) == "none" {
		return findingsCell{}
	}
	p.aliasRecorder.RecordText(text)
	parsed := notation.ParseFindings(p.vocabulary, text, nil)
	// A translation replaces its statement in the text, so that a heading or a negation beside it still applies.
	translated := text
	for _, err := range parsed.Errors {
		if value, isMapped := p.terms.LookupEntry(mapping.Findings, mapping.NewTerm(err.Text)); isMapped {
			translated = strings.Replace(translated, err.Text, strings.TrimPrefix(value, mapping.Ignore), 1)
		}
	}
	if translated != text {
		text, parsed = translated, notation.ParseFindings(p.vocabulary, translated, nil)
	}
	// Only an error at an unknown word can end with another vocabulary.
	atWords := notation.ParsedFindings{Errors: slices.DeleteFunc(slices.Clone(parsed.Errors), func(err *profile.FieldError) bool { return err.Term == "" })}
	cell := findingsCell{biomarkers: append(parsed.Findings, notation.ListDeferredFindings(p.vocabulary, text, atWords)...)}
	for _, finding := range parsed.Findings {
		if notation.IsAmbiguousPositive(finding) && strings.Contains(text, finding.String()) {
			cell.notes = append(cell.notes, fmt.Sprintf(`%s is read as a stain, which counts for no mutation query; write "%s mutation" for a mutation`, finding, finding.Gene))
		}
	}
	for _, item := range parsed.NonAlterations {
		cell.notes = append(cell.notes, describeNonAlteration(item.Reason))
	}
	for _, err := range parsed.Errors {
		cell.notes = append(cell.notes, fmt.Sprintf("the finding %.128q is not understood and is left out: %s", err.Text, err.Message))
		genes := notation.ListMentionedGenes(p.vocabulary, err.Text)
		symbol := strings.ToUpper(err.Term)
		isDeferred := slices.Contains(cell.biomarkers, profile.Biomarker{Gene: profile.DeferredGene, Variant: err.Text})
		switch item := mapping.Findings.NewItem(mapping.NewTerm(err.Text)); {
		case !strings.Contains(text, err.Text) || p.isParsedAlone(err.Text):
			cell.hasContextError = true
		case isDeferred && strings.Contains(err.Text, symbol):
			cell.deferredItems = append(cell.deferredItems, item)
		default:
			cell.items = append(cell.items, item)
		}
		cell.unreadGenes = append(cell.unreadGenes, genes...)
		if isDeferred {
			cell.deferredSymbols = append(cell.deferredSymbols, symbol)
		} else {
			if slices.Contains(genes, symbol) && !p.vocabulary.HasGene(symbol) && strings.Contains(err.Text, symbol) {
				cell.unknownSymbols = append(cell.unknownSymbols, symbol)
			}
			cell.unreadTexts = append(cell.unreadTexts, err.Text)
			cell.storedGenes = append(cell.storedGenes, slices.DeleteFunc(genes, func(gene string) bool { return !p.vocabulary.HasGene(gene) })...)
		}
	}
	cell.notes = slices.Compact(cell.notes)
	return cell
}

func describeNonAlteration(reason notation.NonAlterationReason) string {
	return fmt.Sprintf("a result is left out as no alteration: %s", reason)
}
