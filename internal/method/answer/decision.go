// Package answer turns the replies of a gather into a decision, renders the answer and packets
// documents, stores them compactly and verifies them. It does no I/O and reads no clock.
//
// docs/method.md specifies every operation and field. Saved answers must stay verifiable, so a
// change to a result or to a rendered byte needs a new MethodVersion next to the existing code.
package answer

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// Inputs is everything that an answer depends on.
type Inputs struct {
	QueryID  string
	Hospital string
	// CreatedAt is recorded in whole seconds.
	CreatedAt time.Time
	Profile   profile.Profile
	// Therapies gives the order of the counts in each packet. A decoded record has only their names.
	Therapies []profile.Therapy
	// Sites holds every enrolled site once, sorted by name.
	Sites []evidence.SiteResult
	// SiteTable is NewSiteTable(Sites), or nil to have NewRecord compute it.
	SiteTable *SiteTable
}

// Values of Decision.Status.
const (
	StatusSuggestion           = "suggestion"
	StatusInsufficientEvidence = "insufficient_evidence"
)

// Values of Decision.Reasons, in the order in which an answer lists them.
const (
	ReasonSiteCoverage        = "site_coverage"
	ReasonEvidenceCoverage    = "evidence_coverage"
	ReasonBudgetExhausted     = "budget_exhausted"
	ReasonDecisiveSiteMissing = "decisive_site_missing"
	ReasonTooFewSites         = "too_few_sites"
	ReasonTooFewPatients      = "too_few_patients"
	ReasonNoClearBenefit      = "no_clear_benefit"
)

// Values of Decision.Separation. An escalation has SeparationNone.
const (
	SeparationClear = "clear"
	SeparationClose = "close"
	SeparationNone  = "none"
)

// RankedTherapy is one entry of a ranking. Its figures are coarsened; see DescribeEstimate and AddOffset.
type RankedTherapy struct {
	Therapy                    string
	ResponseRate, Lower, Upper float64
	PatientCount, SiteCount    int64
	// IsTiedWithLeader is set for a rival that the evidence does not separate from the leader.
	IsTiedWithLeader bool
}

// Decision is the outcome of the method for one set of replies.
type Decision struct {
	Status string
	// Reasons is empty for a suggestion, and Ranking for an escalation.
	Reasons    []string
	Ranking    []RankedTherapy
	Separation string
	// Withheld names the therapies that scored best but are not ranked, because the profile lacks
	// their target and few of the matching patients received them.
	Withheld []string
	// IsReorderedWithinSites reports that comparisons within sites moved a therapy above the best score.
	IsReorderedWithinSites bool
	// ReversalPossible names the confounders that could explain the leader's advantage.
	ReversalPossible      []string
	MissingCouldChangeTop bool
	Warnings              []profile.Warning
	// SiteCoverage is rounded to millionths, and EvidenceCoverage down to hundredths.
	SiteCoverage, EvidenceCoverage float64
	// ShouldWait reports that the sites with CanReply could make a coverage sufficient or change the result.
	// It is not stored.
	ShouldWait bool

	guidance guidance
}

// Decide applies the method to inputs.
func Decide(inputs *Inputs) *Decision {
	decision := decide(inputs, newGuidance(inputs))
	rankedNames := make([]string, len(decision.Ranking))
	var leaderNames []string
	for rank, entry := range decision.Ranking {
		rankedNames[rank] = entry.Therapy
		if rank == 0 || entry.IsTiedWithLeader {
			leaderNames = append(leaderNames, entry.Therapy)
		}
	}
	decision.Warnings = append(profile.FindWarnings(inputs.Profile, inputs.Therapies, rankedNames),
		profile.FindLeaderWarnings(inputs.Profile, inputs.Therapies, leaderNames)...)
	return decision
}

