// Package omop reads the records that deploy/omop/cases.sql prints, and gives each its meaning.
//
// The query lists the concepts, and then the records in the order of their patients. A Reader interprets each distinct
// record once, and yields one Chart at a time, so its memory does not grow with the number of records.
//
// Invariant: every record has a rule of this package, a meaning from mapping.ResolveStatement, or a review item.
// A rule applies only if all of a record's concept, value and qualifier are understood.
package omop

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// HeaderPrefix starts the output of the query.
const HeaderPrefix = "omop_table,"

// The columns of the query.
const (
	columnTable = iota
	columnPersonID
	columnConceptID
	columnSourceConceptID
	columnValueConceptID
	columnQualifierConceptID
	columnSourceText
	columnValueText
	columnQualifierText
	columnFirstDate
	columnLastDate
	columnEndDate
	columnSupplyEndDate
	columnRecordCount
	columnName
	columnVocabulary
	columnClass
	columnCode
	columnICDCategories
	columnTraits
)

const header = HeaderPrefix + "person_id,concept_id,source_concept_id,value_concept_id,qualifier_concept_id," +
	"source_text,value_text,qualifier_text,first_date,last_date,end_date,supply_end_date,record_count," +
	"concept_name,vocabulary_id,concept_class_id,concept_code,icd_categories,traits"

// The values of columnTable.
const (
	tableAbsent      = "absent_table"
	tableConcept     = "concept"
	tableCondition   = "condition_occurrence"
	tableDeath       = "death"
	tableDrug        = "drug_exposure"
	tableEpisode     = "episode"
	tableMeasurement = "measurement"
	tableObservation = "observation"
	tableProcedure   = "procedure_occurrence"
	tableVisit       = "visit_occurrence"
)

const (
	// maxPatientRowCount bounds the memory of one chart.
	maxPatientRowCount = 1_000_000
	// maxCachedCount bounds the interpreted records that are kept. Only free text exceeds it.
	maxCachedCount = 1 << 18
)

// remoteDatePattern matches the dates of PostgreSQL that no clinical event has.
var remoteDatePattern = lazyregexp.New(`^(-?infinity|\d{5,}-\d\d-\d\d|.* BC)$`)

// concept is a row of the vocabulary. The zero value is concept 0.
type concept struct {
	name, vocabulary, class, code string
	// firstCategory and lastCategory bound the ICD-10 categories of the concept, or of the codes that map to it.
	firstCategory, lastCategory string
	traits                      []string
}

func (c *concept) hasTrait(trait string) bool { return slices.Contains(c.traits, trait) }

func (c *concept) isAbsent() bool { return c.vocabulary == "" }

// record is the content of a row, without its patient and dates.
type record struct {
	table                                string
	standard, source, value, qualifier   *concept
	sourceText, valueText, qualifierText string
}

// event is a record of one patient, on one or several days of a month.
type event struct {
	*fact
	rowNumber                   int
	first, last, end, supplyEnd timeline.Date
	recordCount                 int
}

// Reader reads the output of the query.
type Reader struct {
	// AbsentTables lists the tables that the database lacks.
	AbsentTables []string

	terms    *mapping.Mapping
	today    timeline.Date
	concepts map[string]*concept
	facts    map[string]*fact
	// hasResponseEpisodes is set if a progression is one of several response categories that the database records.
	hasResponseEpisodes bool
}

// NewReader returns a Reader for which a date after today is a placeholder.
func NewReader(terms *mapping.Mapping, today timeline.Date) *Reader {
	return &Reader{terms: terms, today: today, concepts: map[string]*concept{"": {}}, facts: map[string]*fact{}}
}

