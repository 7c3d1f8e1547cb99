package mapping

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"tolvera.example/oncopool/internal/ingest/icd"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
	"tolvera.example/oncopool/internal/platform/parallel"
	"tolvera.example/oncopool/internal/site/cohort"
)

// This file finds the terms of an export that another definition would read differently. An import records each
// distinct text with its meaning, and a rebuild translates the texts again with the same function, readText.

const (
	// maxReadingCount bounds the memory and the stored size of the texts.
	maxReadingCount = 1 << 17
	nameSeparator   = "\x00"
	// unrecordedTerm stands for the texts beyond maxReadingCount in a list of changed terms.
	unrecordedTerm = "texts beyond the recorded limit"
)

// TextRecorder counts the uses of each text of an export. It is safe for concurrent use.
type TextRecorder struct {
	useCounts                  sync.Map // cohort.ExportText to *atomic.Int64
	textCount, unrecordedCount atomic.Int64
}

// RecordText counts one use of term, unless m has no TextRecorder or the mapping file translates term. A reader calls it for
// every row or resource, outside of any cache. cancerType is that of cohort.ExportText.
func (m *Mapping) RecordText(kind cohort.ReadingKind, term Term, cancerType string) {
	r, key := m.TextRecorder, cohort.ExportText{Kind: kind, Text: strings.Join(term.Names, nameSeparator), CancerType: cancerType}
	if r == nil || key.Text == "" || len(term.Codes) > 0 && m.isTranslated(kind, Term{Codes: term.Codes}) {
		return
	}
	count, isKnown := r.useCounts.Load(key)
	if !isKnown {
		if r.textCount.Load() >= maxReadingCount {
			r.unrecordedCount.Add(1)
			return
		}
		key.Text = strings.Clone(key.Text) // Do not retain the whole record.
		if count, isKnown = r.useCounts.LoadOrStore(key, new(atomic.Int64)); !isKnown {
			r.textCount.Add(1)
		}
	}
	count.(*atomic.Int64).Add(1)
}

// symbolPattern matches a word with two capitals or with a digit after a letter, and its hyphenated parts.
var symbolPattern = lazyregexp.New(`\b(?:[A-Z]{2}|[A-Za-z]+-?\d)[A-Za-z\d]*(?:-[A-Za-z\d]+)*`)

// RecordSymbols is RecordText for results that were not understood. Those can be narratives, so it keeps only the words that can be gene symbols.
func (m *Mapping) RecordSymbols(texts []string) {
	for _, text := range texts {
		for _, word := range symbolPattern.FindAllString(text, -1) {
			m.RecordText(cohort.ReadingGenes, NewTerm(word), "")
		}
	}
}

func (m *Mapping) isTranslated(kind cohort.ReadingKind, term Term) (isMapped bool) {
	switch kind {
	case cohort.ReadingTherapy, cohort.ReadingRegimen:
		_, isMapped = Lookup(m.Drugs, term)
	case cohort.ReadingDiagnosis:
		_, isMapped = Lookup(m.Diagnoses, term)
	case cohort.ReadingGenes: // The readers record only what no entry has resolved.
	}
	return isMapped
}

func toTerm(text cohort.ExportText) Term { return Term{Names: strings.Split(text.Text, nameSeparator)} }

// ListReadings returns the recorded texts with their meanings under networkDefinition, which lacks the aliases of [genes].
func (m *Mapping) ListReadings(networkDefinition *definition.Definition, maxPatientCount int) cohort.Readings {
	readings := cohort.Readings{
		NamesDigest: networkDefinition.Vocabulary.GetNamesDigest(), UnrecordedCount: int(m.TextRecorder.unrecordedCount.Load()), MaxPatientCount: maxPatientCount,
	}
	for key, count := range m.TextRecorder.useCounts.Range {
		if text := key.(cohort.ExportText); !m.isTranslated(text.Kind, toTerm(text)) {
			readings.Items = append(readings.Items, cohort.Reading{ExportText: text, UseCount: int(count.(*atomic.Int64).Load())})
		}
	}
	slices.SortFunc(readings.Items, func(a, b cohort.Reading) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), strings.Compare(a.Text, b.Text), strings.Compare(a.CancerType, b.CancerType))
	})
	for _, key := range slices.Sorted(maps.Keys(m.Drugs)) {
		readings.MappedDrugs = append(readings.MappedDrugs, [2]string{key, m.Drugs[key]})
	}
	reader := &Mapping{Definition: networkDefinition, Drugs: m.Drugs}
	addValues := func(item cohort.Reading) cohort.Reading {
		item.Values, _ = reader.readText(item.ExportText)
		return item
	}
	readings.Items = slices.Collect(parallel.MapInOrder(readings.Items, func() func(cohort.Reading) cohort.Reading { return addValues }))
	return readings
}

