package decision

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// unknownPatientCount stands for evidence.UnknownBound in sums. It outweighs all packets of any network.
const unknownPatientCount = 1 << 44

// unsent is some of the evidence that an answer lacks from one group of strata.
type unsent struct {
	// holderCount counts the sites that may hold such patients, and firstPacketCount those of them without a packet.
	holderCount, firstPacketCount int
	bound                         int64
	// squareSum sums the squared bounds of the sites.
	squareSum float64
}

func (u *unsent) add(other unsent) {
	u.holderCount += other.holderCount
	u.firstPacketCount += other.firstPacketCount
	u.bound += other.bound
	u.squareSum += other.squareSum
}

// A recovery selects the unsent evidence that one action could bring.
type recovery int

const (
	recoveryAny recovery = iota
	recoveryReply
	recoveryRetry
	recoveryRequest
	recoveryCount
)

// getRecovery returns the action that could bring the site's unsent evidence, or recoveryAny if there is none.
// A site that pays only from its reserve for rare profiles has none: a likely change does not open that reserve.
func getRecovery(site *evidence.SiteResult, account evidence.Account) recovery {
	switch {
	case account.Recovery == evidence.RecoveryByReply:
		return recoveryReply
	case account.Recovery == evidence.RecoveryByRetry:
		return recoveryRetry
	case account.Recovery == evidence.RecoveryByRequest && site.Retry >= evidence.RetryIfDecisive:
		return recoveryRequest
	}
	return recoveryAny
}

// group is the account of the strata to which one evidence coverage applies.
type group struct {
	sentCount int64
	// siteCount counts the sites with a packet.
	siteCount        int
	unsent           [recoveryCount]unsent
	hasBudgetRefusal bool
}

// newGroup sums the strata for which isMember holds.
func newGroup(inputs *Inputs, isMember func(*Stratum) bool) (g group) {
	var strata []*Stratum
	for index := range inputs.Strata {
		if stratum := &inputs.Strata[index]; isMember(stratum) {
			strata = append(strata, stratum)
		}
	}
	for siteIndex := range inputs.Strata[0].Sites {
		var account siteAccount
		account.addStrata(strata, siteIndex)
		g.addSite(&account)
	}
	return g
}

// siteAccount sums the accounts of one site in the strata of a group.
type siteAccount struct {
	sentCount                   int64
	bounds                      [recoveryCount]int64
	hasPacket, hasBudgetRefusal bool
}

func (a *siteAccount) addStrata(strata []*Stratum, siteIndex int) {
	for _, stratum := range strata {
		site := &stratum.Sites[siteIndex]
		account := site.GetAccount()
		a.sentCount += int64(account.SentCount)
		a.hasPacket = a.hasPacket || site.State == evidence.Included
		a.hasBudgetRefusal = a.hasBudgetRefusal || site.IsUnpaid() && !site.IsWithheld()
		bound := int64(account.UnsentBound)
		if bound >= evidence.UnknownBound {
			bound = unknownPatientCount
		}
		a.bounds[recoveryAny] += bound
		if action := getRecovery(site, account); action != recoveryAny {
			a.bounds[action] += bound
		}
	}
}

func (g *group) addSite(account *siteAccount) {
	g.sentCount += account.sentCount
	g.hasBudgetRefusal = g.hasBudgetRefusal || account.hasBudgetRefusal
	firstPacketCount := 1
	if account.hasPacket {
		g.siteCount++
		firstPacketCount = 0
	}
	for action, bound := range account.bounds {
		if bound > 0 {
			g.unsent[action].add(unsent{1, firstPacketCount, bound, float64(float64(bound) * float64(bound))})
		}
	}
}

// computeCoverage returns the evidence coverage once arrivingBound further patients have been sent. Rounding down to
// 0.05 hides the bounds from clinicians. The required coverage is a multiple of that step, so it loses nothing.
func (g *group) computeCoverage(arrivingBound int64) float64 {
	const stepCount = 20
	lackingBound := g.unsent[recoveryAny].bound
	if lackingBound == 0 {
		return 1
	}
	// The product cannot overflow: a share of an unknown bound is 0 unless all of them arrive.
	if lackingBound-arrivingBound >= unknownPatientCount {
		return 0
	} else if arrivingBound >= unknownPatientCount {
		return 1
	}
	return float64(stepCount*(g.sentCount+arrivingBound)/(g.sentCount+lackingBound)) / stepCount
}

func (g *group) isCovered() bool { return g.computeCoverage(0) >= evidence.RequiredEvidenceCoverage }

// canBeCovered reports whether the evidence coverage is met once the evidence of actions has arrived.
func (g *group) canBeCovered(actions ...recovery) bool {
	var bound int64
	for _, action := range actions {
		bound += g.unsent[action].bound
	}
	return g.computeCoverage(bound) >= evidence.RequiredEvidenceCoverage
}

// tally holds who was heard, and what the other sites may hold.
type tally struct {
	finding, borrowed group
	// enrolledCount leaves out the duplicates, and unheardCounts divides the sites that were not heard.
	enrolledCount int
	unheardCounts [recoveryCount]int
}

func newTally(inputs *Inputs) *tally {
	t := &tally{
		finding:  newGroup(inputs, func(s *Stratum) bool { return s.Role.HasFindings() }),
		borrowed: newGroup(inputs, func(s *Stratum) bool { return s.Role == profile.RoleBorrowed }),
	}
	for siteIndex := range inputs.Strata[0].Sites {
		site := inputs.GetListedResult(siteIndex)
		if site.Reason == evidence.ReasonDuplicate {
			continue
		}
		t.enrolledCount++
		if !site.IsHeard() {
			t.unheardCounts[recoveryAny]++
			if action := getRecovery(site, site.GetAccount()); action != recoveryAny {
				t.unheardCounts[action]++
			}
		}
	}
	return t
}

// computeSiteCoverage returns the site coverage, in millionths, once the sites of actions have been heard.
func (t *tally) computeSiteCoverage(actions ...recovery) float64 {
	heardCount := t.enrolledCount - t.unheardCounts[recoveryAny]
	for _, action := range actions {
		heardCount += t.unheardCounts[action]
	}
	share := float64(heardCount) / float64(max(t.enrolledCount, 1))
	return math.Floor(float64(share*1e6)+0.5) / 1e6
}

func (t *tally) isSiteCoverageLow() bool {
	return t.computeSiteCoverage() < evidence.RequiredSiteCoverage
}

// couldMeetCoverage reports whether a coverage is not met, and the evidence of actions could meet it.
// While the site coverage is low, the other sites' bounds may be unknown, so it alone counts.
func (t *tally) couldMeetCoverage(actions ...recovery) bool {
	switch {
	case t.isSiteCoverageLow():
		return t.computeSiteCoverage(actions...) >= evidence.RequiredSiteCoverage
	case !t.finding.isCovered():
		return t.finding.canBeCovered(actions...)
	}
	return !t.borrowed.isCovered() && t.borrowed.canBeCovered(actions...)
}

// IsCoveragePending reports, without a fit, that a coverage is not met yet, and that the sites with CanReply can
// still meet it. Decide then advises to wait.
func IsCoveragePending(inputs *Inputs) bool { return newTally(inputs).couldMeetCoverage(recoveryReply) }
