package cohort

import "tolvera.example/oncopool/internal/method/profile"

const (
	listsPerCacheLine, postingsPerCacheLine = 4, 16
	// maxPrefetchedLines bounds the cache lines that are loaded of one criterion's lists, or of one list's postings.
	maxPrefetchedLines = 12
)

// Prefetcher loads what a batch of lookups will read from an Index, and changes no result. The loads of one
// loop are independent, so the processor waits for all of them at once. The zero value is ready for use.
type Prefetcher struct {
	keys     []uint64
	postings [][]posting
	// sum keeps the compiler from removing the loads.
	sum uint32
}

// PrefetchLists precedes the calls of x.Resolve for profiles.
func (p *Prefetcher) PrefetchLists(x *Index, profiles []profile.Profile) {
	p.keys = p.keys[:0]
	for index := range profiles {
		for _, biomarker := range profiles[index].Biomarkers {
			p.keys = append(p.keys, hashCriterion(biomarker))
		}
	}
	for index, hash := range p.keys {
		p.keys[index] = uint64(x.criterionOf[hash])
	}
	for _, criterion := range p.keys {
		p.sum += x.listOffsets[levelCount*criterion]
	}
	for _, criterion := range p.keys {
		lists := x.getLists(0, uint32(criterion))
		for index := len(lists) - 1; index >= 0; index -= max(listsPerCacheLine, len(lists)/maxPrefetchedLines) {
			p.sum += lists[index].start
		}
	}
}

// AddQuery includes query in the next PrefetchPostings.
func (p *Prefetcher) AddQuery(x *Index, query Query) {
	lists, listCount := x.selectPostings(query)
	for _, list := range lists[:listCount] {
		p.postings = append(p.postings, list.postings)
	}
}

// PrefetchPostings precedes the calls of Match for the added queries.
func (p *Prefetcher) PrefetchPostings() {
	for _, postings := range p.postings {
		for index := 0; index < min(len(postings), maxPrefetchedLines*postingsPerCacheLine); index += postingsPerCacheLine {
			p.sum += postings[index]
		}
	}
	p.postings = p.postings[:0]
}
