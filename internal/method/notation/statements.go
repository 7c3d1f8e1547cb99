package notation

import (
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// Statement is the text between two statement separators, with its share of the result of ParseFindings.
type Statement struct {
	Text string
	// CellIndex is the index of the cell that contains Text.
	CellIndex      int
	Findings       []profile.Biomarker
	NonAlterations []NonAlteration
	Error          *profile.FieldError
	NamesGene      bool
	// EndsWithGene is set if the last item is only a gene's name, to which no heading gives a result.
	EndsWithGene bool
	// IsBareResult is set for a result that names no gene, test or kind of alteration, such as "not detected".
	IsBareResult bool
}

// ParseStatements is ParseFindings for cells that are joined by CellSeparator. It keeps the origin of each item.
func ParseStatements(v *vocabulary.Vocabulary, cells []string, isKnownGene func(string) bool) []Statement {
	var cellIndexes []int // a cell can contain CellSeparator itself
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = foldCharacters(markEmptyCells(v, cell)) // a pasted table ends with its cell
		cellIndexes = append(cellIndexes, slices.Repeat([]int{index}, 1+strings.Count(texts[index], CellSeparator))...)
	}
	parser := parseText(v, strings.Join(texts, " "+CellSeparator+" "), isKnownGene)
	merged := parser.collectResults().Findings
	statements := make([]Statement, len(parser.statements))
	for index, current := range parser.statements {
		for findingIndex, finding := range current.findings {
			if finding.Variant == "loss" && !slices.Contains(merged, finding) { // mergeCodeletion has replaced it
				current.findings[findingIndex] = profile.Biomarker{Gene: "1P19Q", Variant: "codeleted"}
			}
		}
		parser.removeUselessSuggestions(current)
		current.describeUnknownRemark()
		namesSubject := current.namesGene() || containsKind(current.words, classToken, labelToken) || containsValue(current.words, qualifierToken, "specimen", "germline", "other")
		statements[index] = Statement{
			Text: current.text, CellIndex: cellIndexes[min(current.cellIndex, len(cellIndexes)-1)],
			Findings: current.findings, NonAlterations: current.nonAlterations, Error: current.err,
			NamesGene: current.namesGene(), EndsWithGene: current.endsWithGeneAlone(), IsBareResult: len(current.nonAlterations) > 0 && !namesSubject,
		}
	}
	return statements
}

// describeUnknownRemark completes the error of several words without a gene, whose first word alone would be called an unknown gene.
func (s *statement) describeUnknownRemark() {
	isRemark := !s.isOneWord() && !s.namesGene() && !hasSubject(s.words)
	if s.err != nil && s.err.Term != "" && len(s.err.Suggestions) == 0 && isRemark {
		s.err.Message += fmt.Sprintf(", and %s is no known statement about the patient; reword or remove it", profile.QuoteTerm(s.text))
	}
}

// removeUselessSuggestions keeps the suggestions with which current can be read, at once or after the correction of another word.
// A word that is spelled correctly and is no term has near ones too, as "brain metastases" has "BRAF metastases".
func (p *textParser) removeUselessSuggestions(current *statement) {
	invalid := current.err
	if invalid == nil {
		return
	}
	var useful []string
	corrections := invalid.ListCorrections(current.text)
	for index, corrected := range corrections {
		next := p.readAlone(corrected).err
		isOtherTypingError := next != nil && len(next.Suggestions) > 0 && !slices.Equal(next.Suggestions, invalid.Suggestions)
		if next == nil || isOtherTypingError {
			useful = append(useful, invalid.Suggestions[index])
		}
	}
	if corrections != nil {
		invalid.Suggestions = useful
	}
}

func (s *statement) endsWithGeneAlone() bool {
	if s.isInherited || len(s.words) == 0 || containsKind(s.words, colonToken) {
		return false
	}
	lastItem := strings.TrimSpace(s.text[strings.LastIndexByte(s.text, ',')+1:])
	return s.words[len(s.words)-1].kind == geneToken && !strings.ContainsAny(lastItem, " /")
}

// ReplaceStatement returns cell with replacement in place of statementText, after skippedCount other occurrences of that text.
// A statement's text has folded characters and spaces, and so has the result. It is cell if that has no such occurrence.
func ReplaceStatement(v *vocabulary.Vocabulary, cell, statementText, replacement string, skippedCount int) string {
	folded := foldCharacters(markEmptyCells(v, cell))
	parts := strings.SplitAfterN(strings.ReplaceAll(folded, "\n", " "), statementText, skippedCount+2)
	if len(parts) < skippedCount+2 {
		return cell
	}
	end := len(folded) - len(parts[skippedCount+1])
	return folded[:end-len(statementText)] + replacement + folded[end:]
}
