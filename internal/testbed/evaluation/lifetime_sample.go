package evaluation

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/synth"
)

const (
	// sitesPerBudget sites of adjacent sizes share their points, because one weighted payment is several percent of the smallest limit.
	sitesPerBudget = 10
	// monthlyInvalidShare of the generator's patients withdraw or are corrected each month.
	monthlyInvalidShare = 0.0002
	// minGrowthCount is the number of further patients with which the guard replaces a sent packet.
	minGrowthCount = 3
)

type sharedBudget struct {
	spent float64
	limit uint64
}

// newSharedBudgets returns the budget of each of sites.
func newSharedBudgets(sites []synth.Site) []*sharedBudget {
	budgets, indexes := make([]*sharedBudget, len(sites)), make([]int, len(sites))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(sites[a].CaseCount, sites[b].CaseCount) })
	for group := range slices.Chunk(indexes, sitesPerBudget) {
		budget := &sharedBudget{}
		for _, index := range group {
			budgets[index] = budget
		}
	}
	return budgets
}

func computeDefaultLimit(patientCount int) uint64 {
	return (&control.Settings{MaxPatientCount: uint64(patientCount)}).ComputeLimits(&config.Site{}).SitePoints
}

// paidShares holds, by packetClass.sizeIndex, the share of the new profiles' packets that another profile has paid for.
type paidShares [len(packetSizeLimits)]float64

// interpolatePaidShares returns the paidShares of a site with patientCount, from histories in ascending order of size.
func interpolatePaidShares(histories []*siteHistory, patientCount, month int) (shares paidShares) {
	end, _ := slices.BinarySearchFunc(histories, patientCount, func(history *siteHistory, size int) int { return cmp.Compare(history.PatientCount, size) })
	smaller, larger, fraction := histories[max(end-1, 0)], histories[min(end, len(histories)-1)], 0.0
	if smaller != larger {
		fraction = math.Log(float64(patientCount)/float64(smaller.PatientCount)) / math.Log(float64(larger.PatientCount)/float64(smaller.PatientCount))
	}
	smallerShares, largerShares := smaller.Months[month].computePaidShares(), larger.Months[month].computePaidShares()
	for index := range shares {
		shares[index] = (1-fraction)*smallerShares[index] + fraction*largerShares[index]
	}
	return shares
}

func (m *siteMonth) computePaidShares() (shares paidShares) {
	var requestCounts paidShares
	for class, counts := range m.Packets {
		if class.recurrence == askedNever {
			shares[class.sizeIndex] += float64(counts.PaidCount)
			requestCounts[class.sizeIndex] += float64(counts.RequestCount)
		}
	}
	for index := range shares {
		shares[index] /= max(requestCounts[index], 1)
	}
	return shares
}

// holding is what one site has for a sampledProfile.
type holding struct {
	// matchCount patients match the profile, and coarseCount its coarse bound.
	matchCount, coarseCount int32
	// patientCount is that of the current packet, and paidCount that of the last paid one if it is still valid. Either is 0 without one.
	patientCount, paidCount int32
}

func (h holding) needsPayment() bool {
	return h.patientCount != h.paidCount && ledger.ComputeCost(uint64(h.patientCount)) > 0
}

// sampledProfile is a profile that agingNetwork follows from its first request on. Its matches are Poisson.
type sampledProfile struct {
	// weight is the number of profiles for which it stands.
	weight      float64
	matches     networkMatches
	filterCount int
	floor       int32
	// holdings follows the sites, and is up to date for monthCount months.
	holdings   []holding
	monthCount int
}

// advanceToMonth applies the imports up to month, and sets q to the sites' packets without outcomes.
func (p *sampledProfile) advanceToMonth(month int, sites []synth.Site, shares []paidShares, random *rand.Rand, q *query) {
	for index, site := range sites {
		h, addedSize := &p.holdings[index], computeGrownSize(site.CaseCount, month)
		if p.monthCount > 0 {
			addedSize -= computeGrownSize(site.CaseCount, p.monthCount-1)
		}
		matchCount, coarseCount := p.matches.drawCounts(addedSize, random)
		h.matchCount, h.coarseCount = h.matchCount+int32(matchCount), h.coarseCount+int32(coarseCount)
		if random.Float64() < monthlyInvalidShare*float64(int(h.paidCount)*(month+1-p.monthCount)) {
			h.paidCount = 0
		}
		isReplaced := h.matchCount >= max(p.floor, h.paidCount+minGrowthCount) && h.matchCount != h.patientCount
		if isReplaced {
			h.patientCount = h.matchCount
			if !h.needsPayment() || random.Float64() < shares[index][getSizeIndex(int(h.patientCount))] {
				h.paidCount = h.patientCount
			}
		}
		reply := &q.replies[index]
		reply.State, reply.Packet.PatientCount, q.coarseBounds[index] = evidence.Abstained, h.patientCount, evidence.RoundUpToBound(int(h.coarseCount))
		if h.patientCount > 0 {
			reply.State = evidence.Included
		}
	}
	p.monthCount = month + 1
}
