// Package sensitivity is the analysis of unsent evidence in method versions 4 and 5. It repeats the caller's own decision
// on a few completions of the evidence, each of which is about as adverse as the missing sites could be.
//
// Saved answers depend on every bit of Result.CouldChange and Result.IsDecisive.
// tools/answer_verifier/method-4-missing-sites.md and method-5-unsent-evidence.md specify the operations.
package sensitivity

import (
	"cmp"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
)

// Result says what the unsent evidence could do to an answer with figures. A change is another status, or a leader outside the leading set.
type Result struct {
	// CouldChange reports that a change is possible.
	CouldChange bool
	// IsDecisive reports that it could change a suggestion that rests on sparse evidence.
	IsDecisive bool
	document.Advice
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

// Scope describes the answer that is analyzed.
type Scope struct {
	MethodVersion int
	// NetworkPatientBound is 0, or sums the bounds of all patients of the enrolled sites. Only the advice depends on it.
	NetworkPatientBound int64
}

// Analyze examines the unsent evidence of sites. fit is the posterior of their packets, and leading the result of decide for a nil completion.
// contenders holds the therapies that can be suggested or can be rivals.
func Analyze(scope Scope, fit *posterior.Posterior, sites []evidence.SiteResult, contenders document.TherapySet, leading []int, decide DecideFunc) Result {
	unsent := listBounds(sites)
	if len(unsent.all)+len(unsent.unrefined) == 0 {
		return Result{}
	}
	a := newAnalysis(fit, sites, contenders, leading, decide)
	possible := severity{z: flagZ, unusualCount: a.heard.countUnusualPatients(), allowsFirstUse: true}
	couldChange := a.findsChange(unsent.all, possible)
	isFlagged := couldChange
	// Method version 4 records only what the unheard sites could change.
	if scope.MethodVersion < 5 && len(unsent.unheard) < len(unsent.all) {
		isFlagged = a.findsChange(unsent.unheard, possible)
	}
	isSparse, pending := a.heard.packetCount < rarePacketCount && sumEffectiveCounts(fit) < sparseCourseCount, unsent.byRecovery[evidence.RecoveryByReply]
	result := Result{IsDecisive: isFlagged && isSparse && a.leading != 0}
	result.CouldChange = isFlagged || a.findsChange(unsent.unrefined, severity{z: unrefinedZ})
	result.ShouldWait = isSparse && len(pending) > 0
	if couldChange || isFlagged {
		waiting, requesting := a.chooseSeverities(possible, len(sites), scope.NetworkPatientBound)
		result.ShouldWait = result.ShouldWait || a.findsChange(pending, waiting)
		result.ShedCouldChangeResult = a.findsChange(unsent.byRecovery[evidence.RecoveryByRetry], possible)
		result.NeedsWithheld = a.findsChange(unsent.byRecovery[evidence.RecoveryByRequest], requesting)
	}
	return result
}

// chooseSeverities returns the severities at which a gather of siteCount sites waits for a reply, and at which it asks again. No answer records them.
func (a *analysis) chooseSeverities(possible severity, siteCount int, networkPatientBound int64) (waiting, requesting severity) {
	likely := severity{z: likelyZScale / math.Sqrt(a.heard.packetCount)}
	isSmallNetwork := siteCount <= smallNetworkSiteCount
	switch {
	case a.heard.packetCount < rarePacketCount, isSmallNetwork && a.leading == 0:
		return possible, possible
	case isSmallNetwork:
		return likely, possible
	case a.leading == 0 && networkPatientBound >= largeNetworkPatientBound:
		return severity{z: max(likely.z, minEscalationZ)}, likely
	case a.leading == 0:
		return likely, likely
	}
	return severity{z: suggestionZRatio * likely.z}, likely
}

func newAnalysis(fit *posterior.Posterior, sites []evidence.SiteResult, contenders document.TherapySet, leading []int, decide DecideFunc) *analysis {
	a := &analysis{fit: fit, heard: summarizePractice(sites), contenders: contenders, decide: decide}
	for _, therapy := range leading {
		a.leading.AddIf(therapy, true)
	}
	return a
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
