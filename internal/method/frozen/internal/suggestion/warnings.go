package suggestion

import (
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
)

// setWarningSubjects sets the fields from which listOwnWarnings derives its result.
func (d *Decision) setWarningSubjects(r *rules) {
	// With fewer packets, a warning would tell which site has those patients.
	if len(r.packets) < tally.MinContributingSites {
		return
	}
	for therapy, assessment := range r.Assessments {
		d.excluded.AddIf(therapy, assessment.UnstatedFinding != "" && r.excludingPatientCounts[therapy] > 0)
	}
	if !d.HasFigures() {
		return
	}
	d.equalPacketCount = r.getEqualPacketCount()
	for therapy := range (r.rankable & r.fit.Observed).All() {
		d.singleSite.AddIf(therapy, r.fit.Estimates[therapy].SiteCount < posterior.MinSiteCount)
	}
}

// listOwnWarnings returns the warnings that follow from the sites' replies.
func (d *Decision) listOwnWarnings(q *document.Query) (warnings []document.Warning) {
	count := countAbstentions(q.Sites, evidence.ReasonEndpointNotRecorded)
	isMajority, code := 2*count > len(q.Sites), WarningEndpointPartlyRecorded
	if isMajority {
		code = WarningEndpointNotRecorded
	}
	if isMajority || count > 0 && !d.HasFigures() {
		message := fmt.Sprintf("The endpoint %s is not recorded at %d of the %d sites, so another endpoint may find more patients.", q.Profile.Endpoint, count, len(q.Sites))
		warnings = append(warnings, document.Warning{Code: code, Message: message})
	}
	count = countAbstentions(q.Sites, evidence.ReasonDimensionNotRecorded)
	if 2*count > len(q.Sites) {
		message := fmt.Sprintf("%d of the %d sites do not record %s.", count, len(q.Sites), describeDimensions(&q.Profile))
		// A site that lacks the endpoint too reports only that.
		if d.methodVersion != MethodVersion4 && countAbstentions(q.Sites, evidence.ReasonEndpointNotRecorded) > 0 {
			message = "At least " + message
		}
		warnings = append(warnings, document.Warning{Code: WarningDimensionNotRecorded, Message: message})
	}
	if d.equalPacketCount > 0 {
		message := fmt.Sprintf("%d sites sent equal counts, which chance can hardly explain: they may share patients, who then count several times.", d.equalPacketCount)
		warnings = append(warnings, document.Warning{Code: WarningSharedPatients, Message: message})
	}
	for _, name := range d.singleSite.ListNames(q.Therapies) {
		message := "Only one site gave " + name + ", so it has no figures and cannot be suggested."
		warnings = append(warnings, document.Warning{Code: WarningSingleSiteTherapy, Therapy: name, Message: message})
	}
	for _, name := range d.scarce.ListNames(q.Therapies) {
		message := "Too few of the matching patients received " + name + ". A broader profile may have enough."
		warnings = append(warnings, document.Warning{Code: WarningTherapyNeedsPatients, Therapy: name, Message: message})
	}
	var neededFindings []string
	for therapy, name := range q.Therapies {
		finding := d.guidance.Assessments[therapy].UnstatedFinding
		// Many regimens share a target.
		isRepeated := q.Profile.TherapyLevel != "" && slices.Contains(neededFindings, finding)
		if d.excluded.Contains(therapy) && !isRepeated {
			neededFindings = append(neededFindings, finding)
			warnings = append(warnings, document.Warning{Code: WarningFindingNeeded, Therapy: name, Gene: finding, Message: describeExclusion(finding, name)})
		}
	}
	return warnings
}

func describeDimensions(p *document.Profile) string {
	var names []string
	for _, dimension := range [...][2]string{{p.TherapyLevel, "regimens"}, {p.After, "earlier lines"}, {p.ECOG, "ECOG"}} {
		if dimension[0] != "" {
			names = append(names, dimension[1])
		}
	}
	return strings.Join(names, " or ")
}

func countAbstentions(sites []evidence.SiteResult, reason evidence.Reason) (count int) {
	for index := range sites {
		if sites[index].State == evidence.Abstained && sites[index].Reason == reason {
			count++
		}
	}
	return count
}

func describeExclusion(finding, therapy string) string {
	return "Enter the result for " + finding + ": without it, courses of " + therapy + " in patients with that alteration are left out."
}
