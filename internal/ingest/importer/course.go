package importer

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// Column indexes of a record, in the order of mapping.ColumnNames.
const (
	columnPatientID = iota
	columnCancerType
	columnStage
	columnLine
	columnTherapy
	columnOutcome
	columnBiomarkers
	columnSetting
	columnRegimen
	columnCount
)

// record is the trimmed text of one course.
type record [columnCount]string

// parsedRecord is a valid record. It is a course unless dropReason is set.
type parsedRecord struct {
	course        cohort.Course
	isCombination bool
	dropReason    string
}

// courseParser converts the text of a record to a canonical course. It parses
// each distinct value once, so equal values also share their memory.
type courseParser struct {
	defaults        record
	parseCancerType func(string) (string, error)
	parseStage      func(string) (string, error)
	parseLine       func(string) (int, error)
	parseTherapy    func(string) (string, error)
	parseOutcome    func(string) (string, error)
	parseSetting    func(string) (string, error)
	parseRegimen    func(string) (isCombination bool, err error)
	parseBiomarker  func(string) (profile.Biomarker, error)
	// The rows of a patient are usually adjacent and repeat the id and the biomarker list.
	lastPatientID     string
	lastBiomarkerText string
	lastBiomarkers    []profile.Biomarker
}

func newCourseParser(terms *mapping.Mapping) *courseParser {
	memoizeResolver := func(resolve func(mapping.Term) (string, error)) func(string) (string, error) {
		return memoizeParser(func(text string) (string, error) { return resolve(mapping.NewTerm(text)) })
	}
	parser := &courseParser{
		parseCancerType: memoizeResolver(terms.ResolveDiagnosis),
		parseStage:      memoizeParser(func(text string) (string, error) { return profile.NormalizeStage(normalizeCell(text)) }),
		parseLine:       memoizeParser(func(text string) (int, error) { return profile.NormalizeLine(normalizeCell(text)) }),
		parseTherapy:    memoizeResolver(terms.ResolveDrug),
		parseOutcome:    memoizeResolver(terms.ResolveOutcome),
		parseSetting:    memoizeResolver(terms.ResolveSetting),
		parseRegimen: memoizeParser(func(text string) (bool, error) {
			return !mapping.IsMissingValue(text) && combinationPattern.MatchString(text), nil
		}),
		parseBiomarker: memoizeParser(func(text string) (profile.Biomarker, error) {
			return parseBiomarkerItem(terms.Definition.Vocabulary, norm.NFKC.String(text))
		}),
	}
	for column, name := range mapping.ColumnNames {
		parser.defaults[column] = terms.Defaults[name]
	}
	return parser
}

func memoizeParser[T any](parse func(string) (T, error)) func(string) (T, error) {
	values := map[string]T{}
	return func(text string) (T, error) {
		if value, isKnown := values[text]; isKnown {
			return value, nil
		}
		text = strings.Clone(text) // Do not retain the whole record.
		value, err := parse(text)
		if err == nil {
			values[text] = value
		}
		return value, err
	}
}

// normalizeCell undoes the ways in which a spreadsheet writes a small integer or an empty cell.
func normalizeCell(text string) string {
	if mapping.IsMissingValue(text) {
		return ""
	}
	text = norm.NFKC.String(text)
	if number, err := strconv.ParseFloat(text, 64); err == nil && !strings.ContainsAny(text, "iI") {
		return strconv.FormatFloat(number, 'g', -1, 64)
	}
	return text
}

// combinationPattern matches a list of drugs, or the acronym of a common combination.
var combinationPattern = regexp.MustCompile(
	`(?i)\w\s*[+/,;&]\s*\w|\s(and|plus|with)\s|combination|fol(f|ir)|capox|xelox|gemox|chop|\b(flot|abvd|bep|mvac|fec|cmf|ac|ec|tc|ac-t|tchp?|thp)\b`)

