package decision

import (
	"encoding/binary"
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
)

// column holds the unweighted sums of one group of patients, by therapy.
type column []therapyCounts

// courseCounts holds a number of courses, of which exactCount are in packets without noise.
type courseCounts struct {
	courseCount, exactCount int64
	// noiseVariance sums that of the other packets.
	noiseVariance int64
}

func (c *courseCounts) addCourses(count, noiseVariance int64) {
	c.courseCount += count
	if noiseVariance == 0 {
		c.exactCount += count
	} else {
		c.noiseVariance += noiseVariance
	}
}

// therapyCounts holds the sums of one therapy in a column.
type therapyCounts struct {
	courseCounts
	successCount, combinationCount int64
	// objectedCount bounds the courses without noise that had one of objectionPartners.
	objectedCount     int64
	objectionPartners therapySet
	// partnerCounts is nil at regimen level. Otherwise it holds the courses that included each other therapy.
	partnerCounts []int64
	// atRisk and events sum the life tables.
	atRisk, events [evidence.IntervalCount]int64
	siteCount      int
	// lastSite is 1 plus the index of the last site in siteCount.
	lastSite int
	// offsetKey sums the release ids, which only auditors see, of the packets with a course. So neither a repeated
	// query nor an outage of a site without such a course gives another offset to average.
	offsetKey uint64
}

func newColumn(inputs *Inputs) column {
	therapyCount := len(inputs.Therapies)
	c := make(column, therapyCount)
	for therapy := range c {
		c[therapy].objectionPartners = inputs.findTherapies(inputs.Therapies[therapy].ObjectionPartners)
	}
	if !inputs.IsRegimenLevel {
		partnerCounts := make([]int64, therapyCount*therapyCount)
		for therapy := range c {
			c[therapy].partnerCounts = partnerCounts[therapy*therapyCount : (therapy+1)*therapyCount]
		}
	}
	return c
}

// addPacket adds the counts of therapies. The packets of one site are added consecutively.
func (c column) addPacket(packet *evidence.Packet, therapies therapySet, siteIndex int) {
	releaseID := binary.BigEndian.Uint64(packet.ReleaseID[:])
	// A life table has the id of the release of alive_12m.
	// With one offset, the difference of both rates would have none.
	if hasLifeTable(packet) {
		releaseID = binary.BigEndian.Uint64(packet.ReleaseID[8:])
	}
	noiseVariance := int64(packet.NoiseVariance)
	for therapy := range therapies.all() {
		counts := &c[therapy]
		courseCount := countCourses(packet, therapy)
		counts.successCount += int64(packet.Responders[therapy])
		counts.addCourses(courseCount, noiseVariance)
		counts.combinationCount += int64(evidence.GetCount(packet.CombinationCourses, therapy))
		counts.offsetKey += releaseID
		if counts.objectionPartners != 0 && noiseVariance == 0 {
			counts.objectedCount += boundPartnerCourses(packet, therapy, counts.objectionPartners)
		}
		if hasLifeTable(packet) {
			row := &packet.LifeTable[therapy]
			counts.atRisk[0] += int64(row.AtRisk[0])
			counts.atRisk[1] += int64(row.AtRisk[1])
			counts.atRisk[2] += int64(row.AtRisk[2])
			counts.events[0] += int64(row.Events[0])
			counts.events[1] += int64(row.Events[1])
			counts.events[2] += int64(row.Events[2])
		}
		if courseCount > 0 && courseCount*courseCount > 2*noiseVariance {
			counts.siteCount += min(siteIndex+1-counts.lastSite, 1)
			counts.lastSite = siteIndex + 1
		}
	}
	for _, pair := range packet.Partners {
		if counts := &c[pair.Therapy]; counts.partnerCounts != nil && therapies.contains(int(pair.Therapy)) {
			counts.partnerCounts[pair.Partner] += int64(pair.CourseCount)
		}
	}
}

// countSureCourses returns the number of courses that noise can hardly explain.
func (c *courseCounts) countSureCourses() float64 {
	if c.noiseVariance == 0 {
		return float64(c.exactCount)
	}
	lowerBound := float64(c.courseCount) - float64(noiseZ*math.Sqrt(float64(2*c.noiseVariance)))
	return max(lowerBound, float64(c.exactCount))
}

// hasFigures reports whether an answer can show the counts.
func (c *therapyCounts) hasFigures() bool {
	return c.countSureCourses() >= minRowCourses && c.siteCount >= minRowSites
}
