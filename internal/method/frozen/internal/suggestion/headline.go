package suggestion

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// Every text of this package is part of the method version, because verification compares an answer's bytes.
// No text depends on an outcome by more than the other members of the answer and the survival veto do.

func joinSentences(sentences ...string) string {
	return strings.Join(slices.DeleteFunc(sentences, func(sentence string) bool { return sentence == "" }), " ")
}

// joinNames returns "a", "a and b" or "a, b and c". names is not empty.
func joinNames(names []string) string {
	last := len(names) - 1
	if last == 0 {
		return names[0]
	}
	return strings.Join(names[:last], ", ") + " and " + names[last]
}

func (d *Decision) formatHeadline(q *document.Query) string {
	sentences := []string{cmp.Or(d.escalation, "Insufficient evidence, escalate.")}
	if len(d.Ranking) > 0 {
		sentences = slices.Concat([]string{d.describeSuggestion(q)}, d.listMemberNotes(q), d.listAvoidedNotes(q))
	}
	addIf := func(holds bool, sentence string) {
		if holds {
			sentences = append(sentences, sentence)
		}
	}
	for _, warning := range d.ListWarnings(q) {
		addIf(d.isRepeatedInHeadline(&warning), warning.Message)
	}
	addIf(slices.Contains(d.Reasons, document.ReasonTooFewSites) && countAbstentions(q.Sites, evidence.ReasonNone) > 0,
		"Fewer than 3 sites sent counts, but the abstaining sites may hold matching patients, each too few to release.")
	addIf(len(d.Ranking) == 0 && len(d.ReversalPossible) > 0, "The sites disagree strongly.")
	addIf(d.isForOwnType, "The rates are estimated for "+d.guidance.PatientBlock+", and the counts cover all matching cancer types.")
	if d.MissingCouldChangeTop {
		sentences = append(sentences, d.describeUnsentEvidence(q.Sites))
	}
	addIf(len(d.Ranking) > 0, "Observed rates are not proof of benefit.")
	return joinSentences(append(sentences, d.DescribeUnboundedSites(q)...)...)
}

// isRepeatedInHeadline reports whether warning explains the result, or is a condition of the suggestion.
func (d *Decision) isRepeatedInHeadline(warning *document.Warning) bool {
	isEscalation, isOfMember := len(d.Ranking) == 0, slices.Contains(d.ListLeadingSet(), warning.Therapy)
	switch warning.Code {
	case WarningEndpointNotRecorded, WarningEndpointPartlyRecorded, WarningDimensionNotRecorded, WarningSharedPatients, warningUnlistedStandard:
		return true
	case WarningSingleSiteTherapy:
		return isEscalation
	case warningPrerequisiteUnconfirmed:
		return isOfMember
	case warningCaution:
		return isOfMember && d.methodVersion != MethodVersion4
	case document.ResistanceCode:
		return isEscalation || isOfMember
	}
	return false
}

// describeSuggestion says in one sentence what is suggested, how sure that is, and why it is no surer.
func (d *Decision) describeSuggestion(q *document.Query) string {
	names := d.ListLeadingSet()
	verb, subject := "is suggested", "it"
	switch {
	case d.IsTentative:
		verb = "is a tentative suggestion"
	case !d.isOneRegimen(names, q):
		verb, subject = "are suggested as a set, in no certain order", "one of them"
	case len(names) > 1:
		verb, subject = "are suggested together, as they were given", "this combination, or a part of it,"
	}
	return fmt.Sprintf("%s %s: %s is at least %d%% likely to be the best eligible option or within 2 points of it; the answer is no surer because %s.",
		joinNames(names), verb, subject, document.ToMillionths(d.LeadingProbability)/10_000, d.explainUncertainty())
}

// isOneRegimen reports whether all later members of the leading set are companions of the first.
func (d *Decision) isOneRegimen(members []string, q *document.Query) bool {
	return document.NewTherapySet(q.Therapies, members[1:])&^d.companions[slices.Index(q.Therapies, members[0])] == 0
}