// roundedNumberPattern matches a long number that a spreadsheet has rounded, such as 1.23457E+11.
var roundedNumberPattern = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d+$`)

// parseRecord returns the parsed record, or the index of the invalid column and the cause.
func (p *courseParser) parseRecord(fields *record) (parsed parsedRecord, column int, err error) {
	for column := range fields {
		if fields[column] == "" {
			fields[column] = p.defaults[column]
		}
	}
	for _, column := range [...]int{columnPatientID, columnCancerType, columnTherapy} {
		if fields[column] == "" {
			return parsed, column, errEmptyValue
		}
	}
	course := &parsed.course
	if course.PatientID, err = p.parsePatientID(fields[columnPatientID]); err != nil {
		return parsed, columnPatientID, err
	}
	if course.CancerType, err = p.parseCancerType(fields[columnCancerType]); err != nil {
		return parsed, columnCancerType, err
	}
	if course.Therapy, err = p.parseTherapy(fields[columnTherapy]); err != nil {
		return parsed, columnTherapy, err
	}
	if fields[columnSetting] != "" {
		setting, err := p.parseSetting(fields[columnSetting])
		if err != nil {
			return parsed, columnSetting, err
		}
		if setting == mapping.Adjuvant {
			parsed.dropReason = reasonAdjuvant
		}
	}
	switch {
	case course.CancerType == mapping.Ignore:
		parsed.dropReason = reasonIgnoredType
	case course.Therapy == mapping.Ignore || course.Therapy == mapping.Other:
		parsed.dropReason = reasonOtherDrug
	}
	if parsed.dropReason != "" {
		return parsed, 0, nil
	}
	column, err = p.parseCountedFields(fields, &parsed)
	return parsed, column, err
}

var errEmptyValue = errors.New("value is empty")

// parseCountedFields parses the fields that matter only for a course of a network therapy.
func (p *courseParser) parseCountedFields(fields *record, parsed *parsedRecord) (column int, err error) {
	course := &parsed.course
	if course.Stage, err = p.parseStage(fields[columnStage]); err != nil {
		return columnStage, err
	}
	if course.Line, err = p.parseLine(fields[columnLine]); err != nil {
		return columnLine, err
	}
	outcome, err := p.parseOutcome(fields[columnOutcome])
	if err != nil {
		return columnOutcome, err
	}
	course.Outcomes = cohort.Outcomes{cohort.NewOutcome(isResponse(outcome))}
	if outcome == mapping.NotEvaluable {
		parsed.dropReason = reasonNotEvaluable
	}
	if fields[columnRegimen] != "" {
		parsed.isCombination, _ = p.parseRegimen(fields[columnRegimen]) // every text is a valid regimen
	}
	course.Biomarkers, err = p.parseBiomarkers(fields[columnBiomarkers])
	return columnBiomarkers, err
}

func isResponse(outcome string) bool {
	return outcome == mapping.CompleteResponse || outcome == mapping.PartialResponse
}

func (p *courseParser) parsePatientID(text string) (string, error) {
	if text != p.lastPatientID {
		if strings.IndexByte(text, '+') > 0 && roundedNumberPattern.MatchString(text) {
			return "", errors.New("the id is in exponent notation, so a spreadsheet has rounded it; export the column as text")
		}
		p.lastPatientID = strings.Clone(norm.NFC.String(text))
	}
	return p.lastPatientID, nil
}

func (p *courseParser) parseBiomarkers(text string) ([]profile.Biomarker, error) {
	if text == p.lastBiomarkerText {
		return p.lastBiomarkers, nil
	}
	itemCount := strings.Count(text, ";") + 1
	if itemCount > cohort.MaxBiomarkerCount {
		return nil, fmt.Errorf("biomarker count %d exceeds the limit of %d", itemCount, cohort.MaxBiomarkerCount)
	}
	biomarkers := make([]profile.Biomarker, 0, itemCount)
	for item := range strings.SplitSeq(text, ";") {
		biomarker, err := p.parseBiomarker(strings.TrimSpace(item))
		if err != nil {
			return nil, err
		}
		if biomarker.Gene != "" {
			biomarkers = append(biomarkers, biomarker)
		}
	}
	p.lastBiomarkerText, p.lastBiomarkers = text, biomarkers
	return biomarkers, nil
}

// parseBiomarkerItem parses "GENE:variant". A gene alone is an unspecified
// alteration, and a spelling of "no finding" gives the zero Biomarker.
func parseBiomarkerItem(vocabulary *profile.Vocabulary, text string) (profile.Biomarker, error) {
	item := profile.SplitBiomarker(text)
	if vocabulary.IsListedGene(item.Gene) {
		return vocabulary.NormalizeBiomarker(item.Gene, item.Variant)
	}
	if folded := mapping.Fold(text); mapping.IsMissingValue(text) || folded == "none" || folded == "nottested" || folded == "notdone" {
		return profile.Biomarker{}, nil
	}
	biomarker, err := vocabulary.NormalizeBiomarker(item.Gene, item.Variant)
	if err != nil || vocabulary.IsListedGene(biomarker.Gene) {
		return biomarker, err
	}
	// An unlisted symbol is accepted, so text that only has the syntax of one must be refused here.
	if _, err := vocabulary.NormalizeBiomarker(biomarker.Gene+"X", item.Gene); err == nil && !strings.Contains(text, ":") {
		return profile.Biomarker{}, fmt.Errorf("%.128q is a variant without a gene, expected GENE:variant", text)
	}
	for part := range strings.FieldsFuncSeq(item.Gene, func(r rune) bool { return r == '-' || r == '_' }) {
		if vocabulary.IsListedGene(part) && (biomarker.Variant == "fusion" || !strings.Contains(text, ":")) {
			return profile.Biomarker{}, fmt.Errorf("%.128q joins the gene %s with other text, expected GENE:variant, such as ALK:fusion", text, part)
		}
	}
	return biomarker, nil
}
