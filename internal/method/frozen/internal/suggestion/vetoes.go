package suggestion

import (
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// veto is a rule's reason to suggest nothing.
type veto struct {
	// cause is a clause, and explanation holds any further sentences.
	cause, explanation string
	// scarce holds the therapy whose further courses would end the veto, if there is one.
	scarce document.TherapySet
}

// findCountVeto returns the first veto that holds whatever the outcomes are, or nil.
func (r *rules) findCountVeto() *veto {
	if therapy := r.findUnrankedRequired(); therapy >= 0 {
		assessment := &r.Assessments[therapy]
		cause := assessment.RequiredFor + " calls for " + r.Therapies[therapy] + ", which " + r.describeLackOfRank(therapy)
		return &veto{cause: cause, explanation: assessment.Note, scarce: r.rankable & (1 << therapy)}
	}
	for therapy, assessment := range r.Assessments {
		if finding := assessment.UnstatedFinding; finding != "" && r.isTargetMostlyAltered(therapy) {
			return &veto{cause: DescribeUnstatedTarget(finding), explanation: describeExclusion(finding, r.Therapies[therapy])}
		}
	}
	for therapy := range r.getRanked().All() {
		if r.isLoneSmallRow(therapy) {
			return &veto{cause: r.Therapies[therapy] + " is the only eligible therapy with figures, and few patients received it", scarce: 1 << therapy}
		}
	}
	return nil
}

// DescribeUnstatedTarget returns the clause of a headline that suggests nothing, because most matching patients have finding.
func DescribeUnstatedTarget(finding string) string {
	return "most matching patients have an alteration of " + finding + ", which the profile does not state"
}

// findUnrankedRequired returns the first therapy that is required for a finding without any ranked therapy, or -1.
func (r *rules) findUnrankedRequired() int {
	metFindings := []string{""}
	for therapy, assessment := range r.Assessments {
		if assessment.RequiredFor != "" && r.getRanked().Contains(therapy) {
			metFindings = append(metFindings, assessment.RequiredFor)
		}
	}
	return slices.IndexFunc(r.Assessments, func(assessment Assessment) bool { return !slices.Contains(metFindings, assessment.RequiredFor) })
}

func (r *rules) describeLackOfRank(therapy int) string {
	switch {
	case r.rankable.Contains(therapy):
		return "too few of the matching patients received"
	case r.eligible.Contains(therapy):
		return "was given in combinations that do not suit this patient"
	}
	return "these counts cannot rank"
}

// isTargetMostlyAltered reports whether the sites left out the courses of therapy for an alteration that most matching patients have.
func (r *rules) isTargetMostlyAltered(therapy int) bool {
	alteredCount := r.alteredPatientCounts[therapy]
	sitesAgree := r.completion.ComputeShare(alteredCount, r.excludingPatientCounts[therapy]) > minAlteredAgreement
	return sitesAgree && r.exceedsPatientShare(alteredCount, minAlteredShare)
}

// isLoneSmallRow reports whether therapy is the only ranked one, and has few courses. It is exempt
// if the whole cohort is small: it has the only row, and many of the patients. Such a row cannot displace a targeted therapy.
func (r *rules) isLoneSmallRow(therapy int) bool {
	courseCount := r.fit.Estimates[therapy].CourseCount
	displacesTarget := r.targeted != 0 && !r.targeted.Contains(therapy)
	isExempt := r.fit.Shown == 1<<therapy && r.exceedsPatientShare(courseCount, minLoneShare) && !displacesTarget
	return r.getRanked() == 1<<therapy && courseCount < minLoneCourseCount && !isExempt
}

// findObjectionVeto returns the cause of a veto of a leading set with a member that has an Objection, or "".
func (r *rules) findObjectionVeto(leading []int) string {
	for _, member := range leading {
		if r.hasObjection(member) {
			return r.Therapies[member] + " " + r.describeRank(member, leading) + ", but " + r.Assessments[member].Objection
		}
	}
	return ""
}

// findSurvivalVeto returns the cause of a veto of the leading set, or "". Survival credits a therapy for all later ones, so it needs other support.
func (r *rules) findSurvivalVeto(leading []int) string {
	if r.Endpoint != survivalEndpoint || len(leading) == 0 {
		return ""
	}
	if r.targeted != 0 && !slices.ContainsFunc(leading, r.targeted.Contains) {
		return fmt.Sprintf("survival includes the effect of later therapies, so it cannot put %s ahead of the targeted %s",
			r.Therapies[leading[0]], joinNames(r.targeted.ListNames(r.Therapies)))
	}
	for _, member := range leading {
		if rival := r.findEarlierWinner(member); rival >= 0 {
			return fmt.Sprintf("%s %s by survival, which includes the effect of later therapies, but %s did better at 6 months",
				r.Therapies[member], r.describeRank(member, leading), r.Therapies[rival])
		}
	}
	return ""
}

// findEarlierWinner returns the first rankable therapy outside the regimen of member that beats it under the earlier endpoint, or -1.
func (r *rules) findEarlierWinner(member int) int {
	earlier := r.completion.Apply(r.getEarlierFit())
	if !earlier.Shown.Contains(member) {
		return -1
	}
	for rival := range (r.rankable & earlier.Shown &^ r.companions[member] &^ (1 << member)).All() {
		if !r.companions[rival].Contains(member) && isClearlyAhead(earlier, rival, member) {
			return rival
		}
	}
	return -1
}
