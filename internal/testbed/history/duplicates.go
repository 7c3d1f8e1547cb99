package history

import (
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/site/cohort"
)

const (
	reasonDuplicate = "duplicate"
	// Sites with equal records, of at least minDuplicatePatientCount patients, must count once.
	minDuplicatePatientCount = 1000
	// A site may be set aside only if the cosine between its records and another site's reaches minDuplicateSimilarity.
	minDuplicateSimilarity = 0.5
)

// recordSet describes the records of an export, without their patient ids.
type recordSet struct {
	patientCount int
	// digest is equal for equal multisets of records.
	digest uint64
	// hashes is sorted and distinct.
	hashes []uint64
	// hasSimilarSite compares the set with those of all other sites on its first call.
	hasSimilarSite func() bool
}

// newRecordSet describes patients, whose courses have no ids. network holds every site's set by the time of the first hasSimilarSite.
func newRecordSet(patients iter.Seq2[uint64, []cohort.Course], network map[string]*recordSet) recordSet {
	var set recordSet
	var text []byte
	for _, courses := range patients {
		var hash uint64
		for _, course := range courses {
			text = append(append(append(append(text[:0], course.CancerType...), course.Stage...), byte(course.Line)), course.Therapy...)
			for _, outcome := range course.Outcomes {
				text = append(text, byte(outcome))
			}
			for _, biomarker := range course.Biomarkers {
				text = append(append(text, biomarker.Gene...), biomarker.Variant...)
			}
			hash += xxhash.Sum64(text)
		}
		set.patientCount, set.digest, set.hashes = set.patientCount+1, set.digest+hash, append(set.hashes, hash)
	}
	slices.Sort(set.hashes)
	set.hashes = slices.Compact(set.hashes)
	set.hasSimilarSite = sync.OnceValue(func() bool {
		similarCount := 0 // includes the site itself
		for _, other := range network {
			// The records of an estimated site are unknown, so it may be the similar one.
			if other == nil || set.computeSimilarity(other) >= minDuplicateSimilarity {
				similarCount++
			}
		}
		return similarCount > 1
	})
	return set
}

func (s *recordSet) computeSimilarity(other *recordSet) float64 {
	sharedCount := 0
	for _, hash := range s.hashes {
		if _, isShared := slices.BinarySearch(other.hashes, hash); isShared {
			sharedCount++
		}
	}
	return float64(sharedCount) / math.Sqrt(float64(len(s.hashes)*len(other.hashes)))
}

// checkDuplicates checks that equal sites count once, and that no other site is set aside as a duplicate.
func (c *checker) checkDuplicates(answer *Answer) {
	for _, refused := range answer.Refused {
		if set := c.truth.records[refused.Site]; refused.Reason == reasonDuplicate && set != nil && !set.hasSimilarSite() {
			c.violations.Addf(PromiseCoverage, answer.QueryID, "site %s is listed as a duplicate, but no other site has its records", refused.Site)
		}
	}
	siteByDigest := make(map[uint64]string, len(answer.Included))
	for _, included := range answer.Included {
		if set := c.truth.records[included.Site]; set != nil && set.patientCount >= minDuplicatePatientCount {
			if other, isRepeated := siteByDigest[set.digest]; isRepeated {
				c.violations.Addf(PromiseCountedOnce, answer.QueryID, "sites %s and %s have the same records, and both are included", other, included.Site)
			}
			siteByDigest[set.digest] = included.Site
		}
	}
}
