// Package withholding spends the sites' budgets where that changes answers. It has the three decisions, as pure functions:
//
//  1. Network.StateDemand: the entry states from the catalogs which small packets a query does not need.
//  2. Demand.ChooseAction: a site sends, replays, withholds or refuses a packet that it has not paid for.
//  3. Review: the entry finds the unpaid evidence that the replies show to matter, and asks for it again.
//
// The first two only estimate, so a wrong catalog costs points or a round trip. The third enforces the limits
// that an answer promises. See journal/withheld-packets.md.
package withholding

import (
	"cmp"
	"math/bits"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

const (
	// RarePatientCount is the number of matching patients in the network below which a profile is rare.
	RarePatientCount = 1000
	// minorSitePermille is the share of the network's patients that its minor sites hold together.
	minorSitePermille = 30
	// minorHolderPermille is the share of a profile's coarse bounds that its minor holders have together.
	minorHolderPermille = 10
	// The entry estimates a profile's patients from its coarse bounds, of which each filter leaves filterShare.
	// Those that it extrapolates to the sites whose catalogs it lacks count with extrapolationShare.
	// It takes the profile as common from minCommonEstimate on, because rounding can double a bound.
	filterShare        = 0.25
	extrapolationShare = 0.5
	minCommonEstimate  = 2 * RarePatientCount
	// A packet is optional only if its bound is at most that estimate over negligibleDivisor.
	negligibleDivisor = 250
)

// Demand is the part of a request that says which new packets the query needs. The zero value needs all, and may spend a site's reserve.
type Demand struct {
	// Sections holds the sections that a packet must have, or state as unpaid. It is empty before method version 5.
	Sections evidence.SectionSet
	// NeedsLifeTable asks for evidence.Packet.LifeTable, under no_next_treatment_6m or alive_12m.
	// It needs network version 6. A site without life tables ignores it.
	NeedsLifeTable bool
	// OmitsSections makes the site neither send, charge nor log the blocks and the earlier packet. Sections is then
	// ignored. It needs network version 6.
	OmitsSections bool
	// IsCommon is set unless the replies have shown that the profile is rare. The following fields are 0 without it.
	IsCommon bool
	// IsRepeated marks a further request for a packet that the replies have shown to be needed, and the first for a profile that is probably rare.
	IsRepeated bool
	// Floor is the bound from which the query needs the packet of every site. It is at most evidence.MaxWithheldBound + 1.
	Floor int32
	// A site is minor if its Site.TotalBound is at most MaxTotalBound, or its Site.CoarseBound at most MaxCoarseBound.
	// The query needs no new packet below Floor from a minor site.
	MaxTotalBound, MaxCoarseBound int32
}

// AllowForAbsence returns d with fewer minor sites, if those that cannot reply hold absentBound of the network's totalBound patients.
// Withheld bounds would use up the rest of the evidence coverage, and so cause second requests. The smallest sites stay minor.
func (d Demand) AllowForAbsence(absentBound, totalBound int64) Demand {
	// The bounds of minor sites fall linearly between these absent shares, to minScale.
	const ordinaryShare, outageShare, minScale = 0.03, 0.05, 0.4
	excess := (float64(absentBound)/float64(max(totalBound, 1)) - ordinaryShare) / (outageShare - ordinaryShare)
	scale := 1 - (1-minScale)*min(max(excess, 0), 1)
	d.MaxTotalBound, d.MaxCoarseBound = int32(scale*float64(d.MaxTotalBound)), int32(scale*float64(d.MaxCoarseBound))
	return d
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

// CountFilters returns the number of criteria of p that its coarse bound ignores.
func CountFilters(p *profile.Profile) (filterCount int) {
	for _, isSet := range [...]bool{len(p.Biomarkers) > 1, p.Stage != "", p.Line != 0, p.After != "", p.ECOG != ""} {
		if isSet {
			filterCount++
		}
	}
	return filterCount
}

// StateDemand returns the demand of a query's first request. It never opens a reserve, because the other regions can hold any number of patients.
// samples holds the sites whose catalogs the entry has, which it reorders. filterCount is the result of CountFilters.
func (n *Network) StateDemand(samples []Sample, filterCount int) Demand {
	var holders histogram
	var sampledTotal int64
	for _, sample := range samples {
		holders.addBound(sample.CoarseBound)
		sampledTotal += int64(sample.TotalBound)
	}
	extrapolatedBound := findMedianShare(samples, sampledTotal) * float64(max(n.totalBoundSum-sampledTotal, 0))
	if float64(holders.sum)+extrapolatedBound < minCommonEstimate {
		return Demand{IsCommon: true, IsRepeated: true}
	}
	estimate := float64(holders.sum) + extrapolationShare*extrapolatedBound
	for range filterCount {
		estimate *= filterShare
	}
	if estimate < minCommonEstimate {
		return Demand{IsCommon: true}
	}
	return Demand{
		IsCommon: true, Floor: int32(min(estimate/negligibleDivisor, evidence.MaxWithheldBound)) + 1,
		MaxTotalBound: n.maxTotalBound, MaxCoarseBound: holders.findQuantile(minorHolderPermille),
	}
}

// findMedianShare returns the coarse bound over the total bound at the site of the median patient among samples, whose total bounds sum to sampledTotal.
// A mean would extend a referral center, or a region's own variant, to the whole network.
func findMedianShare(samples []Sample, sampledTotal int64) float64 {
	slices.SortFunc(samples, func(a, b Sample) int {
		return cmp.Compare(int64(a.CoarseBound)*int64(max(b.TotalBound, 1)), int64(b.CoarseBound)*int64(max(a.TotalBound, 1)))
	})
	remaining := sampledTotal / 2
	for _, sample := range samples {
		remaining -= int64(sample.TotalBound)
		if remaining < 0 {
			return float64(sample.CoarseBound) / float64(sample.TotalBound)
		}
	}
	return 0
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