// ReadCharts calls addChart for each patient. readRow returns the fields of the next row, and io.EOF after the last.
func (r *Reader) ReadCharts(readRow func() ([]string, error), addChart func(*Chart) error) error {
	if fields, err := readRow(); err != nil || strings.Join(fields, ",") != header {
		return errors.Join(errors.New("the header is not that of this release's deploy/omop/cases.sql"), err)
	}
	isRead := map[string]bool{}
	patientID := ""
	var events []event
	for rowNumber := 2; ; rowNumber++ {
		fields, err := readRow()
		if len(events) > 0 && (errors.Is(err, io.EOF) || err == nil && fields[columnPersonID] != patientID) {
			if err := addChart(r.buildChart(patientID, events)); err != nil {
				return err
			}
			events = events[:0]
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if syntax, isSyntax := errors.AsType[*csv.ParseError](err); isSyntax {
			return fmt.Errorf("row %d: %w; run the query again if the file is truncated", rowNumber, syntax.Err)
		} else if err != nil {
			return err
		}
		if fields[columnPersonID] != patientID {
			patientID = strings.Clone(fields[columnPersonID])
			if isRead[patientID] || patientID == "" {
				return fmt.Errorf("row %d: the rows are not in the order of the query", rowNumber)
			}
			isRead[patientID] = true
		}
		if patientID == "" {
			err = r.addDefinition(fields)
		} else {
			events, err = r.appendEvent(events, fields, rowNumber)
		}
		if err != nil {
			return fmt.Errorf("row %d: %w", rowNumber, err)
		}
	}
}

func (r *Reader) addDefinition(fields []string) error {
	switch fields[columnTable] {
	case tableAbsent:
		r.AbsentTables = append(r.AbsentTables, fields[columnSourceText])
	case tableConcept:
		added := &concept{
			name: fields[columnName], vocabulary: fields[columnVocabulary], class: fields[columnClass],
			code: fields[columnCode], traits: strings.Fields(fields[columnTraits]),
		}
		added.firstCategory, added.lastCategory, _ = strings.Cut(fields[columnICDCategories], " ")
		r.concepts[fields[columnConceptID]] = added
		if outcome := getEpisodeMeaning(added).GetOutcome(); outcome != "" && outcome != mapping.ProgressiveDisease {
			r.hasResponseEpisodes = true
		}
	default:
		return errors.New("person_id is empty")
	}
	return nil
}

func (r *Reader) appendEvent(events []event, fields []string, rowNumber int) ([]event, error) {
	if len(events) == maxPatientRowCount {
		return nil, fmt.Errorf("the patient's row count exceeds the limit of %d", maxPatientRowCount)
	}
	known, err := r.findFact(fields)
	if err != nil {
		return nil, err
	}
	added := event{fact: known, rowNumber: rowNumber}
	if added.recordCount, err = strconv.Atoi(fields[columnRecordCount]); err != nil {
		return nil, errors.New("record_count is not a number")
	}
	for index, date := range []*timeline.Date{&added.first, &added.last, &added.end, &added.supplyEnd} {
		text := fields[columnFirstDate+index]
		if index > 0 && text == fields[columnFirstDate] { // Most rows repeat one date.
			*date = added.first
			continue
		}
		*date = timeline.ParseISODay(text)
		if !date.IsKnown && text != "" && !remoteDatePattern.MatchString(text) {
			return nil, fmt.Errorf("%.64q is not a date such as 2021-03-24; import the output of the query unchanged",
				text)
		}
	}
	return append(events, added), nil
}

// findFact returns the meaning of the record in fields.
func (r *Reader) findFact(fields []string) (*fact, error) {
	key := append(make([]byte, 0, 256), fields[columnTable]...)
	for _, field := range fields[columnConceptID:columnFirstDate] {
		key = append(append(key, 0), field...)
	}
	if known := r.facts[string(key)]; known != nil {
		return known, nil
	}
	if !utf8.Valid(key) {
		return nil, errors.New("the text is not UTF-8")
	}
	getConcept := func(column int) *concept {
		if found := r.concepts[fields[column]]; found != nil {
			return found
		}
		return &concept{vocabulary: "unlisted", code: fields[column]} // The vocabulary lacks the id.
	}
	known, err := r.interpret(&record{
		table: fields[columnTable], standard: getConcept(columnConceptID), source: getConcept(columnSourceConceptID),
		value: getConcept(columnValueConceptID), qualifier: getConcept(columnQualifierConceptID),
		sourceText: strings.TrimSpace(fields[columnSourceText]), valueText: strings.TrimSpace(fields[columnValueText]),
		qualifierText: strings.TrimSpace(fields[columnQualifierText]),
	})
	if len(r.facts) == maxCachedCount {
		clear(r.facts)
	}
	r.facts[string(key)] = known
	return known, err
}
