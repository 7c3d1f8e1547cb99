// Package withholding spends the sites' budgets where that changes answers. It has the three decisions, as pure functions:
//
//  1. Network.StateDemand: the entry states from the catalogs which small packets a query does not need.
//  2. Demand.ChooseAction: a site sends, replays, withholds or refuses a packet that it has not paid for.
//  3. Review: the entry finds the withheld packets that the replies show to matter, and asks for them again.
//
// The first two only estimate, so a wrong catalog costs points or a round trip. The third enforces the limits
// that an answer promises. See journal/withheld-packets.md.
package withholding

import (
	"math/bits"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
)

const (
	// RarePatientCount is the number of matching patients in the network below which a profile is rare.
	RarePatientCount = 1000
	// minorSitePermille is the share of the network's patients that its minor sites hold together.
	minorSitePermille = 30
	// minorHolderPermille is the share of a profile's coarse bounds that its minor holders have together.
	minorHolderPermille = 10
	// A packet is optional only if its bound is at most the network's coarse bounds over negligibleDivisor.
	negligibleDivisor = 250
)

// Demand is the part of a request that says which new packets the query needs. The zero value needs all, and may spend a site's reserve.
type Demand struct {
	// IsCommon is set unless the entry knows that the profile is rare. The other fields are 0 without it.
	IsCommon bool
	// Floor is the patient count from which the query needs the packet of every site. It is at most evidence.MaxWithheldBound + 1.
	Floor int32
	// A site is minor if its Site.TotalBound is at most MaxTotalBound, or its Site.CoarseBound at most MaxCoarseBound.
	// The query needs no new packet below Floor from a minor site.
	MaxTotalBound, MaxCoarseBound int32
}

// Sample is what the catalog of one site says about a profile without a token.
type Sample struct {
	// TotalBound is evidence.Bounds.Total, and CoarseBound the profile's bound in evidence.Bounds.Coarse.
	TotalBound, CoarseBound int32
}

// Network summarizes the sizes of the enrolled sites. It is immutable.
type Network struct {
	totalBoundSum int64
	// maxTotalBound is Demand.MaxTotalBound.
	maxTotalBound int32
}

// NewNetwork takes the evidence.Bounds.Total of each enrolled site.
func NewNetwork(totalBounds []int32) *Network {
	var sizes histogram
	for _, bound := range totalBounds {
		sizes.addBound(bound)
	}
	return &Network{totalBoundSum: sizes.sum, maxTotalBound: sizes.interpolateQuantile(minorSitePermille)}
}

// StateDemand returns the demand of a query's first request. samples holds the sites whose catalogs the entry has, in any order.
func (n *Network) StateDemand(samples []Sample) Demand {
	var holders histogram
	var sampledTotal int64
	for _, sample := range samples {
		holders.addBound(sample.CoarseBound)
		sampledTotal += int64(sample.TotalBound)
	}
	if holders.sum == 0 {
		return Demand{}
	}
	// The largest holder stands only for itself, since it can be a referral center.
	largestBound := int64(slices.MaxFunc(samples, func(a, b Sample) int { return int(a.CoarseBound - b.CoarseBound) }).CoarseBound)
	scale := max(float64(n.totalBoundSum)/float64(max(sampledTotal, 1)), 1)
	estimate := largestBound + int64(scale*float64(holders.sum-largestBound))
	// Rounding up to a power of two can double a count.
	if estimate < 2*RarePatientCount {
		return Demand{}
	}
	return Demand{
		IsCommon: true, Floor: computeFloor(estimate / negligibleDivisor),
		MaxTotalBound: n.maxTotalBound, MaxCoarseBound: holders.findQuantile(minorHolderPermille),
	}
}

// computeFloor returns the lowest patient count whose withheld bound exceeds maxBound. Floors between
// those steps would disclose more of a withheld packet than its bound does.
func computeFloor(maxBound int64) int32 {
	floor := int32(evidence.MinPatientCount)
	for floor <= evidence.MaxWithheldBound && int64(evidence.RoundUpWithheld(floor)) <= maxBound {
		floor++
	}
	return floor
}

// histogram sums bounds that are powers of two, by their exponent.
type histogram struct {
	sums [32]int64
	sum  int64
}

func (h *histogram) addBound(bound int32) {
	if bound > 0 {
		h.sums[bits.Len32(uint32(bound-1))] += int64(bound)
		h.sum += int64(bound)
	}
}

// splitAt returns the lowest exponent at which the cumulative sum exceeds permille of the whole, and the part of its own sum that does not.
func (h *histogram) splitAt(permille int64) (exponent int, fraction float64) {
	remaining := h.sum * permille / 1000
	for exponent, sum := range h.sums {
		if sum > remaining {
			return exponent, float64(remaining) / float64(sum)
		}
		remaining -= sum
	}
	return 0, 0
}

// findQuantile returns the largest bound up to which the bounds sum to at most permille of all.
func (h *histogram) findQuantile(permille int64) int32 {
	exponent, _ := h.splitAt(permille)
	return int32(1) << exponent >> 1
}

// interpolateQuantile is findQuantile for the counts before their rounding, if those of each bound are evenly spread.
func (h *histogram) interpolateQuantile(permille int64) int32 {
	_, fraction := h.splitAt(permille)
	return int32(float64(h.findQuantile(permille)) * (1 + fraction))
}
