package decision

import "math"

// The constants of the advice, which no answer records. journal/method-6-decision.md has their measurements.
const (
	// likelyZScale over the square root of the sites with the findings replaces missingZ to wait and to ask again.
	likelyZScale = 1.5
	// Up to smallNetworkSiteCount enrolled sites, most consultations have no late site.
	// One without a suggestion can then afford to wait at smallNetworkZ, and any to ask again for a possible change.
	smallNetworkSiteCount = 50
	smallNetworkZ         = 2
)

// lack is some unsent evidence of one group of strata, relative to what was heard.
type lack struct {
	holderCount int
	// bound is in patients, and ratio is its quotient with the heard ones.
	bound, ratio float64
	// concentration is 1 if one site holds it all, and 1/n for n equal sites.
	concentration float64
	// noiseVariance is what its sites add to a count of courses, if they have as much noise as any heard one.
	noiseVariance float64
}

func newLack(g *group, action recovery, maxNoiseVariance int32) lack {
	bound := float64(g.unsent[action].bound)
	if bound == 0 {
		return lack{}
	}
	return lack{
		holderCount: g.unsent[action].holderCount, bound: bound, ratio: bound / float64(max(g.sentCount, 1)),
		concentration: g.unsent[action].squareSum / float64(bound*bound),
		noiseVariance: float64(2 * g.unsent[action].holderCount * int(maxNoiseVariance)),
	}
}

// computeDeviation returns the standard deviation of what the unsent evidence adds to a heard count. The last term
// lets missingZ deviations add one course to a count of 0.
func (l *lack) computeDeviation(count float64) float64 {
	if l.bound == 0 {
		return 0
	}
	expected := float64(count * l.ratio)
	clustering := 1 + float64(practiceVariance*expected*l.concentration)
	return math.Sqrt(float64(expected*clustering) + l.noiseVariance + 1.0/(missingZ*missingZ))
}

// completePrecision returns the precision of a cell with the unsent evidence.
func (l *lack) completePrecision(precision float64) float64 {
	if l.bound == 0 || precision == 0 {
		return precision
	}
	return precision + float64(precision*l.ratio) + float64(l.noiseVariance/4) + 1.0/(missingZ*missingZ)
}

// absence is the unsent evidence that one action could bring.
type absence struct {
	finding, borrowed lack
	// completed has the variances that would remain with it.
	completed *model
}

// shift moves the counts and contrasts of a rule by z standard deviations of what an absence could add, in favor of
// the rule for a positive z. The zero value moves nothing, and gives the answer itself.
type shift struct {
	absence
	z float64
}

func (s *shift) negate() *shift { return &shift{s.absence, -s.z} }

// raise returns count for a rule that needs at least so many courses. Only noise can lower a count.
func (s *shift) raise(count float64, l *lack) float64 {
	noiseShift := float64(s.z * math.Sqrt(l.noiseVariance))
	if s.z <= 0 {
		return count + noiseShift
	}
	return count + min(float64(count*l.ratio)+float64(s.z*l.computeDeviation(count)), l.bound+noiseShift)
}

// raiseSites is raise for a number of sites.
func (s *shift) raiseSites(count int, l *lack) int {
	if s.z <= 0 {
		return count
	}
	return count + l.holderCount
}

// getWiderLack returns the lack that can move a count of either group the most.
func (s *shift) getWiderLack() *lack {
	if s.borrowed.ratio > s.finding.ratio {
		return &s.borrowed
	}
	return &s.finding
}

// exceeds reports whether count is over limit times total.
func (s *shift) exceeds(count, total int64, limit float64) bool {
	threshold := float64(limit * float64(total))
	if s.z == 0 || total <= 0 {
		return float64(count) > threshold
	}
	// The rarer of the two classes determines how far a share can move.
	rarerCount := float64(max(min(count, total-count), 0))
	return float64(count)+float64(s.z*s.getWiderLack().computeDeviation(rarerCount)) > threshold
}

