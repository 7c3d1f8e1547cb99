package boardlist

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// This file asks the grammar what a cell can be. The package has no vocabulary of its own.

type roleValue struct {
	role Role
	text string
}

// isValueOf reports whether text parses completely in a column of role, and is no placeholder.
func (s *Source) isValueOf(role Role, text string) bool {
	key := roleValue{role, text}
	if _, isCached := s.isParsedByValue[key]; !isCached {
		s.isParsedByValue[key] = !input.IsPlaceholder(text) && s.canParse(role, text)
	}
	return s.isParsedByValue[key]
}

func (s *Source) canParse(role Role, text string) bool {
	var err error
	switch role {
	case CancerType:
		_, err = notation.ParseQueryDiagnosis(s.parser.Definition.Vocabulary, text)
	case Stage:
		_, err = notation.NormalizeStage(text)
	case Line:
		_, err = notation.NormalizeLine(text)
	case ECOG:
		_, err = notation.NormalizeECOG(text)
	case Endpoint:
		_, err = profile.NormalizeEndpoint(text)
	case Findings:
		return s.namesGene(text) && !slices.ContainsFunc(s.parseStatements(text), func(statement notation.Statement) bool { return statement.Error != nil })
	case PriorTherapies:
		return !slices.ContainsFunc(input.SplitTherapies(text), func(item string) bool {
			_, invalid := s.parser.Definition.ParsePriorTherapy(item)
			return invalid != nil
		})
	default:
		return false
	}
	return err == nil
}

// parseStatements parses only the start of a text above the length limit, which ParseRow refuses later.
func (s *Source) parseStatements(text string) []notation.Statement {
	return s.parser.ParseStatements(text[:min(len(text), input.MaxFindingsLength)])
}

func (s *Source) listFindings(text string) (findings []profile.Biomarker) {
	for _, statement := range s.parseStatements(text) {
		findings = append(findings, statement.Findings...)
	}
	return findings
}

func (s *Source) namesGene(text string) bool {
	return slices.ContainsFunc(s.parseStatements(text), func(statement notation.Statement) bool { return statement.NamesGene })
}

func (s *Source) endsWithGene(text string) bool {
	statements := s.parseStatements(text)
	return len(statements) > 0 && statements[len(statements)-1].EndsWithGene
}

// statesVariant reports whether text is more than the name of a test, which can be a heading.
func (s *Source) statesVariant(text string) bool {
	return !s.endsWithGene(text) && slices.ContainsFunc(s.listFindings(text), func(finding profile.Biomarker) bool { return strings.ContainsAny(finding.Variant, notation.Digits) })
}

// findBareResult returns the reason of text if it is only a result, such as "pending" or "not detected", and otherwise "".
func (s *Source) findBareResult(text string) notation.NonAlterationReason {
	if statements := s.parseStatements(text); len(statements) == 1 && statements[0].IsBareResult {
		return statements[0].NonAlterations[0].Reason
	}
	return ""
}

// hasNoResult reports whether text is a placeholder, or says that a test is pending or has failed.
func (s *Source) hasNoResult(text string) bool {
	return input.IsPlaceholder(text) || s.findBareResult(text) == notation.ReasonFailed
}

// resemblesValue reports whether text names a gene, or is a therapy or a cancer type, which can be misspelled.
func (s *Source) resemblesValue(text string) bool {
	if s.namesGene(text) || s.isValueOf(PriorTherapies, text) {
		return true
	}
	_, err := notation.ParseQueryDiagnosis(s.parser.Definition.Vocabulary, text)
	return err == nil || len(input.NewProblem(err).Suggestions) > 0
}

const (
	// minTherapyNameLength excludes the abbreviations of regimens, which are also initials and ordinary words.
	minTherapyNameLength = 6
	// maxSearchedLength limits the bytes of a cell in which a therapy or a condition is searched.
	maxSearchedLength = 256
)

// mentionsTherapy reports whether a word of text is the name of a drug or a regimen.
func (s *Source) mentionsTherapy(text string) bool {
	return slices.ContainsFunc(splitHeading(text[:min(len(text), maxSearchedLength)]), func(word string) bool {
		return len(word) >= minTherapyNameLength && s.isValueOf(PriorTherapies, word)
	})
}

// statesCondition reports whether an item of text becomes a qualifier in a column of findings.
func (s *Source) statesCondition(text string) bool {
	return slices.ContainsFunc(input.SplitTherapies(text[:min(len(text), maxSearchedLength)]), func(item string) bool {
		parsed := s.parser.ParseRow(input.Row{Findings: probeFinding + "; " + item}).Profile
		return parsed != nil && len(parsed.Qualifiers) > 0
	})
}

// probeFinding stands for any cell below a heading.
const probeFinding = "KRAS G12C"

// isNeutralHeading reports whether the grammar knows every word of heading, and a finding keeps its meaning below it.
func (s *Source) isNeutralHeading(heading string) bool {
	headed := heading + ": " + probeFinding
	return !minusSignPattern.MatchString(heading) && s.isValueOf(Findings, headed) && slices.Equal(s.listFindings(headed), s.listFindings(probeFinding))
}

// isResultHeading reports whether heading changes the meaning of a finding below it, as "Not detected" does.
func (s *Source) isResultHeading(heading string) bool {
	headed := heading + ": " + probeFinding
	return !s.namesGene(heading) && s.isValueOf(Findings, headed) && !slices.Equal(s.listFindings(headed), s.listFindings(probeFinding))
}
