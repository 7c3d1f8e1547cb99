package evaluation

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"gonum.org/v1/gonum/stat/distuv"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/synth"
)

const (
	// monthlyGrowth is that of the generator's cohorts.
	monthlyGrowth = 0.01
	// regionsPerEntry counts the regions whose catalogs an entry holds.
	regionsPerEntry = 3
	// stepsPerDoubling is the resolution at which profiles of similar prevalence share their modelGather.
	stepsPerDoubling = 4
)

// networkModel stands for the other sites in one month. Their matches are Poisson, with the prevalence of the
// referenceCohort. They have paid for no packet, so they withhold the most that the entry allows. It is safe for concurrent use.
type networkModel struct {
	seed        uint64
	month       int
	sizes       []float64
	regions     []int
	regionCount int
	summary     *withholding.Network

	mutex sync.Mutex
	// gathers holds the result of getGathers by the steps of a networkMatches, and the profile's number of filters.
	gathers map[[3]float64]func() []*modelGather
}

func newNetworkModel(sites []synth.Site, seed uint64, month int) *networkModel {
	n := &networkModel{seed: seed, month: month, gathers: map[[3]float64]func() []*modelGather{}}
	var totalBounds []int32
	regionIndexes := map[string]int{}
	for _, site := range sites {
		if _, isListed := regionIndexes[site.Region]; !isListed {
			regionIndexes[site.Region] = len(regionIndexes)
		}
		size := computeGrownSize(site.CaseCount, month)
		n.sizes, n.regions, totalBounds = append(n.sizes, size), append(n.regions, regionIndexes[site.Region]), append(totalBounds, evidence.RoundUpToBound(int(size)))
	}
	n.regionCount, n.summary = len(regionIndexes), withholding.NewNetwork(totalBounds)
	return n
}

func computeGrownSize(caseCount, month int) float64 {
	return float64(caseCount) * (1 + monthlyGrowth*float64(month))
}

// roundShares returns m at the resolution of stepsPerDoubling.
func (m networkMatches) roundShares() networkMatches {
	roundShare := func(share float64) float64 {
		return math.Exp2(math.Round(stepsPerDoubling*math.Log2(share)) / stepsPerDoubling)
	}
	return networkMatches{roundShare(m.share), roundShare(m.coarseShare)}
}

// drawCounts returns how many of size patients match the profile, and how many count toward its coarse bound.
func (m networkMatches) drawCounts(size float64, random *rand.Rand) (patientCount, coarseCount int) {
	drawCount := func(mean float64) int { return int(distuv.Poisson{Lambda: max(mean, 0), Src: random}.Rand()) }
	patientCount = drawCount(size * m.share)
	return patientCount, patientCount + drawCount(size*(m.coarseShare-m.share))
}

// modelGather is the first round of a query at one entry, without the simulated site.
type modelGather struct {
	demand withholding.Demand
	// patientCount sums the packets that the sites hold.
	patientCount int
	replies      []evidence.SiteResult
	// position is the index at which the simulated site joins replies. Review prefers earlier sites among equals.
	position int
	// reviews caches the results of reviewReply by reviewKey.
	reviews sync.Map
}

// getGathers returns a gather of q for the entry of each region.
func (n *networkModel) getGathers(q *monthlyQuery) []*modelGather {
	matches, filterCount := q.getNetworkMatches().roundShares(), withholding.CountFilters(&q.profile)
	key := [3]float64{matches.share, matches.coarseShare, float64(filterCount)}
	n.mutex.Lock()
	if n.gathers[key] == nil {
		n.gathers[key] = sync.OnceValue(func() []*modelGather { return n.drawGathers(matches, filterCount) })
	}
	getResult := n.gathers[key]
	n.mutex.Unlock()
	return getResult()
}

func (n *networkModel) drawGathers(matches networkMatches, filterCount int) (gathers []*modelGather) {
	random := newRandom(n.seed, "network", n.month, matches)
	sites := make([]withholding.Site, len(n.sizes))
	for index, size := range n.sizes {
		patientCount, coarseCount := matches.drawCounts(size, random)
		sites[index] = newUnspentSite(patientCount, int(size), evidence.RoundUpToBound(coarseCount))
	}
	byDemand := map[withholding.Demand]*modelGather{}
	for region := range n.regionCount {
		var samples []withholding.Sample
		for index, size := range n.sizes {
			if (n.regions[index]+region)%n.regionCount < regionsPerEntry {
				samples = append(samples, withholding.Sample{TotalBound: evidence.RoundUpToBound(int(size)), CoarseBound: sites[index].CoarseBound})
			}
		}
		demand := n.summary.StateDemand(samples, filterCount)
		if byDemand[demand] == nil {
			byDemand[demand] = newModelGather(demand, sites, random.IntN(len(sites)))
		}
		gathers = append(gathers, byDemand[demand])
	}
	return gathers
}

func newUnspentSite(patientCount, size int, coarseBound int32) withholding.Site {
	return withholding.Site{
		PatientCount: int32(patientCount), Cost: ledger.ComputeCost(uint64(patientCount)), Limit: math.MaxUint32,
		TotalBound: evidence.RoundUpToStep(size), CoarseBound: coarseBound,
	}
}

func newModelGather(demand withholding.Demand, sites []withholding.Site, position int) *modelGather {
	g := &modelGather{demand: demand, position: position, replies: make([]evidence.SiteResult, len(sites))}
	for index := range sites {
		site, reply := &sites[index], &g.replies[index].Reply
		if site.PatientCount < evidence.MinPatientCount {
			reply.State = evidence.Abstained
			continue
		}
		g.patientCount += int(site.PatientCount)
		var action withholding.Action
		action, *reply = demand.ChooseAction(site)
		if action == withholding.ActionSend {
			reply.State, reply.Packet.PatientCount = evidence.Included, site.PatientCount
		}
	}
	return g
}

func (g *modelGather) isRare() bool { return g.patientCount < withholding.RarePatientCount }

// reviewKey is the part of a reply that withholding.Review reads.
type reviewKey struct {
	state               evidence.State
	patientCount, bound int32
	retry               evidence.Retry
}

// siteReview is the part of a withholding.Revision that concerns the simulated site.
type siteReview struct {
	isRequested, isRefused bool
	demand                 withholding.Demand
}

// reviewReply returns what the entry does about the simulated site's reply, which is withheld, outdated or refused.
func (g *modelGather) reviewReply(reply *evidence.Reply) siteReview {
	key := reviewKey{reply.State, reply.Packet.PatientCount, reply.GetUnsentBound(), reply.Retry}
	cached, _ := g.reviews.Load(key)
	review, isCached := cached.(siteReview)
	if !isCached {
		revision := withholding.Review(slices.Insert(slices.Clone(g.replies), g.position, evidence.SiteResult{Reply: *reply}), false)
		review = siteReview{slices.Contains(revision.RequestIndexes, g.position), slices.Contains(revision.RefusalIndexes, g.position), revision.Demand}
		g.reviews.Store(key, review)
	}
	return review
}