// readText returns cohort.Reading.Values. isResolved is false if a part of a drug's text is unknown.
func (m *Mapping) readText(text cohort.ExportText) (values []string, isResolved bool) {
	terms := m.Definition.Vocabulary
	switch text.Kind {
	case cohort.ReadingTherapy, cohort.ReadingRegimen:
		resolveDrugs := m.ResolveDrugs
		if text.CancerType != "" && m.FindAmbiguousAcronym(text.Text, text.CancerType) != "" {
			resolveDrugs = m.NewUnresolvedDrug
		}
		drugs, items := resolveDrugs(toTerm(text))
		if items != nil && text.Kind == cohort.ReadingTherapy {
			return nil, false
		}
		for _, given := range drugs {
			values = append(values, m.Definition.GetOriginalName(given.Name))
		}
		return values, items == nil
	case cohort.ReadingDiagnosis:
		if code, isCode := icd.Parse(text.Text); isCode {
			if cancerType, isCertain := icd.Translate(terms, code); isCertain {
				values = []string{cancerType}
			}
		} else if diagnosis, err := m.ParseDiagnosis(toTerm(text)); err == nil {
			values = []string{diagnosis.CancerType}
		}
	case cohort.ReadingGenes:
		values = notation.ListPossibleGenes(terms, text.Text)
	}
	return values, true
}

// FindChangedReadings returns the therapies, cancer types and genes for which an import under next would give other courses than a
// rebuild does, and an upper bound of the number of patients whom that concerns. It returns none of the export's texts.
func FindChangedReadings(readings cohort.Readings, next *definition.Definition) (terms []string, patientCount int) {
	reader := &Mapping{Definition: next, Drugs: map[string]string{}}
	for _, entry := range readings.MappedDrugs {
		reader.Drugs[entry[0]] = entry[1]
	}
	for index, changed := range slices.Collect(parallel.MapInOrder(readings.Items, func() func(cohort.Reading) []string { return reader.compareReading })) {
		if len(changed) > 0 {
			terms, patientCount = append(terms, changed...), patientCount+readings.Items[index].UseCount
		}
	}
	if readings.UnrecordedCount > 0 {
		terms, patientCount = append(terms, unrecordedTerm), patientCount+readings.UnrecordedCount
	}
	slices.Sort(terms)
	return slices.Compact(terms), min(patientCount, readings.MaxPatientCount)
}

// compareReading returns the terms in which the text's meaning under m differs from what a rebuild makes of earlier.Values.
// A text that m no longer understands is no change: the stored values say more than an import would.
func (m *Mapping) compareReading(earlier cohort.Reading) (terms []string) {
	values, isResolved := m.readText(earlier.ExportText)
	switch earlier.Kind {
	case cohort.ReadingTherapy, cohort.ReadingRegimen:
		stored, imported := cohort.ResolveTherapies(m.Definition, "", earlier.Values), cohort.ResolveTherapies(m.Definition, "", values)
		if !isResolved {
			imported |= stored
		}
		for index, therapy := range m.Definition.Therapies {
			if (stored^imported)>>index&1 == 1 {
				terms = append(terms, therapy.Name)
			}
		}
		return terms
	case cohort.ReadingDiagnosis:
		return slices.DeleteFunc(values, func(code string) bool {
			return slices.ContainsFunc(earlier.Values, func(stored string) bool {
				successor, _ := notation.NormalizeStoredCode(m.Definition.Vocabulary, stored) // A code without a successor equals none.
				return code == stored || code == successor
			})
		})
	default:
		return slices.DeleteFunc(values, func(gene string) bool { return slices.Contains(earlier.Values, gene) })
	}
}
