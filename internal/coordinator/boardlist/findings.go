package boardlist

import (
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/coordinator/boardlist/table"
	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// This file joins a patient's cells of findings, tests and results into one text. Only the grammar interprets that text.

// sectionPattern matches a text that has a heading on its own line.
var sectionPattern = lazyregexp.New(`:\s*\n`)

// noFindingPattern matches the statement that a column has no finding. Unlike "not detected", it cannot deny the finding beside it.
var noFindingPattern = lazyregexp.New(`(?i)^none (detected|found|identified)\.?$`)

var itemSeparatorPattern = lazyregexp.New(`\s*[;\n]\s*`)

var percentUnitPattern = lazyregexp.New(`(\S)( %| ?\(%\))$`)

// markDoubt returns text with doubtMark, and records why the patient is not asked while the findings have that mark.
func (p *Patient) markDoubt(text, format string, arguments ...any) string {
	text += " " + doubtMark
	p.Annotations = append(p.Annotations, Annotation{
		Field: Findings, Message: fmt.Sprintf(format, arguments...), IsBlocking: true, MarkedText: text,
	})
	return text
}

// joinFindings sets the findings of patient from its rows. A heading in a cell ends at another column, and can continue in its own column or merged heading.
func (l *layout) joinFindings(rows []table.Row, patient *Patient) {
	var joined string
	var texts []string
	for _, row := range rows {
		for _, column := range l.columns {
			text := l.composeFinding(row, column, patient)
			if text == "" || slices.Contains(texts, text) && l.namesGene(text) || len(joined) > 4*input.MaxFindingsLength {
				continue
			}
			// After a gene alone the cell can be that gene's result, which the grammar then reports.
			canBeResult := len(texts) > 0 && l.endsWithGene(texts[len(texts)-1])
			isOwnColumn := len(rows) == 1 && (!l.header.FindCell(column.Index).IsMergedLeft || column.Role.hasHeading())
			switch {
			case input.IsPlaceholder(text) && (isOwnColumn || !canBeResult):
				continue
			case !canBeResult && isOwnColumn && noFindingPattern.MatchString(text) && l.hasOtherFindings(row, column):
				patient.Annotations = append(patient.Annotations, Annotation{Field: Findings, Message: "No finding: " + column.FormatName() + " (" + text + ")."})
				continue
			case !canBeResult && len(rows) == 1 && l.findBareResult(text) == notation.ReasonFailed:
				patient.Annotations = append(patient.Annotations, newNoResultAnnotation(column, text))
				continue
			case joined == "":
			case !isOwnColumn && sectionPattern.MatchString(joined):
				text = patient.markDoubt(text, "a heading in one cell of findings may apply to the next cell; put the patient's findings into one cell")
				joined += "; "
			case isOwnColumn && canBeResult && l.startsWithOtherGene(text, texts[len(texts)-1]): // The full stop keeps the gene out of a list with that result.
				joined += ". " + notation.CellSeparator + " "
			case isOwnColumn && strings.ContainsAny(joined+text, "\n:"):
				joined += " " + notation.CellSeparator + " "
			default:
				joined += "; "
			}
			joined, texts = joined+text, append(texts, text)
		}
	}
	patient.Values.Findings = joined
}

// startsWithOtherGene reports whether the first finding of text is of a gene that previous lacks, so that it cannot be the result of previous.
func (s *Source) startsWithOtherGene(text, previous string) bool {
	statements := s.parseStatements(text)
	if len(statements) == 0 || !statements[0].NamesGene || len(statements[0].Findings) == 0 {
		return false
	}
	genes := profile.ListInvolvedGenes(statements[0].Findings[0])
	return !slices.ContainsFunc(s.listFindings(previous), func(finding profile.Biomarker) bool {
		return slices.ContainsFunc(profile.ListInvolvedGenes(finding), func(gene string) bool { return slices.Contains(genes, gene) })
	})
}

// hasOtherFindings reports whether row has a cell in a Findings, Marker or Negative column other than column.
func (l *layout) hasOtherFindings(row table.Row, column Column) bool {
	return slices.ContainsFunc(row.Cells, func(cell table.Cell) bool {
		return cell.Column != column.Index && (l.getRole(cell) == Findings || l.getRole(cell).hasHeading())
	})
}

func newNoResultAnnotation(column Column, text string) Annotation {
	return Annotation{Field: Findings, Message: "No result: " + column.FormatName() + " (" + text + ")."}
}

// composeFinding returns the text that row has for column, with its heading or its results. It is "" for a column that starts no finding.
func (l *layout) composeFinding(row table.Row, column Column, patient *Patient) string {
	switch cell := row.FindCell(column.Index); {
	case cell.IsMergedLeft && !column.Role.hasHeading():
		return ""
	case column.Role == Findings:
		return l.appendResults(cell.Text, row, column, patient)
	case !column.Role.hasHeading() || cell.Text == "":
		return ""
	case cutResultWord(column.formatMarkerHeading()) != "":
		return l.applyResultHeading(column.formatMarkerHeading(), cell.Text)
	case cell.Text == "-" && l.hasPlusSigns():
		return l.joinResult(column.formatMarkerHeading(), "negative")
	case input.IsPlaceholder(cell.Text):
		patient.Annotations = append(patient.Annotations, newNoResultAnnotation(column, cell.Text))
		return ""
	default:
		return l.joinResult(column.formatMarkerHeading(), cell.Text)
	}
}

// applyResultHeading returns each finding of text with the result that heading states, or "" for a placeholder.
func (s *Source) applyResultHeading(heading, text string) string {
	if input.IsPlaceholder(text) {
		return ""
	}
	// The grammar extends a heading over a list with commas, and reports a doubt at any other separator.
	if listed := heading + ": " + itemSeparatorPattern.ReplaceAllString(text, ", "); s.isValueOf(Findings, listed) {
		return listed
	}
	return heading + ": " + text
}

// joinResult returns test with its result, as a report would write them. The unit in a heading such as "PD-L1 (%)" moves to a number.
func (s *Source) joinResult(test, result string) string {
	if result == "" {
		return test
	}
	if name := percentUnitPattern.ReplaceAllString(test, "$1"); name != test {
		test = name
		if strings.ContainsAny(result[len(result)-1:], notation.Digits) {
			result += "%"
		}
	}
	// After a colon, the grammar cannot tell a described finding from the title of a section, and expects a result.
	labelled, spaced := test+": "+result, test+" "+result
	isDescribed := s.namesGene(test) && !s.endsWithGene(test)
	if !isDescribed || !s.isValueOf(Findings, spaced) || s.isValueOf(Findings, labelled) && !slices.Equal(s.listFindings(labelled), s.listFindings(spaced)) {
		return labelled
	}
	return spaced
}

// hasPlusSigns reports whether the list writes results as signs. Otherwise "-" can stand for a test that was not done.
func (l *layout) hasPlusSigns() bool {
	return slices.ContainsFunc(l.columns, func(column Column) bool { return column.Role.isInProfile() && slices.Contains(column.Examples, "+") })
}

// appendResults returns test, the cell of row in testColumn, with the cells of that column's Result and Detail columns.
func (l *layout) appendResults(test string, row table.Row, testColumn Column, patient *Patient) string {
	var parts []string
	var needsResult, hasResult bool
	for _, column := range l.columns {
		if !column.Role.isJoined() || findTestColumn(l.columns, column.Index).Index != testColumn.Index {
			continue
		}
		text := row.FindCell(column.Index).Text
		isBlank := input.IsPlaceholder(text)
		if column.Role == Result {
			if text == "-" && l.hasPlusSigns() && !input.IsPlaceholder(test) {
				text, isBlank = "negative", false
			}
			// Beside the name of a test, "none" and "n/a" are results too. Beside a finding they can mean that there is no further one.
			isBlank = isBlank && (!l.endsWithGene(test) || !l.isValueOf(Findings, test+": "+text))
			needsResult, hasResult = true, hasResult || !isBlank
		}
		if !isBlank {
			parts = append(parts, text)
		}
	}
	result := strings.Join(parts, " ")
	joined := l.joinResult(test, result)
	// Without a column of results, a described finding is present, and a method only says how it was found.
	if detected := test + " detected by " + result; !needsResult && result != "" && !l.endsWithGene(test) && !l.isValueOf(Findings, joined) &&
		l.isValueOf(Findings, test) && l.isValueOf(Findings, detected) && slices.Equal(l.listFindings(test), l.listFindings(detected)) {
		joined = detected
	}
	switch {
	case input.IsPlaceholder(test) && !hasResult:
		return test
	case input.IsPlaceholder(test):
		return patient.markDoubt(result, "%s", input.NewUnattachedResultError(result).Message)
	case needsResult && !hasResult:
		return patient.markDoubt(joined, "the test %.128q has no result; write its result after it, or remove it", test)
	case result != "" && len(l.parseStatements(test)) > 1 && !slices.Equal(l.listFindings(test), l.listFindings(joined)):
		return patient.markDoubt(joined, "it is unclear to which of several findings the result %.128q belongs; write each with its own result", result)
	}
	return joined
}