// couldChange reports whether the unsent evidence of action, moved by z standard deviations, changes the status,
// or gives a leader outside the leading set.
func (a *analysis) couldChange(action recovery, z float64) bool {
	s := &shift{absence: absence{finding: newLack(&a.tally.finding, action, a.pool.maxNoiseVariance)}, z: z}
	if a.pool.hasBorrowed {
		s.borrowed = newLack(&a.tally.borrowed, action, a.pool.maxNoiseVariance)
	}
	if s.finding.bound+s.borrowed.bound == 0 {
		return false
	}
	s.completed = a.model.complete(&s.absence)
	return a.couldChangeRules(s) || a.couldChangeLeader(s)
}

// couldChangeRules reports whether s changes a veto, or what the rules say about a therapy that matters.
func (a *analysis) couldChangeRules(s *shift) bool {
	relevant := newTherapySet(a.members)
	for therapy := range a.rules.eligible.all() {
		support := a.getSupport(therapy)
		relevant.addIf(therapy, support > 0 && support >= float64(minUsageShare*a.eligibleSupport))
	}
	for _, moved := range [...]*shift{s, s.negate()} {
		r := newRules(a.inputs, a.pool, moved)
		changed := (r.rankable ^ a.rules.rankable) | (r.objected ^ a.rules.objected)
		for therapy := range a.rules.rankable.all() {
			changed.addIf(therapy, r.companions[therapy] != a.rules.companions[therapy])
		}
		if changed&relevant != 0 || r.eligible != a.rules.eligible ||
			(r.mostlyAltered == 0) != (a.rules.mostlyAltered == 0) {
			return true
		}
		if a.top >= 0 &&
			(a.findBetterRival(r.rivals, moved) >= 0) != (a.findBetterRival(a.rules.rivals, &shift{}) >= 0) {
			return true
		}
	}
	return false
}

func (a *analysis) couldChangeLeader(s *shift) bool {
	favored := a.newJudge(s)
	if a.rules.mostlyAltered != 0 || a.findUnmetRequirement(favored.candidates) >= 0 {
		return false
	}
	// The result stands while the top therapy qualifies, and stays ahead of all that would give another result.
	challengers := favored.candidates &^ a.rules.getBlocked()
	topScore := 0.0
	if a.top >= 0 && a.unmetRequirement < 0 {
		opposed := a.newJudge(s.negate())
		topScore = max(opposed.computeScore(a.top), 0)
		challengers &^= 1 << a.top
		if len(a.members) > 0 {
			if topScore == 0 || a.members[0] != a.top && opposed.computeScore(a.members[0]) <= 0 {
				return true
			}
			challengers = favored.candidates &^ newTherapySet(a.members) &^ (1 << a.top)
		}
	}
	for therapy := range challengers.all() {
		if favored.computeScore(therapy) > topScore {
			return true
		}
	}
	return false
}

// isRare reports whether so few sites have the findings that any further holder could change the result.
func (a *analysis) isRare() bool { return a.tally.finding.siteCount < rareSiteCount }

// hasRareHolder reports whether action could bring evidence with the findings to a rare profile.
func (a *analysis) hasRareHolder(action recovery) bool {
	return a.isRare() && a.tally.finding.unsent[action].holderCount > 0
}

// advise returns the advice for an answer with figures. isFlagged is its missing_could_change_top.
func (a *analysis) advise(isFlagged bool) Advice {
	if !isFlagged {
		return Advice{}
	}
	likelyZ := likelyZScale / math.Sqrt(float64(max(a.tally.finding.siteCount, 1)))
	waitingZ, requestingZ := likelyZ, likelyZ
	if a.tally.enrolledCount <= smallNetworkSiteCount {
		requestingZ = missingZ
		if len(a.members) == 0 {
			waitingZ = smallNetworkZ
		}
	}
	helps := func(action recovery, z float64) bool {
		return a.hasRareHolder(action) || a.tally.couldMeetCoverage(action) || a.couldChange(action, z)
	}
	return Advice{
		ShouldWait:            helps(recoveryReply, waitingZ),
		ShedCouldChangeResult: helps(recoveryRetry, missingZ),
		NeedsWithheld:         helps(recoveryRequest, requestingZ),
	}
}
