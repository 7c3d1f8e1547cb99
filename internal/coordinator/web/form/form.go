// Package form holds the logic of the page's profile form. It runs in the page's WebAssembly module.
//
// The page stores only what the user has entered and chosen, as a State. Every item and every automatic match is derived
// from the whole State after each change, so the result does not depend on the order of the corrections. See journal/client-side-parsing.md.
package form

import (
	"cmp"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

const therapyPath = "prior_therapies[%d]"

// State is the content of the form.
type State struct {
	// Profile holds the fields other than the findings, the qualifiers and the line, as they were entered.
	profile.Profile
	Line    string  `json:"line"`
	Entries []Entry `json:"entries"`
}

// Origin says how an entry got into the form.
type Origin string

// The origins.
const (
	Typed Origin = ""
	// Reopened is a finding of a saved answer or a link.
	Reopened Origin = "reopened"
	// ReopenedContext is such a finding that was not matched. Parse turns it into Reopened once every entry is understood.
	ReopenedContext Origin = "reopened_context"
)

// Entry is one text of findings.
type Entry struct {
	Text   string `json:"text"`
	Origin Origin `json:"origin,omitempty"`
	// Choices holds the user's explicit Match choices, by Item.ID. The key anyFinding applies to the entry's other findings.
	Choices map[string]bool `json:"choices,omitempty"`
	// Qualifiers holds the terms of the report's wording, if Text is the canonical form that has replaced it.
	Qualifiers []string `json:"qualifiers,omitempty"`
	// RemovedKeys hides items of Text while another of its items is not understood, because that one needs the whole text for its meaning.
	RemovedKeys []string `json:"removed_keys,omitempty"`
	// Reason is set if Text is not parsed again: it is a non-alteration only under a heading that the form no longer has.
	Reason notation.NonAlterationReason `json:"reason,omitempty"`
	// IsDetached is set if the entry was not typed directly after its predecessor, and so cannot be its result.
	IsDetached bool `json:"is_detached,omitempty"`
}

// View is what the form shows for a State. It has a Profile only if no item has a Problem and there is no other Problem.
type View struct {
	// Entries replaces State.Entries.
	Entries        []Entry           `json:"entries"`
	Items          []Item            `json:"items"`
	Profile        *profile.Profile  `json:"profile,omitempty"`
	CancerTypeName string            `json:"cancer_type_name,omitempty"`
	Warnings       []profile.Warning `json:"warnings,omitempty"`
	// Problem has the field's path in the profile, such as "prior_therapies[1]".
	Problem *input.Problem `json:"problem,omitempty"`
}

// Parse returns the view of state.
func Parse(parser *input.Parser, state State) View {
	f := parseEntries(parser, state.Entries)
	view, tumor := View{Entries: f.entries, Items: f.items}, state.Profile
	if len(f.items) > 0 {
		diagnosis, _ := notation.ParseQueryDiagnosis(parser.Definition.Vocabulary, state.CancerType) // NormalizeReport returns the error
		tumor.Biomarkers = f.selectMatches(diagnosis.CancerType, state.TherapyLevel)
	}
	specific := profile.ListSpecificFindings(append(f.listFindings(true), f.listFindings(false)...))
	tumor.Context = slices.DeleteFunc(specific, func(finding profile.Biomarker) bool { return slices.Contains(tumor.Biomarkers, finding) })
	tumor.PriorTherapies = slices.DeleteFunc(slices.Clone(state.PriorTherapies), func(text string) bool { return input.SplitTherapies(text) == nil })
	priorTherapies := tumor.PriorTherapies
	tumor.Qualifiers = nil // only an item, which the user sees and can remove, adds one
	for index, item := range f.items {
		terms := f.listQualifiers(item)
		tumor.Qualifiers = append(tumor.Qualifiers, terms...)
		if !slices.Contains([]notation.NonAlterationReason{reasonQualifier, reasonCondition, reasonECOG}, item.Reason) {
			view.Items[index].Qualifiers = terms
		}
	}
	line, err := notation.NormalizeLine(state.Line)
	for _, item := range f.items {
		if item.Reason == reasonECOG {
			err = cmp.Or(err, input.MergeECOG(&tumor, input.FindECOG(item.Text)))
		}
	}
	if err == nil {
		tumor.Line = line
		tumor, err = parser.NormalizeConsultation(tumor)
	}
	if tickedCount := len(f.listFindings(true)); tickedCount > profile.MaxBiomarkerCount {
		err = profile.NewFieldError("biomarkers", nil, "%d findings are ticked, but at most %d are matched", tickedCount, profile.MaxBiomarkerCount)
	}
	hasInvalidItem := slices.ContainsFunc(f.items, Item.isInvalid)
	isOtherwiseEmpty := state.CancerType == "" && len(f.listFindings(true)) == 0
	switch {
	case hasInvalidItem && (err == nil || isOtherwiseEmpty):
	case err != nil:
		view.Problem = new(input.NewProblem(err))
		var index int
		if _, err := fmt.Sscanf(view.Problem.Field, therapyPath, &index); err == nil {
			view.Problem.Field = fmt.Sprintf(therapyPath, slices.Index(state.PriorTherapies, priorTherapies[index]))
		}
	default:
		f.showMatches(tumor)
		view.Warnings = append(f.listDisplacedChoices(tumor), eligibility.FindWarnings(tumor, parser.Definition.ListAssessedRows(tumor), nil)...)
		view.Profile, view.CancerTypeName = &tumor, parser.Definition.Vocabulary.GetCancerTypeName(tumor.CancerType)
	}
	return view
}
