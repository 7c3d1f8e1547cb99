package cohort

import (
	"cmp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// DependentTerms holds what an import has read by its definition in a way that a rebuild cannot repeat without the export's text.
type DependentTerms struct {
	// GeneAliases are the network's own aliases that the export uses.
	GeneAliases []vocabulary.GeneAlias
	// UnknownSymbols are the words at which findings failed that are not deferred.
	UnknownSymbols []string
	// DroppedRegimens holds the treatments and unread genes of the courses that were dropped for an unread target.
	DroppedRegimens []treatment
	// Readings is for mapping.FindChangedReadings.
	Readings Readings
	// Unrecorded is set by the first rebuild of an import without Readings.
	Unrecorded *UnrecordedImport
}

// AddUnknownSymbols adds those of symbols that are not listed.
func (t *DependentTerms) AddUnknownSymbols(symbols []string) {
	for _, symbol := range symbols {
		if index, isListed := slices.BinarySearch(t.UnknownSymbols, symbol); !isListed {
			t.UnknownSymbols = slices.Insert(t.UnknownSymbols, index, strings.Clone(symbol))
		}
	}
}

// AddDroppedCourse records that course was dropped under definition, because one of unreadGenes is a target of its therapy.
func (t *DependentTerms) AddDroppedCourse(definition *definition.Definition, course *Course, unreadGenes []string) {
	added := treatment{Therapy: definition.GetOriginalName(course.Therapy)}
	for _, name := range course.Drugs {
		added.Drugs = append(added.Drugs, definition.GetOriginalName(name))
	}
	added.UnreadGenes = slices.DeleteFunc(slices.Clone(unreadGenes), func(gene string) bool { return !definition.Vocabulary.HasGene(gene) })
	index, isListed := slices.BinarySearchFunc(t.DroppedRegimens, added, func(a, b treatment) int {
		return cmp.Or(strings.Compare(a.Therapy, b.Therapy), slices.Compare(a.Drugs, b.Drugs), slices.Compare(a.UnreadGenes, b.UnreadGenes))
	})
	if !isListed {
		t.DroppedRegimens = slices.Insert(t.DroppedRegimens, index, added)
	}
}

// FindChangedTerms returns, sorted, the terms by which an import under definition would give other courses
// than those of s, and an upper bound of the number of patients whom that concerns.
func (s *Source) FindChangedTerms(definition *definition.Definition) (terms []string, patientCount int) {
	if s.DefinitionDigest == definition.Digest() {
		return nil, 0
	}
	var changedGenes []string
	for _, alias := range s.DependentTerms.GeneAliases {
		if !definition.Vocabulary.HasAlias(alias) {
			terms, changedGenes = append(terms, alias.Spelling), append(changedGenes, alias.Symbol)
		}
	}
	for _, symbol := range s.DependentTerms.UnknownSymbols {
		if definition.Vocabulary.HasGene(symbol) {
			terms = append(terms, symbol)
		}
	}
	for _, dropped := range s.DependentTerms.DroppedRegimens {
		if mask := ResolveTherapies(definition, dropped.Therapy, dropped.Drugs); mask != 0 && !HasUnreadTarget(definition, mask, dropped.UnreadGenes) {
			terms = append(terms, dropped.UnreadGenes...)
		}
	}
	// Without a successor, the patients of a code would be absent from the type that replaces it.
	lostTypes := slices.DeleteFunc(slices.Clone(s.CancerTypes), func(code string) bool {
		return code == "" || definition.Vocabulary.Lineage(FindSuccessor(definition.Vocabulary, code)) != nil
	})
	if terms = append(terms, lostTypes...); terms == nil {
		return nil, 0
	}
	hasChangedGene := func(finding profile.Biomarker) bool {
		return slices.ContainsFunc(changedGenes, func(gene string) bool { return finding.Gene == gene || strings.Contains(finding.Variant, gene) })
	}
	isChanged := func(course Course) bool {
		return slices.Contains(lostTypes, course.CancerType) || slices.ContainsFunc(course.Biomarkers, hasChangedGene)
	}
	for _, courses := range s.ListPatients() {
		if slices.ContainsFunc(courses, isChanged) {
			patientCount++
		}
	}
	slices.Sort(terms)
	return slices.Compact(terms), patientCount + s.DefinitionDependentRowCount
}

// CountDroppedRows returns an upper bound of the export's patients whom s lacks, and whom an import under another definition could count.
// isKnown is false until the first rebuild of an import without Readings.
func (s *Source) CountDroppedRows() (rowCount int, isKnown bool) {
	if unrecorded := s.DependentTerms.Unrecorded; unrecorded != nil {
		return unrecorded.DroppedRowCount, true
	}
	readings := &s.DependentTerms.Readings
	rowCount = readings.UnrecordedCount
	for _, reading := range readings.Items {
		// A regimen keeps its unknown drugs as names, so the coarse catalog counts its patients.
		if len(reading.Values) == 0 && (reading.Kind == ReadingTherapy || reading.Kind == ReadingDiagnosis) {
			rowCount += reading.UseCount
		}
	}
	if len(s.DependentTerms.DroppedRegimens) > 0 {
		rowCount += s.DefinitionDependentRowCount
	}
	// MaxPatientCount sums the stored and the dropped rows.
	return min(rowCount, max(readings.MaxPatientCount-len(s.Courses), 0)), readings.NamesDigest != ""
}
