package importer

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/mcode"
)

// callStatus is what one annotation says about a variant call.
type callStatus int

const (
	callUnresolved callStatus = iota
	callPresent
	callExcluded
)

// callFilters lists the annotation columns that can make a call no alteration.
var callFilters = []struct {
	names []string
	// isSignificance is set for a judgment that a driver annotation overrides.
	isSignificance bool
	classify       func(value string) callStatus
	reason         string
}{
	{[]string{"Mutation_Status", "SV_Status"}, false, newCodeClassifier("somatic germline", "wildtype none uncalled loh"), "does not report the variant as present"},
	{[]string{"Validation_Status"}, false, newCodeClassifier("valid validated untested inconclusive", "wildtype invalid redacted fail failed"), "says that the call failed validation"},
	{[]string{"FILTER"}, false, classifyFilter, "says that the call failed a filter"},
	{[]string{"cbp_driver"}, false, newCodeClassifier("putativedriver", "putativepassenger"), "marks the variant as a passenger"},
	{[]string{"ONCOGENIC", "Oncogenicity"}, true, classifyOncogenicity, "marks the variant as neutral or uncertain"},
	{[]string{"Clinical_Significance", "Pathogenicity", "CLIN_SIG", "CLNSIG"}, true, classifySignificance, "marks the variant as benign or uncertain"},
}

// newCodeClassifier returns the classifier of a column with the given folded codes, which spaces separate.
func newCodeClassifier(presentCodes, excludedCodes string) func(string) callStatus {
	return func(value string) callStatus {
		switch code := mapping.Fold(value); {
		case mapping.IsMissingValue(value) || slices.Contains(strings.Fields(presentCodes), code):
			return callPresent
		case slices.Contains(strings.Fields(excludedCodes), code):
			return callExcluded
		}
		return callUnresolved
	}
}

// classifyOncogenicity follows OncoKB, in which "Unknown" is a variant of unknown significance.
func classifyOncogenicity(value string) callStatus {
	if mapping.Fold(value) == "unknown" {
		return callExcluded
	}
	return classifySignificance(value)
}

func classifySignificance(value string) callStatus {
	switch isExcluded, isResolved := mcode.ClassifyAnnotation(normalizeCell(value)); {
	case !isResolved:
		return callUnresolved
	case isExcluded:
		return callExcluded
	default:
		return callPresent
	}
}

// classifyFilter follows VCF, in which FILTER is PASS, "." if no filter was applied, or else the list of the failed filters.
func classifyFilter(value string) callStatus {
	for name := range strings.FieldsFuncSeq(mapping.Fold(value), func(r rune) bool { return strings.ContainsRune(";,|", r) }) {
		if name != "pass" && name != "passed" && !mapping.IsMissingValue(name) {
			return callExcluded
		}
	}
	return callPresent
}

// filterCalls returns a handler that notes the rows that callFilters exclude, and passes the others to handleRow.
func (s *study) filterCalls(table *studyTable, handleRow func(studyRow) error) (func(studyRow) error, error) {
	nameLists := [][]string{{"cbp_driver"}, {"ONCOGENIC", "Oncogenicity"}}
	for _, filter := range callFilters {
		nameLists = append(nameLists, filter.names)
	}
	positions, err := table.findColumns(0, nameLists...)
	if err != nil {
		return nil, err
	}
	filterPositions := positions[2:]
	getTerm := func(index int, value string) mapping.Term {
		return mapping.NewTerm(table.header[filterPositions[index]] + ": " + value)
	}
	var classifiers []func(string) callStatus
	for index, filter := range callFilters {
		classifiers = append(classifiers, memoizeFunction(func(value string) callStatus {
			switch mapped, isMapped := s.terms.LookupEntry(mapping.Calls, getTerm(index, value)); {
			case !isMapped:
				return filter.classify(value)
			case mapped == mapping.CallPresent:
				return callPresent
			}
			return callExcluded
		}))
	}
	foldValue := memoizeFunction(mapping.Fold)
	return func(row studyRow) error {
		isDriver := foldValue(row.getField(positions[0])) == "putativedriver" ||
			slices.Contains([]string{"oncogenic", "likelyoncogenic", "predictedoncogenic", "resistance"}, foldValue(row.getField(positions[1])))
		for index, filter := range callFilters {
			position := filterPositions[index]
			if position == absentColumn || isDriver && filter.isSignificance {
				continue
			}
			switch value := row.getField(position); classifiers[index](value) {
			case callExcluded:
				s.result.addNote(row.getLocation(), fmt.Sprintf("%s %.64q %s", table.header[position], value, filter.reason))
				return nil
			case callUnresolved:
				row.unresolvedCall = mapping.Calls.NewItem(getTerm(index, value))
			case callPresent:
			}
		}
		return handleRow(row)
	}, nil
}

// resolveCall applies [calls] to text, an unknown value at position. It returns false if the mapping excludes row.
func (s *study) resolveCall(row *studyRow, position int, text string) bool {
	term := mapping.NewTerm(row.table.header[position] + ": " + text)
	value, isMapped := s.terms.LookupEntry(mapping.Calls, term)
	if !isMapped {
		row.unresolvedCall = mapping.Calls.NewItem(term)
	} else if value != mapping.CallPresent {
		s.result.addNote(row.getLocation(), "the mapping ignores the call")
		return false
	}
	return true
}

// descriptionWordPattern matches the words that describe the kind and the position of a variant. None of them can deny or doubt it.
var descriptionWordPattern = lazyregexp.New(`(?i)^(?:protein|transcript|genes?|antisense|fusion|rearrangement|translocation|inv(?:ersion)?|del(?:etion)?|ins(?:ertion)?|dup(?:lication)?|` +
	`missense|nonsense|nonstop|splice|site|region|mutation|variant|in|out|of|to|(?:in)?frame(?:shift)?|shift|mid|within|exons?|introns?|inter|intra|(?:inter|intra)?genic|unknown|(?:egfr)?viii|` +
	`[cgptxy]|chr[xy]|nm|note|the|this|an?|and|with|between|which|that|is|are|be|one|predicted|results?|resulting|includes?|involves|involving|reciprocal|canonical|breakpoints?|kinase|domain)$`)

// listDescriptionWords returns the words of text without genes, numbers and positions, so that one entry of [calls] covers many events.
func listDescriptionWords(text string, genes []string) []string {
	for _, gene := range genes {
		if strings.Contains(gene, "-") {
			text = strings.ReplaceAll(text, gene, " ")
		}
	}
	words := strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) && r != '?' })
	return slices.DeleteFunc(words, func(word string) bool {
		return slices.Contains(genes, eventSuffixPattern.ReplaceAllString(word, "")) || strings.ContainsFunc(word, unicode.IsDigit)
	})
}

// eventSuffixPattern matches the kind of event after the gene of a breakpoint, as in "c.3173-456:ALKinv".
var eventSuffixPattern = lazyregexp.New(`(?:inv|del|dup)$`)

func isDescription(text string) bool {
	return !slices.ContainsFunc(listDescriptionWords(text, nil), func(word string) bool { return !descriptionWordPattern.MatchString(word) })
}

// resolveDescriptions is resolveCall for each sentence about a rearrangement of genes that has an unknown word.
func (s *study) resolveDescriptions(row *studyRow, positions []int, genes []string) bool {
	for _, position := range positions {
		for sentence := range strings.SplitSeq(row.getField(position), ". ") {
			text := strings.Join(listDescriptionWords(sentence, genes), " ")
			if !mapping.IsMissingValue(text) && !isDescription(text) && !s.resolveCall(row, position, text) {
				return false
			}
		}
	}
	return true
}
