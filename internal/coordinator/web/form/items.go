package form

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// tableHeaderPattern matches the row of headings of a pasted table of findings.
var tableHeaderPattern = lazyregexp.New(`(?i)^(gene|biomarker|test)([ \t]+(variant|alteration|mutation|protein change|result|vaf( ?%| \(%\))?))+[ \t\r]*\n`)

// reasonECOG marks an item that states the performance status.
const reasonECOG notation.NonAlterationReason = "performance status"

// reasonCondition marks an item that gives only a qualifier.
const reasonCondition notation.NonAlterationReason = "condition"

// reasonQualifier marks an entry that is one qualifier of a saved answer or a link.
const reasonQualifier notation.NonAlterationReason = "qualifier"

// Item is a finding, a non-alteration with its Reason, or a text with its Problem.
type Item struct {
	// ID stays the same while other items change.
	ID string `json:"id"`
	profile.Biomarker
	IsMatched bool                         `json:"is_matched,omitempty"`
	Text      string                       `json:"text,omitempty"`
	Reason    notation.NonAlterationReason `json:"reason,omitempty"`
	// Problem has corrected forms of Text as its suggestions.
	Problem *input.Problem `json:"problem,omitempty"`
	// Qualifiers holds the terms that the item adds to the profile, unless they are all that it states.
	Qualifiers []string `json:"qualifiers,omitempty"`

	// key is equal for equal items. The ID of a repeated text also has its ordinal.
	key        string
	entryIndex int
	// statementIndex is the index in findingsField.statements, if the entry is parsed.
	statementIndex int
	cause          *profile.FieldError
}

func (i Item) isFinding() bool { return i.Gene != "" }
func (i Item) isInvalid() bool { return i.Problem != nil }

// findingsField holds entries and the items that they yield together.
type findingsField struct {
	parser  *input.Parser
	entries []Entry
	// statements holds those of all entries, in order.
	statements []notation.Statement
	items      []Item
}

func parseEntries(parser *input.Parser, entries []Entry) *findingsField {
	f := &findingsField{parser: parser, entries: []Entry{}, items: []Item{}}
	for _, entry := range entries {
		f.appendEntry(entry)
	}
	texts := make([]string, len(f.entries))
	for index, entry := range f.entries {
		if entry.isParsed() {
			texts[index] = entry.Text
		}
	}
	statements := parser.ParseStatements(texts...)
	for index, entry := range f.entries {
		if entry.Reason != "" {
			f.addItem(Item{Text: entry.Text, Reason: entry.Reason, entryIndex: index})
		} else if !entry.isParsed() {
			message := fmt.Sprintf("the text exceeds the limit of %d characters", input.MaxFindingsLength)
			f.addError(index, &profile.FieldError{Text: fmt.Sprintf("%.40s…", entry.Text), Message: message})
		}
		for isFirst := true; len(statements) > 0 && statements[0].CellIndex == index; isFirst = false {
			f.addStatement(statements[0], isFirst)
			f.statements, statements = append(f.statements, statements[0]), statements[1:]
		}
	}
	return f
}

func (e Entry) isParsed() bool {
	return e.Reason == "" && utf8.RuneCountInString(e.Text) <= input.MaxFindingsLength
}

// appendEntry joins entry to its predecessor if it is the result of that entry's last gene.
func (f *findingsField) appendEntry(entry Entry) {
	entry.Text = tableHeaderPattern.ReplaceAllString(entry.Text, "")
	if entry.Origin != Typed && entry.isParsed() {
		if statements := f.parser.ParseStatements(entry.Text); len(statements) == 1 && statements[0].EndsWithGene && len(statements[0].Findings) == 1 {
			entry.Text = f.formatFinding(statements[0].Findings[0])
		}
	}
	if last := len(f.entries) - 1; last >= 0 && f.completesGene(f.entries[last], entry) {
		f.entries[last].Text += " " + entry.Text
		return
	}
	f.entries = append(f.entries, entry)
}

