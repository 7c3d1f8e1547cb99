package cohort

import (
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/drug"
)

// UnrecordedImport stands in for the Readings of an import by a release that did not record them.
type UnrecordedImport struct {
	// DroppedRowCount is an upper bound of the rows that the import dropped. It exceeds evidence.MaxPatientCount if none is known.
	DroppedRowCount int
	// CoveredDigests lists the definitions that read no more of the export than the one under which that release last built a version.
	CoveredDigests []string
	// NamesDigest is their Vocabulary.GetNamesDigest. It is empty until a rebuild under one of them.
	NamesDigest string
}

// IsCovered reports whether next is one of the definitions of CoveredDigests.
func (u *UnrecordedImport) IsCovered(next *definition.Definition) bool {
	return slices.Contains(u.CoveredDigests, next.Digest()) && (u.NamesDigest == "" || u.NamesDigest == next.Vocabulary.GetNamesDigest())
}

// HasAddedTerms reports whether next may read a text of an export that earlier does not read, or reads otherwise than a rebuild can correct.
func HasAddedTerms(earlier, next *definition.Definition) bool {
	if earlier.Vocabulary.GetNamesDigest() != next.Vocabulary.GetNamesDigest() || !maps.Equal(earlier.Vocabulary.GeneSpellings, next.Vocabulary.GeneSpellings) {
		return true
	}
	for _, therapy := range next.Therapies {
		for _, name := range []string{therapy.Name, therapy.GetOriginalName()} {
			if _, err := earlier.NormalizeTherapy(name); err != nil && !drug.ContainsTherapy(drug.ParseNames(name), therapy.GetOriginalName()) {
				return true
			}
		}
	}
	return false
}

// InferReadings returns the texts from which the stored drugs of s may have come, and that next may read otherwise:
// an unknown drug is stored as its text, and a therapy of next can take a name from the dictionary.
func (s *Source) InferReadings(next *definition.Definition) Readings {
	courseCounts, useCounts := make([]int, len(s.Regimens)), map[string]int{}
	for index := range s.Courses {
		courseCounts[s.Courses[index].Regimen]++
	}
	for index, regimen := range s.Regimens {
		for _, name := range regimen.Drugs {
			useCounts[name] += courseCounts[index]
		}
	}
	readings := Readings{MaxPatientCount: len(s.Courses)}
	addReading := func(text string, values []string) {
		useCount := len(s.Courses)
		for _, name := range values {
			useCount = min(useCount, useCounts[name])
		}
		if useCount > 0 {
			readings.Items = append(readings.Items, Reading{ExportText{Kind: ReadingRegimen, Text: text}, values, useCount})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(useCounts)) {
		if len(drug.ParseNames(name)) == 0 {
			addReading(name, []string{name})
		}
	}
	for _, therapy := range next.Therapies {
		var values []string
		for _, given := range drug.ParseNames(therapy.Name) {
			values = append(values, given.Name)
		}
		if values != nil {
			addReading(therapy.Name, values)
		}
	}
	return readings
}
