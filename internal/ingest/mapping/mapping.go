// Package mapping translates a hospital's own column names, drugs, diagnoses and
// outcomes into the network's terms. A term without a translation is reported,
// never guessed.
package mapping

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/platform/config"
)

const (
	// FormatVersion is the value of the version key in a mapping file.
	FormatVersion = 1
	// MaxFileSize is the size limit of a mapping file, in bytes.
	MaxFileSize = 4 << 20
)

// ColumnNames lists the columns of the case file format.
var ColumnNames = [...]string{"patient_id", "cancer_type", "stage", "line", "therapy", "outcome", "biomarkers", "setting", "regimen", "given_elsewhere", "merged_into", "ecog", "morphology",
	"vital_status", "route", "tumor_id", "origin_day", "behavior",
	"start_day", "next_treatment_day", "death_day", "last_contact_day", "report_day", "end_day", "birth_day",
	"start_date", "next_treatment_date", "death_date", "last_contact_date", "report_date", "end_date", "birth_date"}

// Values of Study.Samples.
const (
	SamplesFirst = "first"
	SamplesAll   = "all"
)

// Study holds the settings for a cBioPortal study directory.
type Study struct {
	// CourseFile names a file with one row per course. By default each patient has one course.
	CourseFile string `toml:"course_file"`
	// Samples selects the tumor samples of a patient that precede treatment.
	Samples string `toml:"samples"`
	// Biomarkers lists the findings that every patient has, such as an inclusion criterion.
	Biomarkers string `toml:"biomarkers"`
}

// Mapping is a validated mapping file, bound to a network's definition. It is
// immutable and safe for concurrent use.
type Mapping struct {
	Definition *definition.Definition `toml:"-"`
	// AliasRecorder receives each text that is read as a finding. It may be nil.
	AliasRecorder *notation.AliasRecorder `toml:"-"`
	// TextRecorder receives the texts of RecordText. It may be nil.
	TextRecorder *TextRecorder `toml:"-"`

	Version int `toml:"version"`
	// Columns maps a case file column to the export's column. "" declares it absent.
	Columns map[string]string `toml:"columns"`
	// Defaults maps a case file column to its value where the export has none.
	Defaults map[string]string `toml:"defaults"`
	Dates    Dates             `toml:"dates"`
	Study    Study             `toml:"cbioportal"`
	// Genes maps an ambiguous or local symbol to its gene. After Parse, the vocabulary of Definition reads these.
	Genes map[string]string `toml:"genes"`
	// Patients maps an id that has left the export to the patient's new id, or to "deleted".
	Patients map[string]string `toml:"-"`

	// After Parse, these tables have folded keys and canonical values.
	Drugs     map[string]string `toml:"drugs"`
	Diagnoses map[string]string `toml:"diagnoses"`
	Outcomes  map[string]string `toml:"outcomes"`
	Settings  map[string]string `toml:"settings"`
	// entries holds the entries of textTables by table name.
	entries map[string]map[string]string
	// unknownKeys holds the table name and review.FoldKey of each entry with the value "unknown".
	unknownKeys map[[2]string]bool
}

