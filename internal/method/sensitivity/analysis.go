// Package sensitivity is the analysis of missing sites in method version 4. It repeats the caller's own decision
// on a few completions of the evidence, each of which is about as adverse as the missing sites could be.
//
// Saved answers depend on every bit of Result.CouldChange and Result.IsDecisive.
// tools/answer_verifier/method-4-missing-sites.md specifies the operations.
package sensitivity

import (
	"cmp"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/posterior"
)

// Result says what the unheard sites could do to an answer with figures. A change is another status, or a leader outside the leading set.
type Result struct {
	// CouldChange reports that a change by the unheard sites is possible.
	CouldChange bool
	// IsDecisive reports that they could change a suggestion that rests on sparse evidence.
	IsDecisive bool
	// ShouldWait reports that a change by the pending sites is likely, or that one of them holds a rare profile.
	ShouldWait bool
	// ShedCouldChange is CouldChange for the sites with evidence.ReasonShed alone.
	ShedCouldChange bool
}

// DecideFunc returns the leading set under a completion, best first. It returns none for an escalation.
type DecideFunc func(*Completion) []int

// analysis holds the heard evidence and its decision.
type analysis struct {
	fit                 *posterior.Posterior
	heard               practice
	contenders, leading document.TherapySet
	decide              DecideFunc
}

// Analyze examines the unheard ones of sites. fit is the posterior of their packets, and leading the result of decide for a nil completion.
// contenders holds the therapies that can be suggested or can be rivals.
func Analyze(fit *posterior.Posterior, sites []evidence.SiteResult, contenders document.TherapySet, leading []int, decide DecideFunc) Result {
	unheard, pending, shed := listBounds(sites)
	if len(unheard) == 0 {
		return Result{}
	}
	a := newAnalysis(fit, sites, contenders, leading, decide)
	possible := severity{z: flagZ, unusualCount: a.heard.countUnusualPatients(), allowsFirstUse: true}
	likely := severity{z: waitZScale / math.Sqrt(a.heard.packetCount)}
	isRare := a.heard.packetCount < rarePacketCount
	isSmallNetworkEscalation := a.leading == 0 && len(sites) <= smallNetworkSiteCount
	if isRare || isSmallNetworkEscalation {
		likely = possible
	}
	isSparse, couldChange := isRare && sumEffectiveCounts(fit) < sparseCourseCount, a.findsChange(unheard, possible)
	isChangeLikely := couldChange && a.findsChange(pending, likely)
	return Result{
		CouldChange:     couldChange,
		IsDecisive:      couldChange && isSparse && a.leading != 0,
		ShouldWait:      isChangeLikely || isSparse && len(pending) > 0,
		ShedCouldChange: couldChange && a.findsChange(shed, possible),
	}
}

// NeedsWithheld reports that a change by the unsent patients of the heard sites is likely. It takes the arguments of Analyze. No answer records the result.
func NeedsWithheld(fit *posterior.Posterior, sites []evidence.SiteResult, contenders document.TherapySet, leading []int, decide DecideFunc) bool {
	var bounds []float64
	for index := range sites {
		if bound := sites[index].GetUnsentBound(); bound > 0 {
			bounds = append(bounds, float64(bound))
		}
	}
	if len(bounds) == 0 {
		return false
	}
	slices.Sort(bounds)
	slices.Reverse(bounds)
	a := newAnalysis(fit, sites, contenders, leading, decide)
	return a.findsChange(bounds, severity{z: withheldZScale / math.Sqrt(a.heard.packetCount)})
}

func newAnalysis(fit *posterior.Posterior, sites []evidence.SiteResult, contenders document.TherapySet, leading []int, decide DecideFunc) *analysis {
	a := &analysis{fit: fit, heard: summarizePractice(sites), contenders: contenders, decide: decide}
	for _, therapy := range leading {
		a.leading.AddIf(therapy, true)
	}
	return a
}

