package posterior

import (
	"bytes"
	"slices"
	"sync/atomic"

	"tolvera.example/oncopool/internal/method/evidence"
)

const (
	// Fewer than minCachedPacketCount packets cost less to sum than to keep.
	minCachedPacketCount = 16
	// A base is updated if under one in minUpdateRatio packets differ, and replaced if over one in maxRebaseRatio do.
	minUpdateRatio, maxRebaseRatio = 3, 16
)

// SumCache spares Summarize the packets that have the same bytes as in an earlier call. The sums are integers, so subtracting
// the packets that are gone and adding the new ones gives every bit of the result without it. See journal/answer-cpu.md.
// The zero value is empty. It is safe for concurrent use.
type SumCache struct{ base atomic.Pointer[sumBase] }

// sumBase is immutable.
type sumBase struct {
	// sums is that of the packets without noise.
	sums *Sums
	// encodings[offsets[index]:offsets[index+1]] is the reply of the site at index if sums has its packet, and otherwise empty.
	encodings []byte
	offsets   []int32
}

// Summarize is the function of that name for packets, which must be the result of evidence.ListPackets for sites. c may be nil.
// The caller must not modify the result.
func (c *SumCache) Summarize(sites []evidence.SiteResult, packets []*evidence.Packet, scope Scope) *Sums {
	if c == nil || len(packets) < minCachedPacketCount {
		return Summarize(packets, scope)
	}
	cancerTypes := selectGroups(packets, scope.CancerType)
	var sums *Sums
	changeCount := len(packets)
	if base := c.base.Load(); base != nil && len(base.offsets) == len(sites)+1 && base.sums.hasLayout(scope, cancerTypes) {
		sums, changeCount = base.updateSums(sites, len(packets)/minUpdateRatio)
	}
	if sums == nil {
		sums = sumExactPackets(packets, scope, cancerTypes)
	}
	if maxRebaseRatio*changeCount > len(packets) {
		c.base.Store(newSumBase(sums, sites))
	}
	if slices.ContainsFunc(packets, hasNoise) {
		sums = sums.cloneSums()
		sums.addNoisyPackets(packets)
	}
	return sums
}

func (s *Sums) hasLayout(scope Scope, cancerTypes []string) bool {
	return s.scope == scope && slices.EqualFunc(s.groups, cancerTypes, func(group groupSums, name string) bool { return group.cancerType == name })
}

// appendExactReply appends nothing unless site has a packet without noise.
func appendExactReply(buffer []byte, site *evidence.SiteResult) []byte {
	if site.State != evidence.Included || hasNoise(&site.Packet) {
		return buffer
	}
	return evidence.AppendReply(buffer, &site.Reply)
}

// maxUsualReplyBytes is the size of a buffer on the stack. A longer reply is allocated.
const maxUsualReplyBytes = 2048

func newSumBase(sums *Sums, sites []evidence.SiteResult) *sumBase {
	var buffer [maxUsualReplyBytes]byte
	offsets := make([]int32, len(sites)+1)
	for index := range sites {
		offsets[index+1] = offsets[index] + int32(len(appendExactReply(buffer[:0], &sites[index])))
	}
	encodings := make([]byte, 0, offsets[len(sites)])
	for index := range sites {
		encodings = appendExactReply(encodings, &sites[index])
	}
	return &sumBase{sums, encodings, offsets}
}

// updateSums returns the sums of the packets of sites without noise, and the number of packets that it has added or subtracted.
// The sums are nil if that exceeds maxChangeCount.
func (b *sumBase) updateSums(sites []evidence.SiteResult, maxChangeCount int) (sums *Sums, changeCount int) {
	var buffer [maxUsualReplyBytes]byte
	var added, removed []*evidence.Packet
	var removedEncodings [][]byte
	for index := range sites {
		previous, current := b.encodings[b.offsets[index]:b.offsets[index+1]], appendExactReply(buffer[:0], &sites[index])
		if bytes.Equal(previous, current) {
			continue
		}
		if len(previous) > 0 {
			removedEncodings = append(removedEncodings, previous)
		}
		if len(current) > 0 {
			added = append(added, &sites[index].Packet)
		}
		if changeCount = len(added) + len(removedEncodings); changeCount > maxChangeCount {
			return nil, changeCount
		}
	}
	if changeCount == 0 {
		return b.sums, 0
	}
	for _, encoding := range removedEncodings {
		reply, err := evidence.ParseReply(encoding, b.sums.scope.TherapyCount)
		if err != nil { // An earlier caller has passed an invalid packet.
			return nil, maxChangeCount + 1
		}
		removed = append(removed, &reply.Packet)
	}
	// Two negations around an addition are a subtraction.
	sums = b.sums.cloneSums()
	sums.partnerCourses = slices.Clone(sums.partnerCourses)
	sums.negate()
	sums.addExactPackets(removed)
	sums.negate()
	sums.addExactPackets(added)
	return sums, changeCount
}

// negate changes the sign of every sum to which addExactPackets adds.
func (s *Sums) negate() {
	negateValues(&s.PacketCount, &s.PatientCount)
	negateElements(s.partnerCourses)
	for index := range s.therapies {
		negateValues(&s.therapies[index].exactCourses, &s.therapies[index].exactSites)
	}
	for index := range s.groups {
		g := &s.groups[index]
		negateValues(&g.patientCount, &g.blockCount, &g.strata.overlap, &g.strata.squaredOverlap)
		negateElements(g.comparisons, g.strata.pairs, g.strata.distances)
		for therapy := range g.cells {
			c, strata := &g.cells[therapy], &g.cells[therapy].strata
			negateElements(strata.lossTrend[:])
			negateValues(&c.courses, &c.successes, &c.binomial, &c.clustered, &c.successPairs, &c.mixedPairs, &c.failurePairs, &c.squaredPairs, &c.score,
				&strata.courses, &strata.overlap, &strata.ownPairs, &strata.residual, &strata.unweightedOverlap, &strata.fullOverlap, &strata.evenPairs,
				&strata.comparable.courses, &strata.comparable.successes, &strata.compared.courses, &strata.compared.successes, &strata.singleStratumLogRatio,
				&c.concentration.even, &c.concentration.excess, &c.concentration.variance)
		}
	}
}

func negateValues(values ...*int64) {
	for _, value := range values {
		*value = -*value
	}
}

func negateElements(vectors ...[]int64) {
	for _, vector := range vectors {
		for index := range vector {
			vector[index] = -vector[index]
		}
	}
}