// Load reads the mapping file at path. An empty path gives the empty mapping.
func Load(path string, definition *definition.Definition) (*Mapping, error) {
	if path == "" {
		return &Mapping{Definition: definition}, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the mapping: %w", err)
	}
	defer file.Close()
	parsed, err := Parse(file, definition)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// Parse decodes a mapping file and validates its values against definition.
func Parse(input io.Reader, definition *definition.Definition) (*Mapping, error) {
	text, err := readText(input)
	if err != nil {
		return nil, err
	}
	file, rest, err := scanFile(text)
	if err != nil {
		return nil, err
	}
	m, tables := &Mapping{}, file.tables
	if err := toml.NewDecoder(bytes.NewReader(rest)).DisallowUnknownFields().Decode(m); err != nil {
		err = config.DescribeDecodeError(err)
		if _, isSyntaxError := errors.AsType[*toml.DecodeError](err); isSyntaxError {
			err = fmt.Errorf(`%w; expected TOML of the form "key" = "value"`, err)
		}
		return nil, err
	}
	m.Definition, m.unknownKeys = definition, removeUnknownEntries(tables)
	m.Drugs, m.Diagnoses, m.Outcomes, m.Settings, m.Genes = tables["drugs"], tables["diagnoses"], tables["outcomes"], tables["settings"], tables["genes"]
	maps.DeleteFunc(m.Columns, func(_, value string) bool { return value == unansweredColumn })
	m.Patients = tables["patients"]
	if m.Version != FormatVersion {
		return nil, fmt.Errorf("version is %d; the first line must be version = %d", m.Version, FormatVersion)
	}
	if len(m.Genes) > 0 {
		m.Definition = new(*definition)
		if m.Definition.Vocabulary, err = notation.WithGeneAliases(definition.Vocabulary, m.Genes); err != nil {
			return nil, fmt.Errorf("[genes] %w", err)
		}
	}
	m.Study.Samples = Fold(m.Study.Samples)
	if samples := m.Study.Samples; samples != "" && samples != SamplesFirst && samples != SamplesAll {
		return nil, fmt.Errorf("[cbioportal] samples is %q, expected %q or %q", samples, SamplesFirst, SamplesAll)
	}
	err = errors.Join(
		normalizeColumnKeys("columns", &m.Columns, ColumnNames[:]),
		normalizeColumnKeys("defaults", &m.Defaults, []string{"cancer_type", "stage", "line", "therapy", "setting", "regimen"}),
		normalizeTable("drugs", &m.Drugs, foldTerm, m.normalizeDrugValue),
		m.Dates.normalizeOrder(),
		m.Dates.normalizeContacts(),
		normalizeTable("diagnoses", &m.Diagnoses, foldTerm, acceptKeywords(func(text string) (string, error) { return notation.NormalizeCancerType(definition.Vocabulary, text) }, Ignore)),
		normalizeTable("outcomes", &m.Outcomes, foldTerm, normalizeOutcome),
		normalizeTable("settings", &m.Settings, foldTerm, normalizeSetting))
	m.entries = map[string]map[string]string{}
	for _, table := range textTables {
		entries := tables[table.Name]
		err = errors.Join(err, normalizeTable(table.Name, &entries, review.FoldKey, func(text string) (string, error) { return table.normalizeValue(m, text) }))
		m.entries[table.Name] = entries
	}
	if err == nil {
		err = m.addHeadingsToColumns()
	}
	if err != nil {
		return nil, err
	}
	return m, nil
}

func readText(input io.Reader) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), MaxFileSize+1))
	if len(text) > MaxFileSize {
		return nil, fmt.Errorf("file size exceeds the limit of %d MiB", MaxFileSize>>20)
	}
	return text, err
}

func normalizeColumnKeys(tableName string, table *map[string]string, validNames []string) error {
	normalized := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(*table)) {
		index := slices.IndexFunc(validNames, func(name string) bool { return Fold(name) == Fold(key) })
		if index < 0 {
			return fmt.Errorf("[%s] has the key %q, expected one of %s", tableName, key, strings.Join(validNames, ", "))
		}
		if _, isRepeated := normalized[validNames[index]]; isRepeated {
			return fmt.Errorf("[%s] has the key %s twice", tableName, validNames[index])
		}
		normalized[validNames[index]] = strings.TrimSpace((*table)[key])
	}
	*table = normalized
	return nil
}

func normalizeTable(tableName string, table *map[string]string, foldKey func(string) string, normalizeValue func(string) (string, error)) error {
	normalized, valuesByText := map[string]string{}, map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(*table)) {
		text := (*table)[key]
		if text == "" {
			continue // The entry is a review item without an answer.
		}
		if Fold(text) == "" {
			return fmt.Errorf("[%s] %q: value is empty", tableName, key)
		}
		value, isKnown := valuesByText[text]
		if !isKnown {
			var err error
			if value, err = normalizeValue(text); err != nil {
				return fmt.Errorf("[%s] %q: %w", tableName, key, err)
			}
			valuesByText[text] = value
		}
		if previous, isRepeated := normalized[foldKey(key)]; isRepeated && previous != value {
			return fmt.Errorf("[%s] %q is %q, but another spelling of the key is %q", tableName, key, value, previous)
		}
		normalized[foldKey(key)] = value
	}
	*table = normalized
	return nil
}

// acceptKeywords extends normalize by keywords, which users write without the parentheses.
func acceptKeywords(normalize func(string) (string, error), keywords ...string) func(string) (string, error) {
	return func(text string) (string, error) {
		value, err := normalize(text)
		if index := slices.Index(keywords, "("+Fold(text)+")"); err != nil && index >= 0 {
			return keywords[index], nil
		}
		return value, err
	}
}
