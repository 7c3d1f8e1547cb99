// Package decision is method 6: it turns the strata of one consultation into a verdict, options and figures.
// tools/answer_verifier/method-6.md specifies it. It names no drug and no gene, and reads no clinical rule: what those
// say about each therapy is an input.
//
// Decide works in five steps, each of which reads only the earlier ones.
//
//  1. A tally applies the coverage rules, to the strata with the patient's
//     findings and to the borrowed ones separately.
//  2. A pool sums the packets into integers.
//  3. The rules say, from counts of courses alone, which therapies can be compared and suggested.
//  4. An analysis fits the model of package hazard, and a judge tests each common therapy against the others.
//  5. The same judge, with every count and contrast shifted by what the unsent evidence could add, sets
//     missing_could_change_top and the advice.
//
// Invariants:
//
//   - A suggestion means "did better than the usual alternatives". Options claim no difference.
//   - Patients without the findings never overrule those with them, and an uncommon therapy never leads.
//   - A shown rate is an observed one plus an offset. No figure comes from the model.
//   - The result is a function of Inputs, and is bit-identical on every processor: see package hazard.
package decision

import (
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// Decide applies the method to inputs, for which Validate holds. It does not modify them.
func Decide(inputs *Inputs) *Decision {
	t := newTally(inputs)
	d := &Decision{Members: newEscalation(inputs, t)}
	failed := failures{isSiteCoverageLow: t.isSiteCoverageLow(), isEvidenceCoverageLow: !t.finding.isCovered()}
	p := newPool(inputs, t.borrowed.isCovered())
	shown := p.findShown(inputs)
	failed.hasTooFewSites = p.siteCount < minContributingSites
	failed.hasTooFewPatients = shown == 0
	var a *analysis
	if failed.allowFigures() {
		a = newAnalysis(inputs, t, p)
		couldChange := a.couldChange(recoveryAny, missingZ)
		isFlagged := couldChange || a.hasRareHolder(recoveryAny) || !t.borrowed.isCovered()
		failed.isDecisiveSiteMissing = couldChange && len(a.members) > 0 && a.hasRareHolder(recoveryAny) &&
			sum(a.findingCourses) < ampleCourses
		d.Advice = a.advise(isFlagged)
		d.Members.MissingCouldChangeTop = isFlagged && failed.allowFigures()
	} else {
		failed.isDecisiveSiteMissing = t.couldGiveFigures(failed, p.siteCount, recoveryAny)
		d.Advice = t.adviseWithoutFigures(failed, p.siteCount)
	}
	if failed.allowFigures() {
		failed.hasNoBenefit = len(a.members) == 0
		a.setVerdict(&d.Members, shown)
	} else {
		a = nil
		d.Members.Headline = failed.formatHeadline()
	}
	d.Members.Reasons = failed.listReasons(t.finding.hasBudgetRefusal || t.borrowed.hasBudgetRefusal)
	d.Members.Strata = summarizeStrata(inputs, t, a != nil)
	d.Members.Warnings = listWarnings(inputs, t, p, a)
	return d
}

func newEscalation(inputs *Inputs, t *tally) Members {
	return Members{
		Status: StatusInsufficientEvidence, Message: EscalationMessage, Separation: SeparationNone,
		LeadingSet: []string{}, Options: []string{}, Ranking: []Row{}, Unranked: []Row{}, Withheld: []string{},
		ReversalPossible: []string{}, NotMatched: append([]string{}, inputs.NotMatched...),
		Notes: []string{omissionNote},
		Coverage: Coverage{
			Site: t.computeSiteCoverage(), Evidence: t.finding.computeCoverage(0),
			RequiredSite: evidence.RequiredSiteCoverage, RequiredEvidence: evidence.RequiredEvidenceCoverage,
		},
	}
}

// setVerdict sets the members of an answer with figures.
func (a *analysis) setVerdict(m *Members, shown therapySet) {
	m.LeadingSet = a.inputs.listNames(a.members)
	m.Options = a.inputs.listNames(a.options)
	a.setRows(m, shown)
	m.Notes = a.listNotes()
	if len(a.members) > 0 {
		m.Status = StatusSuggestion
		a.qualify(m)
	}
	m.Headline = a.formatHeadline(m)
	if len(a.members) > 0 {
		m.Message = m.Headline
	}
}

// failures holds the conditions from which the reasons of an escalation follow.
type failures struct {
	isSiteCoverageLow, isEvidenceCoverageLow, isDecisiveSiteMissing bool
	hasTooFewSites, hasTooFewPatients, hasNoBenefit                 bool
}

func (f failures) isCoverageLow() bool { return f.isSiteCoverageLow || f.isEvidenceCoverageLow }

func (f failures) allowFigures() bool {
	return !f.isCoverageLow() && !f.isDecisiveSiteMissing && !f.hasTooFewSites && !f.hasTooFewPatients
}

func (f failures) listReasons(hasBudgetRefusal bool) []string {
	reasons := []string{}
	for _, check := range [...]struct {
		reason    string
		isFailing bool
	}{
		{ReasonSiteCoverage, f.isSiteCoverageLow},
		{ReasonEvidenceCoverage, f.isEvidenceCoverageLow},
		{ReasonBudgetExhausted, hasBudgetRefusal && (f.isCoverageLow() || f.isDecisiveSiteMissing || f.hasTooFewSites)},
		{ReasonDecisiveSiteMissing, f.isDecisiveSiteMissing},
		{ReasonTooFewSites, f.hasTooFewSites},
		{ReasonTooFewPatients, f.hasTooFewPatients},
		{ReasonNoClearBenefit, f.hasNoBenefit},
	} {
		if check.isFailing {
			reasons = append(reasons, check.reason)
		}
	}
	return reasons
}

// couldGiveFigures reports whether an answer of siteCount sites meets its coverages,
// and lacks only sites or patients that the evidence of action could bring.
func (t *tally) couldGiveFigures(failed failures, siteCount int, action recovery) bool {
	finding := &t.finding.unsent[action]
	borrowed := &t.borrowed.unsent[action]
	if !t.borrowed.isCovered() {
		siteCount = max(siteCount, t.borrowed.siteCount)
	}
	siteCount += max(finding.firstPacketCount, borrowed.firstPacketCount)
	return !failed.isCoverageLow() && finding.holderCount+borrowed.holderCount > 0 && siteCount >= minContributingSites
}

func (t *tally) adviseWithoutFigures(failed failures, siteCount int) Advice {
	hasShedSite := t.unheardCounts[recoveryRetry]+t.finding.unsent[recoveryRetry].holderCount > 0
	return Advice{
		ShouldWait: t.couldMeetCoverage(recoveryReply) || t.couldGiveFigures(failed, siteCount, recoveryReply),
		ShedCouldChangeResult: hasShedSite && t.couldMeetCoverage(recoveryReply, recoveryRetry) ||
			t.couldGiveFigures(failed, siteCount, recoveryRetry),
		NeedsWithheld: t.couldGiveFigures(failed, siteCount, recoveryAny),
	}
}

// summarizeStrata returns what each stratum contributed to an answer, and what it lacks.
func summarizeStrata(inputs *Inputs, t *tally, hasFigures bool) []StratumSummary {
	summaries := make([]StratumSummary, len(inputs.Strata))
	for index := range inputs.Strata {
		stratum := &inputs.Strata[index]
		g := &t.finding
		switch stratum.Role {
		case profile.RoleBorrowed:
			g = &t.borrowed
		case profile.RoleOtherEndpoint:
			g = newEndpointGroup(inputs, stratum.Endpoint)
		}
		summary := StratumSummary{
			Role: stratum.Role, Line: stratum.Line, Endpoint: stratum.Endpoint,
			IsUsed: hasFigures && g.isCovered(), EvidenceCoverage: g.computeCoverage(0),
		}
		var patientCount int64
		for siteIndex := range stratum.Sites {
			site := &stratum.Sites[siteIndex]
			if site.GetAccount().UnsentBound > 0 {
				summary.UnsentSiteCount++
			}
			if site.State == evidence.Included {
				summary.SiteCount++
				if inputs.usesLifeTables() && isDeciding(stratum.Role) && !hasLifeTable(&site.Packet) {
					summary.SitesWithoutLifeTable++
				}
				patientCount += int64(site.Packet.PatientCount)
			}
		}
		if summary.IsUsed && summary.SiteCount >= minContributingSites {
			summary.PatientCount = roundCount(patientCount)
		} else {
			summary.SiteCount = 0
			summary.SitesWithoutLifeTable = 0
		}
		summaries[index] = summary
	}
	return summaries
}

func newEndpointGroup(inputs *Inputs, endpoint profile.Endpoint) *group {
	g := newGroup(inputs,
		func(s *Stratum) bool { return s.Role == profile.RoleOtherEndpoint && s.Endpoint == endpoint })
	return &g
}

// listOtherEndpoints returns the endpoints of the strata with profile.RoleOtherEndpoint, in their order.
func (inputs *Inputs) listOtherEndpoints() (endpoints []profile.Endpoint) {
	for index := range inputs.Strata {
		stratum := &inputs.Strata[index]
		if stratum.Role == profile.RoleOtherEndpoint && !slices.Contains(endpoints, stratum.Endpoint) {
			endpoints = append(endpoints, stratum.Endpoint)
		}
	}
	return endpoints
}
