// Package posterior holds the statistics of method versions 4 and 5. Summarize turns packets into integer sums, Fit turns those
// into one joint posterior of the therapies' rates, and ChooseLeadingSet selects therapies by their probability under it.
//
// Saved answers depend on every bit of the results. tools/answer_verifier/method-4-posterior.md and method-5-posterior.md specify the operations.
package posterior

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// Scope describes the query whose packets are summed.
type Scope struct {
	// MethodVersion is 4 for the steps of that version. Any other value selects the newest.
	MethodVersion int
	TherapyCount  int
	// IsSingleStratum reports that the profile fixes cancer type, stage and line, so that counts with noise are comparable within a site.
	IsSingleStratum bool
	// CancerType is the evidence.Block.CancerType of the patient, for which the rates are estimated.
	// If too few packets have such a block, they are estimated for the mixture of all matching patients.
	CancerType string
}

// Sums is what Fit needs of the packets. Each packet adds integers, so their order does not matter.
type Sums struct {
	PacketCount, PatientCount int64

	scope     Scope
	therapies []therapySums
	// groups[0] holds the patients who are in no other group. The others are in ascending order of cancerType.
	groups []groupSums
	// partnerCourses[therapy*TherapyCount+partner] counts the courses of therapy that included partner. It is nil without any.
	partnerCourses []int64
	// noiseVariance is that of a therapy's course count over all packets.
	noiseVariance int64
	// uncomparedPatientCount is that of the packets that hold no comparison because of their noise.
	uncomparedPatientCount int64
}

// therapySums counts the courses of one therapy and their sites, separately for the packets without and with noise.
type therapySums struct {
	exactCourses, exactSites                      int64
	noisyCourses, noisySites, largestNoisyCourses int64
}

// Summarize returns the sums of packets, which must be valid.
func Summarize(packets []*evidence.Packet, scope Scope) *Sums {
	s := sumExactPackets(packets, scope, selectGroups(packets, scope.CancerType))
	s.addNoisyPackets(packets)
	return s
}

func hasNoise(packet *evidence.Packet) bool { return packet.NoiseVariance > 0 }

// sumExactPackets returns the sums of those of packets without noise, with a group for each of cancerTypes.
func sumExactPackets(packets []*evidence.Packet, scope Scope, cancerTypes []string) *Sums {
	s, pairCount := &Sums{scope: scope, therapies: make([]therapySums, scope.TherapyCount)}, getPairIndex(scope.TherapyCount, 0)
	for _, cancerType := range cancerTypes {
		s.groups = append(s.groups, groupSums{
			cancerType: cancerType, cells: make([]cell, scope.TherapyCount), comparisons: make([]int64, pairCount), strata: strataSums{pairs: make([]int64, pairCount), distances: make([]int64, pairCount)},
		})
	}
	s.addExactPackets(packets)
	return s
}

// addExactPackets adds those of packets without noise. What it adds for one depends on no other.
func (s *Sums) addExactPackets(packets []*evidence.Packet) {
	w := acquireBlockWorkspace(&s.scope)
	defer blockWorkspaces.Put(w)
	for _, packet := range packets {
		if hasNoise(packet) {
			continue
		}
		s.countPacket(packet)
		if len(packet.Blocks) > 0 {
			s.addBlocks(packet, w)
		} else {
			s.groups[0].addBlock(packet, packet, w)
		}
	}
}

// addNoisyPackets adds those of packets with noise. s must have all the others.
func (s *Sums) addNoisyPackets(packets []*evidence.Packet) {
	var noisyPackets []*evidence.Packet
	for _, packet := range packets {
		if hasNoise(packet) {
			s.countPacket(packet)
			noisyPackets = append(noisyPackets, packet)
		}
	}
	// The noise of the unused therapies would enter every comparison.
	used, _ := s.findTherapiesInUse(0)
	usedTherapies := slices.AppendSeq(make([]int, 0, used.Count()), used.All())
	for _, packet := range noisyPackets {
		s.groups[0].patientCount += int64(packet.PatientCount)
		s.scope.getMethod().addNoisyPacket(s, packet, usedTherapies)
	}
}

// selectGroups returns "" and the cancer types that get a group: ownType if it has a block, and those with the most patients in blocks.
func selectGroups(packets []*evidence.Packet, ownType string) []string {
	patientCounts := map[string]int64{"": math.MaxInt64}
	for _, packet := range packets {
		for index := range packet.Blocks {
			patientCounts[packet.Blocks[index].CancerType] += int64(packet.Blocks[index].Packet.PatientCount)
		}
	}
	if patientCounts[ownType] > 0 {
		patientCounts[ownType] = math.MaxInt64
	}
	cancerTypes := slices.SortedFunc(maps.Keys(patientCounts), func(a, b string) int {
		return cmp.Or(cmp.Compare(patientCounts[b], patientCounts[a]), cmp.Compare(a, b))
	})
	cancerTypes = cancerTypes[:min(len(cancerTypes), maxGroupCount)]
	slices.Sort(cancerTypes)
	return cancerTypes
}

