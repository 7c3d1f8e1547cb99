package cohort

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// getFirstCode returns the code by which rows and strata identify a cancer type in every generation.
func (t *Table) getFirstCode(code string) string { return cmp.Or(t.FirstCodes[code], code) }

// FindSuccessor returns the code under which an import reads a stored code, or that code if the vocabulary has no successor.
func FindSuccessor(current *vocabulary.Vocabulary, code string) string {
	if current.Lineage(code) == nil {
		if successor, err := notation.NormalizeStoredCode(current, code); err == nil {
			return successor
		}
	}
	return code
}

// inheritFirstCodes sets Table.FirstCodes. An import renames a code if it is the only one of the rows of previous with that successor.
func (b *builder) inheritFirstCodes(previous *Table) {
	predecessors := map[string][]string{}
	if b.isCanonical {
		for _, cancerType := range slices.Compact(slices.Sorted(slices.Values(previous.RowCancerTypes))) {
			code := previous.CancerTypes[cancerType]
			successor := FindSuccessor(b.vocabulary, code)
			predecessors[successor] = append(predecessors[successor], code)
		}
	}
	b.table.FirstCodes = map[string]string{}
	for _, code := range b.source.CancerTypes {
		firstCode := previous.getFirstCode(code)
		if earlier := predecessors[code]; len(earlier) == 1 {
			firstCode = previous.getFirstCode(earlier[0])
		}
		if !slices.Contains(b.source.CancerTypes, firstCode) { // Two types of one table never share a code.
			b.table.FirstCodes[code] = firstCode
		}
	}
}

// RenameCancerTypes returns s with the cancer types that an import under current would give its courses.
func (s *Source) RenameCancerTypes(current *vocabulary.Vocabulary) *Source {
	renamed := *s
	renamed.CancerTypes = make([]string, len(s.CancerTypes))
	for index, code := range s.CancerTypes {
		renamed.CancerTypes[index] = FindSuccessor(current, code)
	}
	return &renamed
}
