package history

import (
	"slices"
	"sync"
)

// participation counts how often each site is heard. It is safe for concurrent use.
type participation struct {
	mutex  sync.Mutex
	counts map[string]*participationCounts
}

type participationCounts struct{ heard, missing int }

func (p *participation) getCounts(site string) *participationCounts {
	counts := p.counts[site]
	if counts == nil {
		counts = &participationCounts{}
		p.counts[site] = counts
	}
	return counts
}

func (p *participation) addAnswer(answer *Answer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.counts == nil {
		p.counts = map[string]*participationCounts{}
	}
	for _, included := range answer.Included {
		p.getCounts(included.Site).heard++
	}
	for _, site := range answer.Abstained {
		p.getCounts(site).heard++
	}
	for _, refused := range answer.Refused {
		p.getCounts(refused.Site).heard++
	}
	for _, missing := range answer.Missing {
		p.getCounts(missing.Site).missing++
	}
}

// computeHeardShares must be called after the last addAnswer.
func (p *participation) computeHeardShares(downNodes []string) map[string]float64 {
	shares := map[string]float64{}
	for site, counts := range p.counts {
		if !slices.Contains(downNodes, site) {
			shares[site] = float64(counts.heard) / float64(counts.heard+counts.missing)
		}
	}
	return shares
}
