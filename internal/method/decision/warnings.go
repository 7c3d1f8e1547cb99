package decision

import (
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

type warningList []profile.Warning

func (w *warningList) add(code, therapy, format string, arguments ...any) {
	*w = append(*w, profile.Warning{Code: code, Therapy: therapy, Message: fmt.Sprintf(format, arguments...)})
}

// listWarnings returns the warnings that follow from the sites' replies. a is nil in an answer without figures.
func listWarnings(inputs *Inputs, t *tally, p *pool, a *analysis) []profile.Warning {
	w := warningList{}
	w.addUnrecorded(inputs, a != nil)
	sites := inputs.Strata[0].Sites
	for index := 0; t.finding.unsent[recoveryAny].bound >= unknownPatientCount && index < len(sites); index++ {
		if site := &sites[index]; site.GetAccount().UnsentBound >= evidence.UnknownBound {
			w.add(WarningUnboundedSite, "", "Site %s was not heard and may hold any number of matching patients.",
				site.Name)
		}
	}
	if a == nil || !t.borrowed.isCovered() {
		w.addRefusals(inputs, evidence.ReasonBudgetExhausted, "their disclosure budget is spent")
		w.addRefusals(inputs, evidence.ReasonRequesterLimit, "their limit for this requester is reached")
	}
	if a != nil {
		w.addLimits(a)
	}
	// With fewer packets, a warning would tell which site has those patients.
	if t.finding.siteCount >= minContributingSites {
		w.addNeededFindings(inputs, p)
	}
	return w
}

func (w *warningList) addUnrecorded(inputs *Inputs, hasFigures bool) {
	sites := inputs.Strata[0].Sites
	var endpointCount, dimensionCount int
	for index := range sites {
		switch sites[index].Reason {
		case evidence.ReasonEndpointNotRecorded:
			endpointCount++
		case evidence.ReasonDimensionNotRecorded:
			dimensionCount++
		}
	}
	const format = "The endpoint %s is not recorded at %d of the %d sites, so another endpoint may find more patients."
	if 2*endpointCount > len(sites) {
		w.add(WarningEndpointNotRecorded, "", format, inputs.Endpoint, endpointCount, len(sites))
	} else if endpointCount > 0 && !hasFigures {
		w.add(WarningEndpointPartlyRecorded, "", format, inputs.Endpoint, endpointCount, len(sites))
	}
	if dimensionCount > 0 {
		w.add(WarningDimensionNotRecorded, "", "%d of the %d sites do not record the regimens, earlier lines or ECOG "+
			"that this profile needs, so their patients are not counted.", dimensionCount, len(sites))
	}
}

// addRefusals counts the refusals with reason that the answer's lists omit, since those have one result for each site.
func (w *warningList) addRefusals(inputs *Inputs, reason evidence.Reason, cause string) {
	siteCount, refusingCount := len(inputs.Strata[0].Sites), 0
	for siteIndex := range siteCount {
		isRefused := func(stratum Stratum) bool {
			return stratum.Role != profile.RoleOtherEndpoint && stratum.Sites[siteIndex].Reason == reason
		}
		if slices.ContainsFunc(inputs.Strata, isRefused) && inputs.GetListedResult(siteIndex).IsHeard() {
			refusingCount++
		}
	}
	if refusingCount > 0 {
		w.add(WarningCountsRefused, "", "%d of the %d sites count as heard, but refused some counts because %s.",
			refusingCount, siteCount, cause)
	}
}

// addLimits adds what an answer with figures lacks.
func (w *warningList) addLimits(a *analysis) {
	if !a.tally.borrowed.isCovered() {
		w.add(WarningBorrowedOmitted, "", "Too few of the patients in this line were heard, "+
			"so the answer counts only those with the findings.")
	}
	if a.inputs.usesLifeTables() && a.pool.binarySiteCount > 0 {
		w.add(WarningLifeTablesMissing, "", "%d of the %d contributing sites sent only the outcome at 6 months. "+
			"They count in the verdict and the rates, and not in the curves.", a.pool.binarySiteCount, a.pool.siteCount)
	}
	if a.pool.hasBorrowed && sum(a.findingCourses) < minFindingCourses && !a.isByFindings {
		w.add(WarningFewWithFinding, "", "Under 20 patients with the findings were counted, "+
			"so the figures of this line describe mostly patients without them.")
	}
	for _, index := range a.options[len(a.members):] { // The clinical rules give those of the leading set.
		if therapy := &a.inputs.Therapies[index]; therapy.Caution != "" {
			w.add(WarningCaution, therapy.Name, "%s: %s", therapy.Name, therapy.Caution)
		}
	}
	for _, therapy := range a.options {
		if name := a.inputs.Therapies[therapy].Name; !a.pool.line[therapy].hasFigures() {
			w.add(WarningFewInLine, name,
				"Few patients received %s in this line, so its figures include other lines.", name)
		}
	}
	for therapy := range a.rules.rankable.all() {
		counts := a.getSupportCounts(therapy)
		isCommon := a.rules.specific.contains(therapy) || a.usage[therapy] >= float64(minUsageShare*sum(a.usage))
		name := a.inputs.Therapies[therapy].Name
		if isCommon && counts.siteCount == 1 && a.support[therapy] >= minRowCourses {
			w.add(WarningSingleSiteTherapy, name, "Only one site gave %s, so it cannot be suggested.", name)
		}
	}
	if required := a.unmetRequirement; required >= 0 && a.rules.rankable.contains(required) {
		name := a.inputs.Therapies[required].Name
		w.add(WarningTherapyNeedsPatients, name, "Too few of the matching patients received %s.", name)
	}
}

func (w *warningList) addNeededFindings(inputs *Inputs, p *pool) {
	var findings []string
	for index := range inputs.Therapies {
		therapy := &inputs.Therapies[index]
		finding := therapy.UnstatedFinding
		if finding == "" || p.excludingPatientCounts[index] == 0 || slices.Contains(findings, finding) {
			continue
		}
		findings = append(findings, finding)
		w.add(WarningFindingNeeded, therapy.Name, "Enter the result for %s: without it, courses of %s "+
			"in patients with that alteration are left out.", finding, therapy.Name)
		(*w)[len(*w)-1].Gene = finding
	}
}
