package decision

import (
	"encoding/binary"
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
)

// column holds the unweighted sums of one group of patients, by therapy.
type column []therapyCounts

// therapyCounts holds the sums of one therapy in a column.
type therapyCounts struct {
	successCount, courseCount int64
	// noiseVariance sums that of the packets, and exactCount the courses of those without noise.
	noiseVariance, exactCount int64
	combinationCount          int64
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
	noiseVariance := int64(packet.NoiseVariance)
	for therapy := range therapies.all() {
		counts := &c[therapy]
		courseCount := countCourses(packet, therapy)
		counts.successCount += int64(packet.Responders[therapy])
		counts.courseCount += courseCount
		counts.offsetKey += releaseID
		if hasLifeTable(packet) {
			row := &packet.LifeTable[therapy]
			for interval := range evidence.IntervalCount {
				counts.atRisk[interval] += int64(row.AtRisk[interval])
				counts.events[interval] += int64(row.Events[interval])
			}
		}
		if noiseVariance == 0 {
			counts.exactCount += courseCount
			counts.combinationCount += int64(evidence.GetCount(packet.CombinationCourses, therapy))
		} else if counts.noiseVariance += noiseVariance; courseCount <= 0 || courseCount*courseCount <= 2*noiseVariance {
			continue
		}
		if counts.lastSite <= siteIndex {
			counts.lastSite = siteIndex + 1
			counts.siteCount++
		}
	}
	for _, pair := range packet.Partners {
		if counts := &c[pair.Therapy]; counts.partnerCounts != nil && therapies.contains(int(pair.Therapy)) {
			counts.partnerCounts[pair.Partner] += int64(pair.CourseCount)
		}
	}
}

// countSureCourses returns the number of courses that noise can hardly explain.
func (c *therapyCounts) countSureCourses() float64 {
	lowerBound := float64(c.courseCount) - float64(noiseZ*math.Sqrt(float64(2*c.noiseVariance)))
	return max(lowerBound, float64(c.exactCount))
}

// hasFigures reports whether an answer can show the counts.
func (c *therapyCounts) hasFigures() bool {
	return c.countSureCourses() >= minRowCourses && c.siteCount >= minRowSites
}