// explainUncertainty returns the main limit of a suggestion.
func (d *Decision) explainUncertainty() string {
	members := d.Ranking[:len(d.ListLeadingSet())]
	first, scarcest := &members[0], slices.MinFunc(members, func(a, b document.Row) int { return cmp.Compare(a.PatientCount, b.PatientCount) })
	switch rivals := d.Ranking[len(members):]; {
	case d.equalPacketCount > 0:
		return "some patients may count several times"
	case len(d.ReversalPossible) > 0:
		return "the sites disagree strongly"
	case d.isLeaderConfined:
		return first.Therapy + " was given in only some of the stages, lines or cancer types of these patients, and may act differently in the others"
	case d.lacksOwnTypeRates():
		return "too few of these patients have the cancer type " + d.guidance.PatientBlock + ", so the rates are those of all matching types"
	case scarcest.PatientCount < minLoneCourseCount:
		return fmt.Sprintf("only about %d patients received %s", scarcest.PatientCount, scarcest.Therapy)
	case first.PatientCount < ampleCourseCount:
		return fmt.Sprintf("only about %d patients received %s", first.PatientCount, first.Therapy)
	case first.SiteCount < ampleSiteCount:
		return fmt.Sprintf("only %d sites gave %s", first.SiteCount, first.Therapy)
	case len(rivals) == 0:
		return "no eligible alternative has enough patients for figures"
	case d.LeadingProbability < maxProbability:
		return "another therapy may be as good in similar patients"
	}
	return "these are observed rates, not a randomized comparison"
}

// listMemberNotes returns what the reader must know about the members of the leading set: which drug of a class is meant, and its regimen.
func (d *Decision) listMemberNotes(q *document.Query) (sentences []string) {
	for rank, name := range d.ListLeadingSet() {
		therapy, requirement := slices.Index(q.Therapies, name), ""
		if assessment := &d.guidance.Assessments[therapy]; assessment.RequiredFor != "" {
			requirement = assessment.Note
		}
		if note := joinSentences(requirement, d.describeCombination(&d.Ranking[rank], therapy, q), d.describeBoundMember(therapy)); note != "" {
			sentences = append(sentences, name+": "+note)
		}
	}
	return sentences
}

func (r *rules) explainEmptySelection() string {
	if barred := r.targeted & r.fit.Shown &^ r.rankable; barred != 0 {
		return "the targeted " + barred.ListNames(r.Therapies)[0] + " was given in combinations that do not suit this patient, and no other therapy is shown to be as good"
	}
	switch ranked := r.getRanked(); ranked.Count() {
	case 0:
		return "none of the therapies with figures suits this patient"
	case 1:
		return ranked.ListNames(r.Therapies)[0] + " is the only eligible therapy with figures, and the evidence does not show it to be better than an alternative"
	}
	return "the evidence does not show any eligible therapy, or small set of them, to be better than the others"
}

// describeForeignRow returns the sentence of a row of foreign, or "".
func (d *Decision) describeForeignRow(therapy int) string {
	if !d.foreign.Contains(therapy) {
		return ""
	}
	return "No site reports a course of it in " + d.guidance.PatientBlock + ", so its rate comes from other cancer types."
}

// describeCombination returns the sentence of a row that says how therapy was combined, or "".
func (d *Decision) describeCombination(row *document.Row, therapy int, q *document.Query) string {
	companions, isBarred := d.companions[therapy].ListNames(q.Therapies), row.Reason == ReasonPartnerNotRanked
	switch {
	case len(companions) > 0 && isBarred:
		return "It was most often given together with " + joinNames(companions) + ", in regimens that do not suit this patient."
	case len(companions) > 0:
		return "It was most often given together with " + joinNames(companions) + "."
	case isBarred && d.guidance.Assessments[therapy].IsAddOn:
		return "It is only added to another therapy, and the records show none that can be ranked."
	case isBarred:
		return "It was mostly given in combinations that do not suit this patient."
	case row.IsMostlyCombined && q.Profile.TherapyLevel == "":
		return document.CombinationNote
	}
	return ""
}
