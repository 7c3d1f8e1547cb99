package load

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"

	"tolvera.example/oncopool/internal/testbed/manifest"
)

const scrapeTimeout = 2 * time.Second

// askCounts are one coordinator's counters of requests to sites.
type askCounts struct{ total, repeated float64 }

// scrapeAskCounts returns the counters of the coordinators that respond, by name.
func scrapeAskCounts(ctx context.Context, nodes []manifest.Node) map[string]askCounts {
	var mutex sync.Mutex
	var group sync.WaitGroup
	counts := map[string]askCounts{}
	for _, node := range nodes {
		if node.Role != manifest.RoleCoordinator {
			continue
		}
		group.Go(func() {
			if sums, err := scrapeCounters(ctx, node.AdminURL); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				counts[node.Name] = askCounts{sums["oncopool_site_asks_total"], sums["oncopool_site_repeated_asks_total"]}
			}
		})
	}
	group.Wait()
	return counts
}

// scrapeCounters returns each counter of a node, summed over its labels.
func scrapeCounters(ctx context.Context, adminURL string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, adminURL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	families, err := new(expfmt.TextParser).TextToMetricFamilies(response.Body)
	sums := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			sums[name] += metric.GetCounter().GetValue()
		}
	}
	return sums, err
}

// subtractAskCounts sums the growth of the counters of the coordinators that are in both scrapes and did not reset.
func subtractAskCounts(after, before map[string]askCounts) (growth askCounts) {
	for name, last := range after {
		if first, isKnown := before[name]; isKnown && last.total >= first.total {
			growth.total += last.total - first.total
			growth.repeated += last.repeated - first.repeated
		}
	}
	return growth
}
