package decision

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/hazard"
	"tolvera.example/oncopool/internal/method/profile"
)

// pool holds the sums over the packets of the deciding strata. No sum depends on the order of the sites.
type pool struct {
	strata []pooledStratum
	// finding has the strata with the findings, and line those of the patient's line, with or without them.
	finding, line column
	// own counts the courses with the findings in the patient's line.
	own []courseCounts
	// siteCount counts the sites with a packet in any of the strata, and
	// binarySiteCount those with one without a life table.
	siteCount, binarySiteCount int
	borrowable                 therapySet
	maxNoiseVariance           int32
	// hasBorrowed reports that a borrowed stratum is pooled.
	hasBorrowed bool
	// isMixed reports that the packets mix stages or cancer types, so that only their comparisons within those count.
	isMixed bool
	// spreads says how each therapy's courses spread over those hidden strata.
	spreads []spread
	// patientCount sums the packets with the findings.
	// The other two sum those with a bit in Excluded and MostlyAltered.
	patientCount                                 int64
	excludingPatientCounts, alteredPatientCounts []int64
}

type pooledStratum struct {
	*Stratum
	totals hazard.Totals
	// courseCounts is only set with profile.RoleOwn, where it is the sum of the packets' counts, with any noise.
	courseCounts []int64
	// ownStratum is that which a borrowed one contains, or nil.
	ownStratum *Stratum
}

func newPool(inputs *Inputs, usesBorrowed bool) *pool {
	therapyCount := len(inputs.Therapies)
	p := &pool{
		finding: newColumn(inputs), own: make([]courseCounts, therapyCount), line: newColumn(inputs),
		isMixed:                !inputs.HasStage || !inputs.HasCancerType,
		spreads:                make([]spread, therapyCount),
		excludingPatientCounts: make([]int64, therapyCount), alteredPatientCounts: make([]int64, therapyCount),
	}
	for therapy := range inputs.Therapies {
		p.borrowable.addIf(therapy, inputs.Therapies[therapy].canBorrow())
	}
	for index := range inputs.Strata {
		stratum := pooledStratum{Stratum: &inputs.Strata[index]}
		if stratum.Role == profile.RoleBorrowed && usesBorrowed {
			stratum.ownStratum = inputs.findStratum(profile.RoleOwn, stratum.Line)
			p.hasBorrowed = true
		} else if !stratum.Role.HasFindings() {
			continue
		}
		stratum.totals = make(hazard.Totals, therapyCount)
		stratum.courseCounts = make([]int64, therapyCount)
		p.strata = append(p.strata, stratum)
	}
	builder := tableBuilder{
		isMixed: p.isMixed, isEventSuccess: inputs.isEventSuccess(), usesLifeTables: inputs.usesLifeTables(),
	}
	for siteIndex := range inputs.Strata[0].Sites {
		p.addSite(inputs, &builder, siteIndex)
	}
	return p
}

// findStratum returns the first stratum with role and line, or nil.
func (inputs *Inputs) findStratum(role profile.Role, line int) *Stratum {
	for index := range inputs.Strata {
		if stratum := &inputs.Strata[index]; stratum.Role == role && stratum.Line == line {
			return stratum
		}
	}
	return nil
}

// getPacket returns the packet of the site with siteIndex, or nil. s may be nil.
func (s *Stratum) getPacket(siteIndex int) *evidence.Packet {
	if s == nil || s.Sites[siteIndex].State != evidence.Included {
		return nil
	}
	return &s.Sites[siteIndex].Packet
}

func (p *pool) addSite(inputs *Inputs, builder *tableBuilder, siteIndex int) {
	const allTherapies = ^therapySet(0)
	var hasPacket, lacksLifeTable bool
	for index := range p.strata {
		stratum := &p.strata[index]
		packet := stratum.getPacket(siteIndex)
		if packet == nil {
			continue
		}
		hasPacket = true
		p.maxNoiseVariance = max(p.maxNoiseVariance, packet.NoiseVariance)
		lacksLifeTable = lacksLifeTable || !hasLifeTable(packet)
		given := findGivenTherapies(packet)
		if stratum.Role == profile.RoleBorrowed {
			p.addSpread(packet, given, given&p.borrowable)
			given &= p.borrowable
			p.line.addPacket(packet, given, siteIndex)
			stratum.totals.AddTable(builder.build(packet, stratum.ownStratum.getPacket(siteIndex), given))
			continue
		}
		stratum.totals.AddTable(builder.build(packet, nil, given))
		p.finding.addPacket(packet, given, siteIndex)
		p.addExclusions(packet)
		if stratum.Role != profile.RoleOwn {
			continue
		}
		for therapy := range given.all() {
			stratum.courseCounts[therapy] += countCourses(packet, therapy)
			p.own[therapy].addCourses(countCourses(packet, therapy), int64(packet.NoiseVariance))
		}
		uncounted := allTherapies
		if p.hasBorrowed && inputs.findStratum(profile.RoleBorrowed, stratum.Line).getPacket(siteIndex) != nil {
			uncounted = ^p.borrowable
		}
		p.line.addPacket(packet, given&uncounted, siteIndex)
		p.addSpread(packet, given, given&uncounted)
	}
	if hasPacket {
		p.siteCount++
	}
	if lacksLifeTable {
		p.binarySiteCount++
	}
}

// findGivenTherapies returns the therapies with a count other than 0.
func findGivenTherapies(packet *evidence.Packet) (given therapySet) {
	nonResponders := packet.NonResponders[:len(packet.Responders)]
	for therapy, responders := range packet.Responders {
		// No processor could predict a branch on whether a site has given a therapy.
		given |= therapySet(min(uint32(responders|nonResponders[therapy]), 1)) << therapy
	}
	return given
}

func countCourses(packet *evidence.Packet, therapy int) int64 {
	return int64(packet.Responders[therapy]) + int64(packet.NonResponders[therapy])
}

func (p *pool) addExclusions(packet *evidence.Packet) {
	patientCount := int64(packet.PatientCount)
	p.patientCount += patientCount
	for therapy := range therapySet(packet.Excluded).all() {
		p.excludingPatientCounts[therapy] += patientCount
	}
	for therapy := range therapySet(packet.MostlyAltered).all() {
		p.alteredPatientCounts[therapy] += patientCount
	}
}

func sum[T int64 | float64](values []T) (total T) {
	for _, value := range values {
		total += value
	}
	return total
}
