// Package version1 reads and recomputes the saved answers of method version 1, which tools/answer_verifier/method-1.md
// specifies. No new answer uses it, and none of its results or bytes may change.
package version1

import (
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
)

// Guidance is what the vocabulary said about each therapy for the profile.
type Guidance struct {
	// Excluded holds the therapies whose prerequisites the profile contradicts.
	Excluded document.TherapySet
	// Targeted holds the therapies with a target gene that a matched biomarker alters.
	Targeted document.TherapySet
	// OffTarget holds the other therapies that have target genes.
	OffTarget document.TherapySet
}

// Decision is the outcome of the method for one set of replies. It is a document.Renderer.
type Decision struct {
	document.Outcome
	Ranking []document.Figures
	// Withheld names the therapies that scored best but are not ranked, because the profile lacks
	// their target and few of the matching patients received them.
	Withheld []string
	// IsReorderedWithinSites reports that comparisons within sites moved a therapy above the best score.
	IsReorderedWithinSites bool
	// ReversalPossible names the confounders that could explain the leader's advantage.
	ReversalPossible []string

	guidance Guidance
}

// Decide applies the method to q.
func Decide(q *document.Query, guidance Guidance) *Decision {
	coverage := tallySites(q.Sites)
	ranking := newRanking(evidence.ListPackets(q.Sites), len(q.Therapies), guidance)
	decision := &Decision{Withheld: ranking.withheld.ListNames(q.Therapies), guidance: guidance, Outcome: document.Outcome{
		Status:           document.StatusInsufficientEvidence,
		Separation:       document.SeparationNone,
		SiteCoverage:     document.ComputeSiteCoverage(coverage.heardSiteCount, coverage.enrolledSiteCount),
		EvidenceCoverage: coarsenEvidenceCoverage(coverage.computeEvidenceCoverage()),
	}}
	decision.Reasons = document.Failures{
		IsSiteCoverageLow:     decision.SiteCoverage < document.RequiredSiteCoverage,
		IsEvidenceCoverageLow: decision.EvidenceCoverage < document.RequiredEvidenceCoverage,
		HasBudgetRefusal:      coverage.hasBudgetRefusal,
		IsDecisiveSiteMissing: ranking.isDisplaceable(&coverage),
		HasTooFewSites:        len(ranking.counts) < minContributingSites,
		HasTooFewPatients:     len(ranking.order) == 0,
		HasNoBenefit:          len(ranking.order) > 0 && !ranking.hasBenefit(),
	}.ListReasons()
	if len(decision.Reasons) == 0 {
		check := ranking.checkWithinSites()
		decision.setSuggestion(q, ranking, &check, coverage.unheardBound > 0)
		decision.MissingCouldChangeTop = ranking.isUnstable(&check, &coverage)
	}
	return decision
}

// setSuggestion sets the status, the ranking, the possible reversals and the separation.
func (d *Decision) setSuggestion(q *document.Query, r *ranking, check *withinSiteCheck, hasOffset bool) {
	d.Status, d.IsReorderedWithinSites = document.StatusSuggestion, check.isReversed()
	order := r.order
	if check.isReversed() {
		order = slices.DeleteFunc(slices.Clone(order), func(therapy int) bool { return therapy == check.challenger })
		order = slices.Insert(order, 0, check.challenger)
	}
	leader := order[0]
	offsetKeys := pooling.ComputeOffsetKeys(r.counts, len(q.Therapies))
	d.Ranking = make([]document.Figures, len(order))
	for rank, therapy := range order {
		estimate := r.pooled.Estimates[therapy]
		if hasOffset {
			estimate = addOffset(estimate, offsetKeys[therapy], therapy)
		}
		d.Ranking[rank] = describeEstimate(q.Therapies[therapy], &estimate)
		d.Ranking[rank].IsTiedWithLeader = rank > 0 && r.isTied(leader, therapy)
	}

	if check.isReversed() || !check.isConfirmed {
		d.ReversalPossible = append(d.ReversalPossible, reversalSites)
	}
	d.ReversalPossible = appendCaseMixReversals(d.ReversalPossible, &q.Profile, d.guidance.Targeted.Contains(leader), &r.pooled, order)
	d.Separation = document.SeparationClear
	if len(d.ReversalPossible) > 0 {
		d.Separation = document.SeparationClose
	}
	for rival := range r.scores {
		if r.isRival(rival, leader) && r.isTied(leader, rival) {
			d.Separation = document.SeparationClose
		}
	}
}