func decide(inputs *Inputs, guidance guidance) *Decision {
	coverage := tallySites(inputs.Sites)
	ranking := newRanking(ListCounts(inputs.Sites), len(inputs.Therapies), guidance)
	decision := &Decision{
		Status:           StatusInsufficientEvidence,
		Separation:       SeparationNone,
		SiteCoverage:     coverage.computeSiteCoverage(0),
		EvidenceCoverage: coarsenEvidenceCoverage(coverage.computeEvidenceCoverage(coverage.unheard)),
		Withheld:         ranking.withheld.listNames(inputs.Therapies),
		guidance:         guidance,
	}

	isSiteCoverageLow := decision.SiteCoverage < RequiredSiteCoverage
	isEvidenceCoverageLow := decision.EvidenceCoverage < RequiredEvidenceCoverage
	isDecisiveSiteMissing := ranking.isDisplaceable(&coverage, coverage.unheard)
	hasTooFewSites := len(ranking.counts) < MinContributingSites
	for _, check := range [...]struct {
		reason    string
		isFailing bool
	}{
		{ReasonSiteCoverage, isSiteCoverageLow},
		{ReasonEvidenceCoverage, isEvidenceCoverageLow},
		{ReasonBudgetExhausted, coverage.hasBudgetRefusal &&
			(isSiteCoverageLow || isEvidenceCoverageLow || isDecisiveSiteMissing || hasTooFewSites)},
		{ReasonDecisiveSiteMissing, isDecisiveSiteMissing},
		{ReasonTooFewSites, hasTooFewSites},
		{ReasonTooFewPatients, len(ranking.order) == 0},
		{ReasonNoClearBenefit, len(ranking.order) > 0 && !ranking.hasBenefit()},
	} {
		if check.isFailing {
			decision.Reasons = append(decision.Reasons, check.reason)
		}
	}

	switch {
	case len(decision.Reasons) == 0:
		check := ranking.checkWithinSites()
		decision.setSuggestion(inputs, ranking, &check, coverage.unheard)
		decision.MissingCouldChangeTop = ranking.isUnstable(&check, &coverage, coverage.unheard)
		decision.ShouldWait = ranking.isUnstable(&check, &coverage, coverage.pending)
	case isSiteCoverageLow:
		decision.ShouldWait = coverage.isSiteCoveragePending()
	case len(ranking.counts)+coverage.pending.siteCount >= MinContributingSites && coverage.pending.bound > 0 && coverage.isEvidenceCoverageAttainable():
		decision.ShouldWait = coverage.estimatePatients(coverage.pending) >= 1 ||
			isEvidenceCoverageLow && coverage.computeEvidenceCoverage(coverage.lost) >= RequiredEvidenceCoverage ||
			isDecisiveSiteMissing && !ranking.isDisplaceable(&coverage, coverage.lost)
	}
	return decision
}

// setSuggestion sets the status, the ranking, the possible reversals and the separation.
func (d *Decision) setSuggestion(inputs *Inputs, r *ranking, check *withinSiteCheck, unheard holders) {
	d.Status, d.IsReorderedWithinSites = StatusSuggestion, check.isReversed()
	order := r.order
	if check.isReversed() {
		order = slices.DeleteFunc(slices.Clone(order), func(therapy int) bool { return therapy == check.challenger })
		order = slices.Insert(order, 0, check.challenger)
	}
	leader := order[0]
	var offsetKeys [profile.MaxTherapyCount]uint64
	if unheard.bound > 0 {
		offsetKeys = ComputeOffsetKeys(inputs.Sites)
	}
	d.Ranking = make([]RankedTherapy, len(order))
	for rank, therapy := range order {
		estimate := r.pooled.Estimates[therapy]
		if unheard.bound > 0 {
			estimate = AddOffset(estimate, offsetKeys[therapy], therapy)
		}
		d.Ranking[rank] = DescribeEstimate(inputs.Therapies[therapy].Name, &estimate)
		d.Ranking[rank].IsTiedWithLeader = rank > 0 && r.isTied(leader, therapy)
	}

	if check.isReversed() || !check.isConfirmed {
		d.ReversalPossible = append(d.ReversalPossible, ReversalSites)
	}
	d.ReversalPossible = appendCaseMixReversals(d.ReversalPossible, &inputs.Profile, d.guidance.targeted.contains(leader), &r.pooled, order)
	d.Separation = SeparationClear
	if len(d.ReversalPossible) > 0 {
		d.Separation = SeparationClose
	}
	for rival := range r.scores {
		if r.isRival(rival, leader) && r.isTied(leader, rival) {
			d.Separation = SeparationClose
		}
	}
}
