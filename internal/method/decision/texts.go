package decision

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
)

// Every text of this package is part of the method, because verification compares an answer's bytes.

const (
	observedNote = "Rates are as observed. Patients were not randomized, so a difference is no proof of benefit. " +
		"The verdict compares therapies within each site and line, so it can differ from the order of the rates."
	offsetNote = "To protect patients, counts and rates are rounded, and rates have a random offset, " +
		"which the intervals allow for. Under 20 patients, read only the count."
	omissionNote = "Privacy rules omit some matching patients, also at the sites that were heard. " +
		"So does a missing outcome."
	// maxNamedCount is the most therapies that a list in a headline names.
	maxNamedCount = 4
)

var endpointNotes = [profile.EndpointCount]string{
	"A rate is the share of patients with a complete or partial response.",
	"A rate is the share of patients alive and without a next treatment 6 months after the start.",
	"A rate is the share of patients alive 12 months after the start, which includes the effect of later therapies.",
}

func (a *analysis) listNotes() []string {
	return []string{endpointNotes[a.inputs.Endpoint.Index()], observedNote, offsetNote, omissionNote}
}

// joinNames returns "a", "a and b", "a, b and c" or "a, b, c, d and others". therapies is not empty.
func (inputs *Inputs) joinNames(therapies []int) string {
	names := inputs.listNames(therapies)
	if len(names) > maxNamedCount {
		names = append(names[:maxNamedCount], "others")
	}
	last := len(names) - 1
	if last == 0 {
		return names[0]
	}
	return strings.Join(names[:last], ", ") + " and " + names[last]
}

// formatHeadline returns the verdict of an answer without figures.
func (f failures) formatHeadline() string {
	cause := "too few comparable patients received any one therapy"
	switch {
	case f.isSiteCoverageLow:
		cause = "too few sites were heard"
	case f.isEvidenceCoverageLow:
		cause = "sites that may hold over a tenth of the matching patients did not send their counts"
	case f.isDecisiveSiteMissing:
		cause = "the evidence is sparse, and counts that sites did not send could decide it"
	case f.hasTooFewSites:
		cause = "fewer than 3 sites have enough comparable patients to release counts"
	}
	return "Insufficient evidence, escalate: " + cause + "."
}

// formatHeadline returns the verdict of an answer with figures, in one sentence.
func (a *analysis) formatHeadline(m *Members) string {
	var headline string
	if len(a.members) > 0 {
		headline = a.describeSuggestion(m)
	} else {
		headline = a.describeLackOfLeader() + a.describeOptions()
	}
	scarce := a.rules.specific & a.rules.rankable &^ a.rules.objected
	if scarce != 0 && scarce&newTherapySet(a.options) == 0 && a.unmetRequirement < 0 {
		headline += "; too few comparable patients received the targeted " +
			a.inputs.joinNames(slices.Collect(scarce.all()))
	}
	if m.MissingCouldChangeTop {
		headline += "; counts that sites did not send could change this"
	}
	return headline + "."
}

func (a *analysis) describeSuggestion(m *Members) string {
	regimenSize := 1 + a.getShownCompanions(a.members[0]).count()
	text := a.inputs.Therapies[a.members[0]].Name
	if regimenSize > 1 {
		text += " with " + a.inputs.joinNames(a.members[1:regimenSize])
	}
	probability := "95%"
	if m.IsTentative {
		text += " is a tentative suggestion"
		probability = "90%"
	} else {
		text += " is suggested"
	}
	text += ": it is at least " + probability +
		" likely to have done better than the usual alternatives in comparable patients"
	if tied := a.members[regimenSize:]; len(tied) > 0 {
		text += ", and " + a.inputs.joinNames(tied) + " may be as good"
	}
	return text
}