// listBounds returns the positive bounds of the unheard sites, and of the pending and the shed ones among them, in descending order.
func listBounds(sites []evidence.SiteResult) (unheard, pending, shed []float64) {
	var holders []*evidence.SiteResult
	for index := range sites {
		if site := &sites[index]; !site.IsHeard() && site.Bound > 0 {
			holders = append(holders, site)
		}
	}
	slices.SortFunc(holders, func(first, second *evidence.SiteResult) int { return cmp.Compare(second.Bound, first.Bound) })
	for _, site := range holders {
		unheard = append(unheard, float64(site.Bound))
		if site.CanReply {
			pending = append(pending, float64(site.Bound))
		} else if site.Reason == evidence.ReasonShed {
			shed = append(shed, float64(site.Bound))
		}
	}
	return unheard, pending, shed
}

func sumEffectiveCounts(fit *posterior.Posterior) (sum float64) {
	for therapy := range fit.Estimates {
		sum += fit.Estimates[therapy].EffectiveCount
	}
	return sum
}

// findsChange reports whether some completion by the sites with bounds changes the decision.
func (a *analysis) findsChange(bounds []float64, s severity) bool {
	if len(bounds) == 0 {
		return false
	}
	base := Completion{absence: newAbsence(a.fit, &a.heard, bounds, s), opposesSuggestion: a.leading != 0}
	return slices.ContainsFunc(a.listSpreads(base), a.changesDecision) || slices.ContainsFunc(a.listChallenges(base), a.changesDecision)
}

func (a *analysis) changesDecision(completion Completion) bool {
	leading := a.decide(&completion)
	if len(leading) == 0 {
		return a.leading != 0
	}
	return !a.leading.Contains(leading[0])
}

// listSpreads moves every rate toward the contenders' mean against a suggestion, and away from it against an escalation.
func (a *analysis) listSpreads(base Completion) []Completion {
	var successCount, courseCount float64
	for therapy := range a.contenders.All() {
		estimate := &a.fit.Estimates[therapy]
		successCount += float64(estimate.EffectiveCount * estimate.Rate)
		courseCount += estimate.EffectiveCount
	}
	meanRate := (successCount + 0.5) / (courseCount + 1)
	for therapy := range a.fit.Estimates {
		isRaised := (a.fit.Estimates[therapy].Rate > meanRate) != base.opposesSuggestion
		base.raised.AddIf(therapy, isRaised)
		base.lowered.AddIf(therapy, !isRaised)
	}
	if base.opposesSuggestion {
		base.limitRate = meanRate
	}
	higherShares, lowerShares := base, base
	higherShares.countDirection, lowerShares.countDirection = 1, -1
	return []Completion{higherShares, lowerShares}
}

// listChallenges raises each of the strongest challengers, and lowers the leading set, or in an escalation all other contenders.
func (a *analysis) listChallenges(base Completion) []Completion {
	base.hasUnusualPatients = true
	challengers := a.rankChallengers(base)
	var updates, refits []Completion
	for _, therapy := range challengers[:min(len(challengers), maxChallengerCount)] {
		completion := base
		completion.raised = 1 << therapy
		completion.lowered = cmp.Or(a.leading, a.contenders&^completion.raised)
		updates = append(updates, completion)
		if base.unusualCount > 0 {
			completion.isRefit, completion.lowered = true, a.selectComparators(completion.lowered)
			refits = append(refits, completion)
		}
	}
	return append(updates, refits...)
}

// selectComparators returns the observed ones of lowered, or else its first member.
func (a *analysis) selectComparators(lowered document.TherapySet) document.TherapySet {
	return cmp.Or(lowered&a.fit.Observed, lowered&-lowered)
}

// rankChallengers returns the contenders outside the leading set, by their upper log odds once they are raised.
// Those that could then not act come last: it takes a rival to end a suggestion, and a row to end an escalation.
func (a *analysis) rankChallengers(completion Completion) []int {
	completion.raised = a.contenders &^ a.leading
	fit := completion.Apply(a.fit)
	able := fit.Shown
	if completion.opposesSuggestion {
		able = fit.Observed
	}
	computeUpper := func(therapy int) float64 {
		return fit.Estimates[therapy].LogOdds + math.Sqrt(fit.Covariance[therapy][therapy])
	}
	challengers := slices.SortedStableFunc((completion.raised & able).All(), func(first, second int) int {
		return cmp.Compare(computeUpper(second), computeUpper(first))
	})
	return slices.AppendSeq(challengers, (completion.raised &^ able).All())
}
