package load

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"tolvera.example/oncopool/internal/testbed/manifest"
)

const scrapeTimeout = 2 * time.Second

const (
	askMetric         = "oncopool_site_asks_total"
	repeatedAskMetric = "oncopool_site_repeated_asks_total"
	secondRoundMetric = "oncopool_second_round_queries_total"
	cpuMetric         = "process_cpu_seconds_total"
	memoryMetric      = "process_resident_memory_bytes"
)

// askCounts are the coordinators' counters of requests to sites, and of the queries that asked again for a withheld packet.
type askCounts struct{ total, repeated, secondRound float64 }

// nodeMetrics holds each counter and gauge of a node, summed over its labels.
type nodeMetrics map[string]float64

func isRemote(node *manifest.Node) bool { return node.PID == 0 && !node.Offline }

// scrapeNodes returns the metrics of the coordinators and of the nodes on other hosts, in the
// order of nodes. The element of any other node, or of one that does not respond, is nil.
func scrapeNodes(ctx context.Context, nodes []manifest.Node) []nodeMetrics {
	var group sync.WaitGroup
	scrapes := make([]nodeMetrics, len(nodes))
	for index, node := range nodes {
		if node.Role == manifest.RoleCoordinator || isRemote(&node) {
			group.Go(func() {
				if metrics, err := scrapeNode(ctx, node.AdminURL); err == nil {
					scrapes[index] = metrics
				}
			})
		}
	}
	group.Wait()
	return scrapes
}

func scrapeNode(ctx context.Context, adminURL string) (nodeMetrics, error) {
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
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	sums := nodeMetrics{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			sums[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return sums, err
}

// compareScrapes returns the growth of the request counters, and the resource use of the nodes on
// other hosts. It covers the nodes that are in both scrapes and whose counters did not reset.
func compareScrapes(nodes []manifest.Node, before, after []nodeMetrics) (asks askCounts, remoteUsage []*processUsage) {
	for index, last := range after {
		first := before[index]
		if first == nil || last == nil || last[askMetric] < first[askMetric] || last[cpuMetric] < first[cpuMetric] {
			continue
		}
		asks.total += last[askMetric] - first[askMetric]
		asks.repeated += last[repeatedAskMetric] - first[repeatedAskMetric]
		asks.secondRound += last[secondRoundMetric] - first[secondRoundMetric]
		if isRemote(&nodes[index]) {
			remoteUsage = append(remoteUsage, &processUsage{&nodes[index], first[cpuMetric], last[cpuMetric], max(first[memoryMetric], last[memoryMetric])})
		}
	}
	return asks, remoteUsage
}