// countPacket adds packet to the sums that depend on no outcome and no group.
func (s *Sums) countPacket(packet *evidence.Packet) {
	s.PacketCount++
	s.PatientCount += int64(packet.PatientCount)
	if hasNoise(packet) {
		s.countNoisyPacket(packet)
		return
	}
	for therapy := range s.therapies {
		courseCount := getCourseCount(packet, therapy)
		s.therapies[therapy].exactCourses += courseCount
		s.therapies[therapy].exactSites += min(courseCount, 1)
	}
	if s.partnerCourses == nil && len(packet.Partners) > 0 {
		s.partnerCourses = make([]int64, len(s.therapies)*len(s.therapies))
	}
	for _, pair := range packet.Partners {
		s.partnerCourses[int(pair.Therapy)*len(s.therapies)+int(pair.Partner)] += int64(pair.CourseCount)
	}
}

// addBlocks adds each block that has a group to that group, and the total less those blocks to group 0.
func (s *Sums) addBlocks(packet *evidence.Packet, w *blockWorkspace) {
	remainder := &w.remainder
	remainder.PatientCount = 0
	for index, counts := range [...]*[]int32{&remainder.Responders, &remainder.NonResponders, &remainder.Excess, &remainder.Overlap} {
		*counts = w.remainderCounts[index][:len(s.therapies)]
		clear(*counts)
	}
	addCounts(remainder, packet, 1)
	for index := range packet.Blocks {
		block := &packet.Blocks[index]
		group := slices.IndexFunc(s.groups, func(group groupSums) bool { return group.cancerType == block.CancerType })
		if group > 0 {
			s.groups[group].addBlock(&block.Packet, packet, w)
			addCounts(remainder, &block.Packet, -1)
		}
	}
	if remainder.PatientCount > 0 {
		s.groups[0].addBlock(remainder, packet, w)
	}
}

func addCounts(sum, term *evidence.Packet, sign int32) {
	sum.PatientCount += sign * term.PatientCount
	sums := [...][]int32{sum.Responders, sum.NonResponders, sum.Excess, sum.Overlap}
	for index, counts := range [...][]int32{term.Responders, term.NonResponders, term.Excess, term.Overlap} {
		for therapy, count := range counts {
			sums[index][therapy] += sign * count
		}
	}
}

func (s *Sums) countNoisyPacket(packet *evidence.Packet) {
	s.noiseVariance += 2 * int64(packet.NoiseVariance)
	if !s.scope.IsSingleStratum {
		s.uncomparedPatientCount += int64(packet.PatientCount)
	}
	for therapy := range s.therapies {
		sums, courseCount := &s.therapies[therapy], getCourseCount(packet, therapy)
		sums.noisyCourses += courseCount
		sums.noisySites += min(max(courseCount, 0), 1)
		sums.largestNoisyCourses = max(sums.largestNoisyCourses, courseCount)
	}
}

func (s *Sums) computeNoiseDeviation() float64 { return math.Sqrt(float64(s.noiseVariance)) }

// countCourses returns the courses of therapy and their sites, without those that noise alone can explain.
// noiseOffset is added to its courses in the packets with noise.
func (s *Sums) countCourses(therapy int, noiseOffset int64) (courseCount int64, siteCount int) {
	counts, threshold := &s.therapies[therapy], noiseZ*s.computeNoiseDeviation()
	noisyCourses := counts.noisyCourses + noiseOffset
	switch {
	case float64(noisyCourses) <= threshold:
		return counts.exactCourses, int(counts.exactSites)
	case float64(noisyCourses-counts.largestNoisyCourses) <= threshold:
		return counts.exactCourses + noisyCourses, int(counts.exactSites + 1)
	}
	return counts.exactCourses + noisyCourses, int(counts.exactSites + counts.noisySites)
}

// findTherapiesInUse returns those with a course, and those with MinCourseCount. noiseOffset is that of countCourses.
// Courses that noise can explain count only where it hides the therapies of so many patients that the best one may be among them.
func (s *Sums) findTherapiesInUse(noiseOffset int64) (used, observed document.TherapySet) {
	var visibleCount int64
	var possible document.TherapySet
	for therapy, counts := range s.therapies {
		courseCount, _ := s.countCourses(therapy, noiseOffset)
		visibleCount += courseCount
		used.AddIf(therapy, courseCount > 0)
		observed.AddIf(therapy, courseCount >= MinCourseCount)
		possible.AddIf(therapy, counts.exactCourses+counts.noisyCourses+noiseOffset >= MinCourseCount)
	}
	if float64(visibleCount) < minVisibleShare*float64(s.PatientCount) {
		return used | possible, observed | possible
	}
	return used, observed
}

// GetPartnerShare returns the share of therapy's courses that included partner, in the packets without noise.
func (s *Sums) GetPartnerShare(therapy, partner int) float64 {
	return float64(s.CountPartnerCourses(therapy, partner)) / float64(max(s.therapies[therapy].exactCourses, 1))
}

// CountPartnerCourses returns the number of therapy's courses that included partner.
func (s *Sums) CountPartnerCourses(therapy, partner int) int64 {
	if s.partnerCourses == nil {
		return 0
	}
	return s.partnerCourses[therapy*len(s.therapies)+partner]
}

// ListPartnerCourses returns the result of CountPartnerCourses for each partner, or nil if no packet has a partner. The caller must not modify it.
func (s *Sums) ListPartnerCourses(therapy int) []int64 {
	if s.partnerCourses == nil {
		return nil
	}
	return s.partnerCourses[therapy*len(s.therapies):][:len(s.therapies)]
}

func getCourseCount(packet *evidence.Packet, therapy int) int64 {
	return int64(packet.Responders[therapy] + packet.NonResponders[therapy])
}
