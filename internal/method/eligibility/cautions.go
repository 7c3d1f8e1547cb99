package eligibility

import (
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
)

func (a *Assessment) appendCaution(sentences string) {
	if !strings.Contains(a.Caution, sentences) {
		a.Caution = strings.TrimSpace(a.Caution + " " + sentences)
	}
}

// setCautions applies the caution rules to the therapies that can be ranked, and repeats each caution in its row's note.
func setCautions(assessments []Assessment, evaluations [][]evaluation, p *patient) {
	rules := slices.DeleteFunc(slices.Clone(loadRules().Cautions), func(r *rule) bool {
		return !r.appliesTo(p) || len(r.After) > 0 && !p.canHaveHad(r.After)
	})
	for index, components := range evaluations {
		assessment, therapy := &assessments[index], components[0].therapy
		if !assessment.canRank() {
			assessment.Caution = ""
			continue
		}
		for _, r := range rules {
			if subject := r.nameCautionedDrugs(components); subject != "" {
				assessment.appendCaution(fmt.Sprintf("With %s, %s %s.", r.Tumors, subject, r.Cause))
			}
		}
		if therapy.regimen != nil {
			therapy.cautionAboutOptionalDrugs(assessment, p)
		}
		if assessment.RequiredFor == "" { // otherwise a headline has the note beside the caution
			assessment.appendNote(assessment.Caution)
		}
	}
}

// nameCautionedDrugs returns the drugs of components that the caution r is about, "it" if r has no Drugs, or "".
func (r *rule) nameCautionedDrugs(components []evaluation) string {
	if len(r.Drugs) == 0 {
		return "it"
	}
	var names []string
	for index := range components {
		e := &components[index]
		switch covered := e.findMembers(r.coversDrug) & e.getIndicatedMembers(); {
		case covered == e.getAllMembers(), e.isClass() && covered&1 != 0:
			names = append(names, e.getName())
		default:
			names = append(names, e.listMemberNames(covered)...)
		}
	}
	return joinAlternatives(names)
}

// ListCautions returns a warning for each of leaderNames whose assessment has a caution. assessments follows therapies.
func ListCautions(therapies []Therapy, assessments []Assessment, leaderNames []string) (warnings []profile.Warning) {
	for index := range therapies {
		if name, caution := therapies[index].Name, assessments[index].Caution; caution != "" && slices.Contains(leaderNames, name) {
			warnings = append(warnings, profile.Warning{Code: WarningCaution, Therapy: name, Message: name + ": " + caution})
		}
	}
	return warnings
}
