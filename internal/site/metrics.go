package site

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tolvera.example/oncopool/internal/site/control"
)

// requestOutcome is what becomes of a request.
type requestOutcome int

const (
	outcomeUnanswered requestOutcome = iota
	outcomeReleased
	outcomeReplayed
	outcomeAbstained
	outcomeRefused
	outcomeWithheld
)

var outcomeLabels = [...]string{
	outcomeUnanswered: "unanswered", outcomeReleased: "released", outcomeReplayed: "replayed",
	outcomeAbstained: "abstained", outcomeRefused: "refused", outcomeWithheld: "withheld",
}

// metrics count requests. No label holds a profile, a requester or a patient.
type metrics struct {
	requests      [len(outcomeLabels)]prometheus.Counter // by requestOutcome
	cacheMisses   prometheus.Counter
	commitSeconds prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{
		cacheMisses: factory.NewCounter(prometheus.CounterOpts{Name: "oncopool_site_reply_cache_misses_total", Help: "Replies computed from the evidence version."}),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "oncopool_site_ledger_commit_seconds", Help: "Duration of the ledger's group commits.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 7),
		}),
	}
	requests := factory.NewCounterVec(prometheus.CounterOpts{Name: "oncopool_site_replies_total", Help: "Asks received, by outcome."}, []string{"outcome"})
	for outcome, label := range outcomeLabels {
		m.requests[outcome] = requests.WithLabelValues(label)
	}
	return m
}

func (m *metrics) countRequest(outcome requestOutcome) { m.requests[outcome].Inc() }

// countResults omits the results that are subject to the ledger, which are counted when it decides them.
func (m *metrics) countResults(results []result) {
	var counts [len(outcomeLabels)]int
	for index := range results {
		counts[results[index].outcome]++
	}
	for outcome, count := range counts {
		if count > 0 && requestOutcome(outcome) != outcomeReleased {
			m.requests[outcome].Add(float64(count))
		}
	}
}

// registerGauges exports the site's status. A value that is not known yet is 0.
func (s *site) registerGauges(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func(control.Status) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "oncopool_site_" + name, Help: help}, func() float64 { return getValue(s.getStatus()) })
	}
	addBudgetGauge := func(name, help string, getValue func(*control.Budget) float64) {
		addGauge("budget_"+name, help, func(status control.Status) float64 {
			if status.Budget == nil {
				return 0
			}
			return getValue(status.Budget)
		})
	}
	if registerer != nil {
		registerer.MustRegister(prometheus.CollectorFunc(s.collectFreshness))
	}
	addGauge("evidence_version", "The evidence version being served.", func(status control.Status) float64 { return float64(status.EvidenceVersion) })
	addGauge("attached_streams", "Streams that receive requests.", func(status control.Status) float64 { return float64(status.AttachedStreamCount) })
	addBudgetGauge("limit_points", "The cumulative disclosure limit.", func(budget *control.Budget) float64 { return float64(budget.Limit) })
	addBudgetGauge("spent_points", "Points spent or forfeited.", func(budget *control.Budget) float64 { return float64(budget.Spent) })
	addBudgetGauge("daily_points", "Mean points per day over the last 30 days.", func(budget *control.Budget) float64 { return budget.DailyPoints })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "oncopool_site_block_waits_total", Help: "First releases that waited for a budget reservation."}, func() float64 {
		status, _ := s.ledger.GetStatus() // the count is valid in every state
		return float64(status.BlockWaitCount)
	})
}
