package entry

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The results of a query other than an answer's status.
const (
	resultOverloaded  = "overloaded"
	resultUnavailable = "unavailable"
)

type metrics struct {
	queryCount        *prometheus.CounterVec
	queryDuration     prometheus.Histogram
	saveDuration      prometheus.Histogram
	invalidReplyCount *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer, countRerouted func() float64) *metrics {
	factory := promauto.With(registry)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "oncopool_hedged_asks_total", Help: "Sites asked through a coordinator other than their planned ones."}, countRerouted)
	return &metrics{
		queryCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "oncopool_queries_total", Help: "Submitted queries by result: suggestion, insufficient_evidence, overloaded or unavailable.",
		}, []string{"result"}),
		queryDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "oncopool_query_duration_seconds", Help: "Time from admission to the saved answer.",
			Buckets: []float64{0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 1, 2, 3},
		}),
		saveDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "oncopool_save_duration_seconds", Help: "Time from the decision to the saved answer.",
			Buckets: []float64{0.01, 0.05, 0.1, 0.2, 0.5, 1},
		}),
		invalidReplyCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "oncopool_invalid_replies_total", Help: "Replies that failed validation and were excluded.",
		}, []string{"site"}),
	}
}

func (m *metrics) countResult(result string) { m.queryCount.WithLabelValues(result).Inc() }
