package followup

import (
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// minMethodVersion is that of the first release with follow-ups.
const minMethodVersion = answer.MethodVersion4

// severity is what the absence of sites that can return costs an answer.
type severity int

const (
	severityNone severity = iota
	// severityUncertain means that they could change the result.
	severityUncertain
	// severityEscalated means that their absence is the cause of an escalation.
	severityEscalated
)

// gap describes the sites that an answer lacks and that can return.
type gap struct {
	severity severity
	// siteNames is sorted. It omits the sites without matching patients, unless the site coverage needs them.
	siteNames []string
}

func (g *gap) hasSite(siteName string) bool {
	_, isFound := slices.BinarySearch(g.siteNames, siteName)
	return isFound
}

// canReturn excludes a refusal for budget, which no return ends, and a duplicate that was heard. A record of method version 4 does not say which were, and most are.
func canReturn(site *evidence.SiteResult, methodVersion int) bool {
	if site.Reason == evidence.ReasonDuplicate {
		return site.Bound > 0 && !site.IsHeardDuplicate && methodVersion >= answer.MethodVersion5
	}
	return site.State == evidence.Missing || site.Reason == evidence.ReasonPaused
}

// mayPay reports whether a further request may bring the unpaid evidence of site. A record of method version 4 does not say, and a heard site often would.
func mayPay(site *evidence.SiteResult, methodVersion int) bool {
	if methodVersion < answer.MethodVersion5 {
		return site.IsUnpaid() && site.IsHeard()
	}
	return site.IsUnpaid() && site.GetAccount().Recovery != evidence.RecoveryNone
}

// failures holds the conditions of an escalation that depend on no therapy's counts.
type failures struct{ IsSiteCoverageLow, IsEvidenceCoverageLow, HasTooFewSites bool }

// findFailures takes the coverage of the strata with the findings. Without that of the borrowed ones, an answer does without them.
func findFailures(inputs *answer.Inputs) (f failures) {
	strata, packetCount := inputs.ListStrata(), 0
	for index, group := range answer.ListGroups(strata) {
		coverage := evidence.SumCoverage(answer.ConcatenateSites(strata, group))
		packetCount += coverage.PacketCount
		if index == 0 {
			f.IsSiteCoverageLow = coverage.IsSiteCoverageLow()
			f.IsEvidenceCoverageLow = coverage.IsEvidenceCoverageLow()
		}
	}
	f.HasTooFewSites = packetCount < evidence.MinContributingSites
	return f
}

func isCoverageLow(failures failures) bool {
	return failures.IsSiteCoverageLow || failures.IsEvidenceCoverageLow
}

// listAbsentSites returns the value of gap.siteNames.
func listAbsentSites(inputs *answer.Inputs, failures failures) (names []string) {
	for _, stratum := range inputs.ListStrata() {
		for index := 0; index < len(stratum.Sites) && stratum.Role != profile.RoleOtherEndpoint; index++ {
			if site := &stratum.Sites[index]; canReturn(site, inputs.MethodVersion) && (site.Bound > 0 || failures.IsSiteCoverageLow) {
				names = append(names, site.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// projectSites returns the best case of asking again: each available site that was absent, or may pay, sends its whole bound.
func projectSites(inputs *answer.Inputs, isAvailable func(siteName string) bool) *answer.Inputs {
	projected := inputs.CloneSites()
	for _, stratum := range projected.ListStrata() {
		for index := range stratum.Sites {
			site := &stratum.Sites[index]
			projectSite(site, inputs.MethodVersion, isAvailable(site.Name))
		}
	}
	return projected
}

func projectSite(site *evidence.SiteResult, methodVersion int, isAvailable bool) {
	switch {
	case canReturn(site, methodVersion) && isAvailable && site.Bound == 0:
		site.Reply = evidence.Reply{State: evidence.Abstained}
	case (canReturn(site, methodVersion) || mayPay(site, methodVersion)) && isAvailable:
		site.Reply = evidence.Reply{State: evidence.Included, Packet: evidence.Packet{PatientCount: site.GetMaxPatientCount()}}
	case site.IsHeard() && !isAvailable:
		site.Bound = site.GetMaxPatientCount()
		site.Reply = evidence.Reply{State: evidence.Missing}
	}
}

// findBlockingSites reports whether the available sites cannot meet the coverage that first needs, and then returns the others.
// Below the site coverage an entry does not tighten the bounds, so those of such an answer block nothing.
func findBlockingSites(first *answer.Record, isAvailable func(siteName string) bool) (names []string, isBlocked bool) {
	bestCase := projectSites(first.Inputs, isAvailable)
	failures, areBoundsTight := findFailures(bestCase), first.Decision.SiteCoverage >= answer.RequiredSiteCoverage
	return listAbsentSites(bestCase, failures), failures.IsSiteCoverageLow || failures.IsEvidenceCoverageLow && areBoundsTight
}

// findGap reads only what a stored record holds.
func findGap(record *answer.Record) gap {
	decision := record.Decision
	if decision.HasFigures() && !decision.MissingCouldChangeTop {
		return gap{}
	}
	failures := findFailures(record.Inputs)
	siteNames := listAbsentSites(record.Inputs, failures)
	if len(siteNames) == 0 {
		return gap{}
	}
	if decision.HasFigures() {
		return gap{severityUncertain, siteNames}
	}
	bestCase := findFailures(projectSites(record.Inputs, func(string) bool { return true }))
	switch {
	case isCoverageLow(bestCase):
		return gap{}
	case isCoverageLow(failures) || isSuggestionSuppressed(decision.Reasons):
		return gap{severityEscalated, siteNames}
	case bestCase.HasTooFewSites:
		return gap{}
	}
	return gap{severityUncertain, siteNames}
}

// isSuggestionSuppressed reports whether the heard evidence gave a suggestion, which the answer lacks because other evidence could change it.
func isSuggestionSuppressed(reasons []string) bool {
	isTooSparse := slices.Contains(reasons, answer.ReasonTooFewSites) || slices.Contains(reasons, answer.ReasonTooFewPatients)
	return slices.Contains(reasons, answer.ReasonDecisiveSiteMissing) && !isTooSparse
}

// IsNeeded reports whether sites that can return caused the escalation of record, or could change its result.
func IsNeeded(record *answer.Record) bool {
	return record.Inputs.MethodVersion >= minMethodVersion && findGap(record).severity != severityNone
}

// isChanged reports whether the answers suggest different therapies, or only one of them has options.
// An escalation suggests none. active has the former names of renamed ones.
func isChanged(first, further *answer.Record, active *definition.Definition) bool {
	listSuggested := func(record *answer.Record) (names []string) {
		for _, name := range record.Decision.LeadingSet {
			names = append(names, active.GetOriginalName(name))
		}
		slices.Sort(names)
		return names
	}
	if hasOptions := len(first.Decision.Options) > 0; hasOptions != (len(further.Decision.Options) > 0) {
		return true
	}
	return !slices.Equal(listSuggested(first), listSuggested(further))
}
