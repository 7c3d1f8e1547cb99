package boardlist

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/coordinator/boardlist/table"
	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/method/notation"
)

// This file proposes roles. The user confirms each one, so a wrong guess costs a correction and changes no profile by itself.

// headingHints match the headings that suggest a role.
var headingHints = map[Role]*lazyregexp.Regexp{
	Label:          lazyregexp.New(`(?i)^(full|pt|patient'?s?|family|given)\W*(name|no|number|initials|#)|^pt$|\b(mrn|bed)\b|^(study|hospital|subject)\W*(id|no|number)`),
	CancerType:     lazyregexp.New(`(?i)diagnos|histolog|disease|cancer|tumou?r|primary`),
	Findings:       lazyregexp.New(`(?i)finding|marker|molecul|mutation|variant|alteration|\bgen(e|om)|\bngs\b|\btests?\b`),
	Result:         lazyregexp.New(`(?i)^(test |final )?(results?|findings|variant|mutation|alteration|(protein )?change|score|value|detected)\b\W*(\d*|\(.*|summary|details|by .*)$`),
	Detail:         lazyregexp.New(`(?i)method|assay|^(acmg )?class|significance|pathogenic|interpretation|\bvaf\b|allele|exon`),
	Stage:          lazyregexp.New(`(?i)\bsta(g|d)`),
	Line:           lazyregexp.New(`(?i)\bline\b`),
	PriorTherapies: lazyregexp.New(`(?i)\b(prior|prev(ious)?|past|history|hx|failed|received)\b`),
	ECOG:           lazyregexp.New(`(?i)ecog|performance|\bps\b`),
	Endpoint:       lazyregexp.New(`(?i)endpoint`),
}

func hasHint(role Role, heading string) bool {
	return findKnownRole(heading) == role || headingHints[role].MatchString(strings.ReplaceAll(heading, "_", " "))
}

// guessRoles sets the Role of each column that is not known. A column whose heading and cells agree gets its role first.
func (s *Source) guessRoles(columns []Column) {
	for _, guessRole := range []func(Column, []Column) Role{s.guessByHeading, s.guessByCells} {
		for index, column := range columns {
			if column.Role == Unassigned && !s.hasRivalColumn(column, columns) {
				columns[index].Role = guessRole(column, columns)
			}
		}
	}
}

// hasRivalColumn reports whether column and another one both fit a role of one column, as "Stage at dx" and "Current stage" do.
func (s *Source) hasRivalColumn(column Column, columns []Column) bool {
	return slices.ContainsFunc([]Role{Stage, Line, ECOG, Endpoint}, func(role Role) bool {
		isCandidate := func(other Column) bool { return s.fitsRole(role, other) }
		return isCandidate(column) && slices.ContainsFunc(columns, func(other Column) bool { return other.Index != column.Index && isCandidate(other) })
	})
}

// fitsRole reports whether both the heading and a cell of column suggest role. "Prior line" counts the earlier lines.
func (s *Source) fitsRole(role Role, column Column) bool {
	return hasHint(role, column.Heading) && (role != Line || !hasHint(PriorTherapies, column.Heading)) && s.hasValuesOf(role, column, "", 0)
}

// hasValuesOf reports whether at least minShare of the examples of column, and at least one, parse as role after heading, which can be "".
func (s *Source) hasValuesOf(role Role, column Column, heading string, minShare float64) bool {
	examples := slices.DeleteFunc(slices.Clone(column.Examples), input.IsPlaceholder)
	exampleCount := len(examples)
	parsedCount := len(slices.DeleteFunc(examples, func(text string) bool {
		if heading != "" {
			text = s.joinResult(heading, text)
		}
		return !s.isValueOf(role, text)
	}))
	return parsedCount > 0 && float64(parsedCount) >= minShare*float64(exampleCount)
}

func (s *Source) guessByHeading(column Column, columns []Column) Role {
	heading, test := column.formatMarkerHeading(), findTestColumn(columns, column.Index)
	lacksGene := func(text string) bool { return !s.hasNoResult(text) && !s.namesGene(text) }
	hasOwnGenes := slices.ContainsFunc(column.Examples, s.namesGene) && !slices.ContainsFunc(column.Examples, lacksGene)
	canCompleteTest := test.Role == Findings && (!hasOwnGenes || s.hasOnlyTestNames(test))
	switch {
	case hasOwnGenes && s.isResultHeading(heading), !hasOwnGenes && s.namesGene(heading) && s.hasValuesOf(Findings, column, heading, 0):
		return Marker
	case s.hasUnknownSubheading(column):
		return Unassigned
	case hasHint(CancerType, column.Heading) && s.refinesCancerType(column, columns):
		return CancerType
	case hasHint(Label, column.Heading):
		return Label
	case canCompleteTest && findKnownRole(column.Heading) == Findings && !s.hasOnlyTestNames(test) && !slices.ContainsFunc(column.Examples, lacksGene):
		return Findings
	case canCompleteTest && hasHint(Result, column.Heading):
		return Result
	case canCompleteTest && hasHint(Detail, column.Heading) && len(s.listJoinedTexts(column, test, " detected")) > 0:
		return Detail
	}
	for _, role := range []Role{CancerType, Stage, Line, ECOG, Endpoint, PriorTherapies, Findings} {
		if isTaken := role.hasOneValue() && hasRole(columns, role); !isTaken && s.fitsRole(role, column) {
			return role
		}
	}
	return Unassigned
}

