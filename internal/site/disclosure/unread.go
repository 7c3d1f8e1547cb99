package disclosure

import (
	"slices"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/site/cohort"
)

// UnreadTerms holds the terms of an import that a later vocabulary does not read alike.
type UnreadTerms struct {
	// Findings meet no criterion.
	Findings []string
	// CancerTypes match only their remaining ancestors.
	CancerTypes []string
	// RowCount is the number of the export's rows that the import did not keep whole, and that an import under the later definition might.
	RowCount int
}

// ListUnreadTerms returns the terms that were imported under another definition and that the vocabulary of definition cannot read.
func (v *Version) ListUnreadTerms(definition *definition.Definition) (terms UnreadTerms, _ error) {
	state, err := v.loadBuildState()
	if err != nil || state.source == nil || state.source.DefinitionDigest == definition.Digest() {
		return terms, err
	}
	terms.RowCount = state.source.DefinitionDependentRowCount
	for _, finding := range state.source.Findings {
		if !finding.IsDeferred() && !notation.CanReadStoredFinding(definition.Vocabulary, finding) {
			terms.Findings = append(terms.Findings, finding.String())
		}
	}
	for _, code := range state.source.CancerTypes {
		if _, err := notation.NormalizeStoredCode(definition.Vocabulary, code); err != nil && code != "" {
			terms.CancerTypes = append(terms.CancerTypes, code)
		}
	}
	return terms, nil
}

// unrecordedRowsTerm stands in a list of changed terms for the rows that an import without cohort.Readings has dropped.
const unrecordedRowsTerm = "any dropped rows"

// countUnstoredRows returns cohort.UnrecordedImport.DroppedRowCount for BuildInput.ImportedRowCount. Each row gives at most one course.
func (v *Version) countUnstoredRows(importedRowCount int) int {
	if importedRowCount < max(v.courseCount, 1) {
		return evidence.UnknownBound
	}
	return importedRowCount - v.courseCount
}

// updateUnrecordedImport returns the cohort.DependentTerms.Unrecorded of source after the rebuild of input.
func updateUnrecordedImport(source *cohort.Source, input *BuildInput) *cohort.UnrecordedImport {
	previous := input.Previous
	updated := cohort.UnrecordedImport{
		DroppedRowCount: previous.countUnstoredRows(input.ImportedRowCount), CoveredDigests: []string{source.DefinitionDigest, previous.DefinitionDigest()},
	}
	if stored := source.DependentTerms.Unrecorded; stored != nil {
		updated = *stored
	}
	// Format 2 has another digest for the same definition.
	isCovered := previous.stored.isFormat2() || input.HasNoAddedTerms && slices.Contains(updated.CoveredDigests, previous.DefinitionDigest())
	if digest := input.Definition.Digest(); isCovered && !slices.Contains(updated.CoveredDigests, digest) {
		updated.CoveredDigests = append(slices.Clip(updated.CoveredDigests), digest)
	}
	if updated.IsCovered(input.Definition) {
		updated.NamesDigest = input.Definition.Vocabulary.GetNamesDigest()
	}
	return &updated
}

// findChangedTerms returns, sorted, the terms by which an import under next would give other courses
// than those of source, and an upper bound of the number of patients whom that concerns.
func findChangedTerms(source *cohort.Source, next *definition.Definition) (terms []string, patientCount int) {
	terms, patientCount = source.FindChangedTerms(next)
	readings := source.DependentTerms.Readings
	isCovered := source.DefinitionDigest == next.Digest() && readings.NamesDigest == next.Vocabulary.GetNamesDigest()
	if unrecorded := source.DependentTerms.Unrecorded; unrecorded != nil {
		readings, isCovered = source.InferReadings(next), unrecorded.IsCovered(next)
		if !isCovered && unrecorded.DroppedRowCount > 0 {
			terms, patientCount = append(terms, unrecordedRowsTerm), patientCount+unrecorded.DroppedRowCount
		}
	}
	if !isCovered {
		changed, count := mapping.FindChangedReadings(readings, next)
		terms, patientCount = append(terms, changed...), patientCount+count
	}
	slices.Sort(terms)
	return slices.Compact(terms), patientCount
}

// HasOtherNames reports whether v is known to have been built with other names or retired codes of the cancer types than next has.
// The digest of a definition omits them, so such a version can serve next, but needs a rebuild to read the export as next does.
func (v *Version) HasOtherNames(next *definition.Definition) bool {
	return v.stored.NamesDigest != "" && v.stored.NamesDigest != next.Vocabulary.GetNamesDigest()
}

// ListChangedTerms returns the export's terms that the version's definition reads otherwise than its import did.
// A version with any must send no packet, because its counts differ from those of a new import.
func (v *Version) ListChangedTerms() []string { return v.stored.ChangedTerms }

// ComputeImportExcess returns the most by which a packet of a new import can exceed the coarse catalog, rounded up. It is 0 without changed terms.
func (v *Version) ComputeImportExcess() int32 {
	if v.stored.ChangedTerms == nil {
		return 0
	}
	return v.roundUpExcess(v.stored.ChangedPatientCount)
}

// ComputeDroppedExcess is ComputeImportExcess for any definition that the site has not seen. It is 0 without dropped rows.
// importedRowCount is that of BuildInput.
func (v *Version) ComputeDroppedExcess(importedRowCount int) int32 {
	rowCount := v.stored.DroppedRowCount
	if !v.stored.HasDroppedRowCount {
		rowCount = v.countUnstoredRows(importedRowCount)
	}
	if rowCount == 0 {
		return 0
	}
	return v.roundUpExcess(rowCount)
}

func (v *Version) roundUpExcess(patientCount int) int32 {
	if patientCount >= evidence.UnknownBound {
		return evidence.UnknownBound
	}
	// The catalog omits the counts below the floor.
	margin := v.stored.Policy.Floor - 1
	if v.noise != nil {
		margin += v.noise.getMaxMagnitude()
	}
	return evidence.RoundUpToBound(max(patientCount+margin, evidence.MinPatientCount))
}
