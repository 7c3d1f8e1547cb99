package boardlist

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/coordinator/boardlist/table"
	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/method/notation"
)

// This file proposes roles, which the user confirms. Users confirm without reading, so a role of the profile is
// proposed only for a heading of which every word is understood. Cells can prevent a proposal, and never cause one.

var labelHeadingPattern = lazyregexp.New(`(?i)^(full|pt|patient'?s?|family|given)\W*(name|no|number|initials|#)|` +
	`^pt$|\b(mrn|bed)\b|^(study|hospital|subject)\W*(id|no|number)`)

// measureNouns name a column that holds no value of the profile, also in a heading such as "Date of diagnosis".
const measureNouns = "date age size"

// plainRoles are those whose cells are parsed without a heading or another column.
var plainRoles = []Role{CancerType, Stage, Line, ECOG, Endpoint, PriorTherapies, Findings}

// proposeRoles sets the Role or the Choices of each column that is not known.
func (s *Source) proposeRoles(columns []Column) {
	for index, column := range columns {
		if column.Role == Unassigned {
			columns[index].Role = s.readHeading(column, columns)
		}
	}
	for index, column := range columns {
		if column.Role != Unassigned {
			continue
		}
		if choices := s.listPossibleRoles(column, columns); len(choices) > 0 || s.canDescribeProfile(column) {
			columns[index].Choices = slices.Concat(choices, []Role{Ignore})
		} else {
			columns[index].Role = Ignore
		}
	}
}

// hasRivalColumn reports whether another column can also have role, as "Stage at dx" beside "Current stage".
func (s *Source) hasRivalColumn(role Role, column Column, columns []Column) bool {
	return slices.ContainsFunc(columns, func(other Column) bool {
		isRival := role != CancerType && mentionsRole(other.Heading, role) && s.hasValuesOf(role, other, "")
		return other.Index != column.Index && (other.Role == role || isRival)
	})
}

// hasValuesOf reports whether an example of column parses as role after heading, which can be "".
func (s *Source) hasValuesOf(role Role, column Column, heading string) bool {
	return slices.ContainsFunc(column.Examples, func(text string) bool {
		if heading != "" && !input.IsPlaceholder(text) {
			text = s.joinResult(heading, text)
		}
		return s.isValueOf(role, text)
	})
}

// readHeading returns the role that the headings of column state, or Unassigned.
func (s *Source) readHeading(column Column, columns []Column) Role {
	heading := column.Heading
	test := findTestColumn(columns, column.Index)
	lacksGene := func(text string) bool { return !s.hasNoResult(text) && !s.namesGene(text) }
	hasOnlyGenes := !slices.ContainsFunc(column.Examples, lacksGene)
	hasOwnGenes := hasOnlyGenes && slices.ContainsFunc(column.Examples, s.namesGene)
	canCompleteTest := test.Role == Findings && (!hasOwnGenes || s.hasOnlyTestNames(test))
	switch {
	case s.isMarkerColumn(column, hasOwnGenes):
		return Marker
	case s.hasUnknownSubheading(column):
		return Unassigned
	case labelHeadingPattern.MatchString(strings.ReplaceAll(heading, "_", " ")), findKnownRole(heading) == Label:
		return Label
	case column.SecondHeading != "" && !s.isNeutralHeading(column.SecondHeading):
		return Unassigned
	case statesRole(heading, CancerType) && s.refinesCancerType(column, columns):
		return CancerType
	case canCompleteTest && findKnownRole(heading) == Findings && !s.hasOnlyTestNames(test) && hasOnlyGenes:
		return Findings
	case canCompleteTest && hasOnlyWords(heading, "status") && !s.completesEveryTest(column, columns):
		return Unassigned // it can be the patient's
	case canCompleteTest && statesRole(heading, Result):
		return Result
	case canCompleteTest && statesRole(heading, Detail) && len(s.listJoinedTexts(column, test, " detected")) > 0:
		return Detail
	case hasOnlyWords(heading, testNouns) && statesRole(s.header.FindCell(column.Index+1).Text, Result):
		return Findings // a test without a result then marks its row
	}
	for _, role := range plainRoles {
		isStated := statesRole(heading, role) && s.hasValuesOf(role, column, "")
		if isStated && (!role.hasOneValue() || !s.hasRivalColumn(role, column, columns)) {
			return role
		}
	}
	return Unassigned
}

// isMarkerColumn reports whether the headings of column are a result above genes, or a gene above results.
// The grammar then reads every word of them with each cell.
func (s *Source) isMarkerColumn(column Column, hasOwnGenes bool) bool {
	heading := column.formatMarkerHeading()
	if cutResultWord(heading) != "" || hasOwnGenes && s.isResultHeading(heading) {
		hasText := func(text string) bool { return !input.IsPlaceholder(text) }
		return hasOwnGenes || !slices.ContainsFunc(column.Examples, hasText)
	}
	hasAnswers := slices.ContainsFunc(column.Examples, isYesOrNo)
	return !hasOwnGenes && !hasAnswers && s.namesGene(heading) && s.hasValuesOf(Findings, column, heading)
}

// isYesOrNo reports whether text can answer any question, such as whether a test was done.
func isYesOrNo(text string) bool {
	return hasAnyWord(text, "yes y true") || hasOnlyWords(text, "no n false")
}

// listPossibleRoles returns the roles of the profile in which a cell of column can be read.
func (s *Source) listPossibleRoles(column Column, columns []Column) (roles []Role) {
	hasNumerals := slices.ContainsFunc(column.Examples, func(text string) bool { return strings.Contains(text, "I") })
	for _, role := range plainRoles {
		// A small number fits a stage, a line and a performance status, and a second diagnosis needs its heading.
		isDistinctive := role == CancerType || role == Stage && hasNumerals
		needsMention := role.hasOneValue() && (hasRole(columns, role) || !isDistinctive)
		hasValues := (!needsMention || mentionsRole(column.Heading, role)) && s.hasValuesOf(role, column, "")
		if hasValues || statesRole(column.Heading, role) || s.mentionsValueOf(role, column) {
			roles = append(roles, role)
		}
	}
	hasGenes := slices.ContainsFunc(column.Examples, s.namesGene)
	if hasGenes {
		roles = append(slices.DeleteFunc(roles, func(role Role) bool { return role == Findings }), Findings, Negative)
	}
	if s.namesGene(column.formatMarkerHeading()) {
		roles = append(roles, Marker)
	}
	if !hasGenes && (s.completesEveryTest(column, columns) || s.canHoldResult(column, columns)) {
		roles = append(roles, Result, Detail)
	}
	return roles
}

// mentionsValueOf reports whether an example of column has, among any other words, a value of role that can bar a
// therapy: a drug, or a condition such as a DPD deficiency.
func (s *Source) mentionsValueOf(role Role, column Column) bool {
	return slices.ContainsFunc(column.Examples, func(text string) bool {
		return role == PriorTherapies && s.mentionsTherapy(text) || role == Findings && s.statesCondition(text)
	})
}

// canDescribeProfile reports whether ignoring column can lose a part of the profile, although no cell of it is read.
func (s *Source) canDescribeProfile(column Column) bool {
	isMentioned := func(role Role) bool { return mentionsRole(column.Heading, role) }
	namesProfile := slices.ContainsFunc(plainRoles, isMentioned) || findKnownRole(column.Heading).isInProfile()
	return s.hasUnknownSubheading(column) || namesProfile && !hasAnyWord(column.Heading, measureNouns)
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
	suggestsResult := mentionsRole(column.Heading, Detail) || isAdjacent && s.hasOnlyTestNames(test)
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