// guessByCells proposes nothing where both reading and ignoring the column could give a wrong profile:
// therapies can be failed or planned, a numeral a stage or a grade, and a result that of the row's test or of another.
func (s *Source) guessByCells(column Column, columns []Column) Role {
	const minShare = 0.5
	hasNumerals := slices.ContainsFunc(column.Examples, func(text string) bool { return strings.Contains(text, "I") })
	switch {
	case s.hasUnknownSubheading(column):
		return Unassigned
	case !hasRole(columns, CancerType) && s.hasValuesOf(CancerType, column, "", minShare):
		return CancerType
	case hasHint(CancerType, column.Heading) && s.hasValuesOf(CancerType, column, "", minShare):
		return Unassigned
	case s.hasValuesOf(Findings, column, "", minShare):
		return Findings
	case s.completesEveryTest(column, columns):
		return Result
	case hasNumerals && !hasRole(columns, Stage) && s.hasValuesOf(Stage, column, "", 1):
		return Unassigned
	case s.hasValuesOf(PriorTherapies, column, "", minShare), s.canHoldResult(column, columns):
		return Unassigned
	}
	return Ignore
}

// refinesCancerType reports whether the examples of column form a cancer type with the cell of an earlier column, as a histology does with an organ.
func (s *Source) refinesCancerType(column Column, columns []Column) bool {
	index := slices.IndexFunc(columns, func(other Column) bool { return other.Role == CancerType && other.Index < column.Index })
	return index >= 0 && !slices.ContainsFunc(column.Examples, func(example string) bool {
		return !s.isValueOf(CancerType, s.findNeighbor(column, example, columns[index])+" "+example)
	})
}

// findNeighbor returns the text of other in the first row in which column has example, one of its Examples.
func (s *Source) findNeighbor(column Column, example string, other Column) string {
	index := slices.IndexFunc(s.body, func(row table.Row) bool { return row.FindCell(column.Index).Text == example })
	return s.body[index].FindCell(other.Index).Text
}

// hasUnknownSubheading reports whether column is one of several under a heading, with a second heading that the grammar does not know as neutral.
func (s *Source) hasUnknownSubheading(column Column) bool {
	isSibling := func(cell table.Cell) bool {
		return cell.Column != column.Index && foldHeading(cell.Text) == foldHeading(column.Heading)
	}
	isDivided := column.Heading == "" || s.subheader.FindCell(column.Index).Text != "" || slices.ContainsFunc(s.header.Cells, isSibling)
	return column.SecondHeading != "" && isDivided && !s.isNeutralHeading(column.SecondHeading)
}

func (s *Source) hasOnlyTestNames(test Column) bool {
	return !slices.ContainsFunc(test.Examples, func(text string) bool { return !s.endsWithGene(text) })
}

// completesEveryTest reports whether column follows a column of tests' names, and gives each a result. "Yes" and "no" can answer any question.
func (s *Source) completesEveryTest(column Column, columns []Column) bool {
	test := findTestColumn(columns, column.Index)
	if test.Role == Unassigned || test.Index != column.Index-1 || !s.hasOnlyTestNames(test) {
		return false
	}
	hasResultWord := slices.ContainsFunc(column.Examples, func(text string) bool { return len(foldHeading(text)) > len("yes") })
	return hasResultWord && len(s.listJoinedTexts(column, test, "")) == len(column.Examples)
}

// canHoldResult reports whether column changes a test's meaning, or has unknown words beside tests that lack a result.
func (s *Source) canHoldResult(column Column, columns []Column) bool {
	test := findTestColumn(columns, column.Index)
	hasWords := strings.Trim(strings.Join(column.Examples, ""), notation.Digits+" .,/-%") != ""
	if test.Role == Unassigned || hasRole(columns, Result) && !hasWords {
		return false
	}
	changesFindings := func(texts [2]string) bool { return !slices.Equal(s.listFindings(texts[0]), s.listFindings(texts[1])) }
	isAdjacent := column.Index == test.Index+1 || column.Index == test.Index-1
	suggestsResult := hasHint(Detail, column.Heading) || isAdjacent && s.hasOnlyTestNames(test)
	return suggestsResult && hasWords || slices.ContainsFunc(s.listJoinedTexts(column, test, ""), changesFindings)
}

// listJoinedTexts returns each cell of test with its text after the example of column in the same row, if that parses with or without suffix.
func (s *Source) listJoinedTexts(column, test Column, suffix string) (pairs [][2]string) {
	for _, example := range column.Examples {
		testText := s.findNeighbor(column, example, test)
		if joined := s.joinResult(testText, example); s.isValueOf(Findings, joined) || s.isValueOf(Findings, joined+suffix) {
			pairs = append(pairs, [2]string{testText, joined})
		}
	}
	return pairs
}