func (a *analysis) describeLackOfLeader() string {
	const start = "No therapy is suggested: "
	switch {
	case a.unmetRequirement >= 0:
		required := &a.inputs.Therapies[a.unmetRequirement]
		cause := "these records cannot assess for this patient"
		if a.rules.rankable.contains(a.unmetRequirement) {
			cause = "too few comparable patients received"
		}
		return start + required.RequiredFor + " calls for " + required.Name + ", which " + cause
	case a.rules.mostlyAltered != 0:
		finding := a.inputs.Therapies[slices.Collect(a.rules.mostlyAltered.all())[0]].UnstatedFinding
		return start + "most matching patients have an alteration of " + finding + ", which the profile does not state"
	case a.betterRival >= 0:
		rival := &a.inputs.Therapies[a.betterRival]
		return start + "many matching patients did better with " + rival.Name +
			", so enter the result for its target " + rival.UnstatedFinding
	case a.top >= 0:
		return start + a.inputs.Therapies[a.top].Name + " did better than the usual alternatives, but " +
			a.describeBlock()
	case len(a.options) == 0:
		return start + "none that comparable patients commonly received suits this patient"
	}
	return "No therapy is shown to be better than the usual alternatives"
}

// describeBlock returns the clause that says why the top therapy, or one that it is given with, is not suggested.
func (a *analysis) describeBlock() string {
	blocked := a.top
	prefix := ""
	if !a.rules.getBlocked().contains(blocked) {
		blocked = slices.Collect((a.rules.getBlocked() & a.rules.companions[a.top]).all())[0]
		prefix = "was given with " + a.inputs.Therapies[blocked].Name + ", and for that: "
	}
	if therapy := &a.inputs.Therapies[blocked]; a.rules.objected.contains(blocked) {
		return prefix + therapy.Objection
	}
	return prefix + "needs " + a.inputs.Therapies[blocked].UnconfirmedFinding + ", which the profile does not state"
}

func (a *analysis) describeOptions() string {
	switch {
	case len(a.options) == 0:
		return ""
	case a.unmetRequirement >= 0 || a.rules.mostlyAltered != 0:
		return "; comparable patients otherwise received " + a.inputs.joinNames(a.options)
	case len(a.options) == 1:
		return "; the usual option is " + a.inputs.joinNames(a.options)
	}
	return "; the options are " + a.inputs.joinNames(a.options)
}

// formatNote returns the sentences of a row. They name the therapy, so that a display can show them anywhere.
func (a *analysis) formatNote(index int) string {
	therapy := &a.inputs.Therapies[index]
	var sentences []string
	addIf := func(holds bool, sentence string) {
		if holds {
			sentences = append(sentences, sentence)
		}
	}
	addIf(therapy.Note != "", therapy.Note)
	addIf(a.rules.objected.contains(index), "It is no option for this patient: "+therapy.Objection+".")
	addIf(therapy.UnconfirmedFinding != "",
		"It needs "+therapy.UnconfirmedFinding+", which the profile does not state.")
	isBarred := a.rules.eligible.contains(index) && !a.rules.rankable.contains(index)
	switch companions := slices.Collect(a.rules.companions[index].all()); {
	case len(companions) > 0 && isBarred:
		addIf(true, "It was most often given with "+a.inputs.joinNames(companions)+
			", in regimens that do not suit this patient.")
	case len(companions) > 0:
		addIf(true, "It was most often given with "+a.inputs.joinNames(companions)+".")
	case isBarred && therapy.IsAddOn:
		addIf(true, "It is only added to another therapy.")
	case isBarred:
		addIf(true, "It was mostly given in combinations that do not suit this patient.")
	}
	addIf(therapy.Caution != "" && slices.Contains(a.options, index), therapy.Caution)
	note := strings.Join(sentences, " ")
	if predicate, hasPronoun := strings.CutPrefix(note, "It "); hasPronoun {
		return therapy.Name + " " + predicate
	} else if note == "" || strings.HasPrefix(note, therapy.Name) {
		return note
	}
	return therapy.Name + ": " + note
}