// completesGene reports whether next starts with the result of a gene alone that ends previous. A complete finding is never reversed.
func (f *findingsField) completesGene(previous, next Entry) bool {
	isAsTyped := func(entry Entry) bool {
		return entry.Origin == Typed && entry.isParsed() && len(entry.RemovedKeys) == 0
	}
	if next.IsDetached || !isAsTyped(previous) || !isAsTyped(next) {
		return false
	}
	separate := f.parser.ParseStatements(previous.Text, next.Text)
	resultIndex := slices.IndexFunc(separate, func(statement notation.Statement) bool { return statement.CellIndex == 1 })
	if resultIndex < 1 {
		return false
	}
	gene, result := separate[resultIndex-1], separate[resultIndex]
	isAmbiguous := gene.Error != nil || result.Error != nil || result.IsBareResult
	if !gene.EndsWithGene || result.NamesGene || !isAmbiguous {
		return false
	}
	alone, joined := f.parser.ParseStatements(previous.Text), f.parser.ParseStatements(previous.Text+" "+result.Text)
	if len(joined) != len(alone) {
		return false
	}
	completed := joined[len(joined)-1]
	changesFindings := !slices.Equal(completed.Findings, alone[len(alone)-1].Findings)
	// "HER2" takes the equivocal score "2+", but "no fusions detected" must not turn "TP53" into an item that is not used.
	return completed.Error == nil && (result.Error != nil || changesFindings && len(completed.NonAlterations) == 0)
}

// formatFinding returns a text that states finding completely, so that no neighboring result can apply to it.
func (f *findingsField) formatFinding(finding profile.Biomarker) string {
	if text := finding.Gene + " alteration"; finding.Variant == "" {
		if statements := f.parser.ParseStatements(text); len(statements) == 1 && slices.Equal(statements[0].Findings, []profile.Biomarker{finding}) {
			return text
		}
	}
	return finding.String()
}

// addStatement adds the items of statement. isFirst is set if it starts its entry.
func (f *findingsField) addStatement(statement notation.Statement, isFirst bool) {
	if input.FindECOG(statement.Text) != "" {
		f.addItem(Item{Text: statement.Text, Reason: reasonECOG, entryIndex: statement.CellIndex})
		return
	}
	if notation.ListPatientTerms(statement.Text) != nil {
		f.addItem(Item{Text: statement.Text, Reason: reasonCondition, entryIndex: statement.CellIndex})
		return
	}
	if statement.IsBareResult || isFirst && f.canDescribeFinding(statement) {
		statement.Error, statement.NonAlterations = input.NewUnattachedResultError(statement.Text), nil
	}
	for _, finding := range statement.Findings {
		f.addItem(Item{Biomarker: finding, entryIndex: statement.CellIndex})
	}
	for _, item := range statement.NonAlterations {
		f.addItem(Item{Text: item.Text, Reason: item.Reason, entryIndex: statement.CellIndex})
	}
	if statement.Error != nil {
		f.addError(statement.CellIndex, statement.Error)
	}
}

// canDescribeFinding reports whether statement is a result without a gene that the grammar would apply to a finding before it.
// "Not detected by PCR" is one, and "no other mutations" is not.
func (f *findingsField) canDescribeFinding(statement notation.Statement) bool {
	return !statement.NamesGene && len(statement.NonAlterations) > 0 && f.parser.ParseStatements("KRAS G12C", statement.Text)[0].Error != nil
}

func (f *findingsField) addError(entryIndex int, cause *profile.FieldError) {
	problem := &input.Problem{Field: "findings", Message: cause.Message, Suggestions: cause.ListCorrections(cause.Text), UnknownSymbol: f.parser.FindUnknownSymbol(cause)}
	f.addItem(Item{Text: cause.Text, Problem: problem, entryIndex: entryIndex, cause: cause})
}

// addItem omits an item that was removed, and the repetition of a finding.
func (f *findingsField) addItem(item Item) {
	item.key, item.statementIndex = item.String(), len(f.statements)
	if !item.isFinding() {
		item.key = fmt.Sprintf("%s %q", item.Reason, item.Text)
	}
	earlierCount := 0
	for _, other := range f.items {
		if other.key == item.key {
			earlierCount++
		}
	}
	if slices.Contains(f.entries[item.entryIndex].RemovedKeys, item.key) || item.isFinding() && earlierCount > 0 {
		return
	}
	item.ID = item.key
	if earlierCount > 0 {
		item.ID += fmt.Sprint(" ", earlierCount+1)
	}
	f.items = append(f.items, item)
}

// listQualifiers returns the terms for what the text of item states beyond it.
func (f *findingsField) listQualifiers(item Item) []string {
	entry := f.entries[item.entryIndex]
	if !entry.isParsed() {
		return entry.Qualifiers
	}
	terms := append(notation.ListFindingQualifiers(f.parser.Definition.Vocabulary, f.statements[item.statementIndex].Text), entry.Qualifiers...)
	slices.Sort(terms)
	return slices.Compact(terms)
}
