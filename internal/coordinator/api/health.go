package api

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/status"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
)

const (
	// An outage is at least minOutageFailureCount failed queries over minOutageDuration, with no answer between them.
	minOutageFailureCount = 3
	minOutageDuration     = 5 * time.Second
	// outageExpiry ends an outage without further failures, because a load balancer
	// sends no query to a coordinator that is not ready.
	outageExpiry = 10 * time.Second
	// minObservedTimeout keeps a client's short timeout_ms from counting as a failure.
	minObservedTimeout = time.Second
)

// queryHealth observes the results of queries. It finds the outages that a probe
// misses, such as a store that can read and cannot write.
type queryHealth struct {
	coverageEscalationCount prometheus.Counter

	mutex sync.Mutex
	// nodeFailures omits each GatherError.
	allFailures, nodeFailures failureRun
}

// failureRun is a series of failed queries without an answer between them.
type failureRun struct {
	count           int
	firstAt, lastAt time.Time
	lastErr         error
}

func (r *failureRun) add(err error) {
	if r.count == 0 || time.Since(r.lastAt) > outageExpiry {
		r.count, r.firstAt = 0, time.Now()
	}
	r.count, r.lastAt, r.lastErr = r.count+1, time.Now(), err
}

func newQueryHealth(metrics prometheus.Registerer) *queryHealth {
	return &queryHealth{coverageEscalationCount: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "oncopool_coverage_escalations_total", Help: "Answers that escalated because sites were missing or refused.",
	})}
}

func (h *queryHealth) recordResult(timeout time.Duration, record *answer.Record, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case err == nil:
		h.allFailures, h.nodeFailures = failureRun{}, failureRun{}
		if time.Since(record.Inputs.CreatedAt) > 2*client.MaxTimeout { // the repeat of a saved query
			return
		}
		if backend.LacksCoverage(record) {
			h.coverageEscalationCount.Inc()
		}
	case errors.Is(err, backend.ErrUnavailable) && timeout >= minObservedTimeout:
		h.allFailures.add(err)
		if _, isGatherError := errors.AsType[backend.GatherError](err); !isGatherError {
			h.nodeFailures.add(err)
		}
	}
}

// checkOutage takes one of the runs of h.
func (h *queryHealth) checkOutage(run *failureRun) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if run.count < minOutageFailureCount || run.lastAt.Sub(run.firstAt) < minOutageDuration || time.Since(run.lastAt) > outageExpiry {
		return nil
	}
	return fmt.Errorf("the last %d queries failed: %w", run.count, run.lastErr)
}

// checkReady returns why every query gets status 503, or nil.
func (s *server) checkReady() error {
	if err := cmp.Or(s.CheckSettings(), s.authenticator.CheckReady()); err != nil {
		return err
	}
	return s.health.checkOutage(&s.health.nodeFailures)
}

// getStatus returns the backend's view of the network, with what the recent queries show.
func (s *server) getStatus(role auth.Role) client.NetworkStatus {
	view := s.Backend.GetStatus()
	status.AssessView(&view, time.Now())
	if role != auth.RoleAuditor {
		status.HideEscalations(&view)
	}
	if err := cmp.Or(s.checkReady(), s.health.checkOutage(&s.health.allFailures)); err != nil {
		view.Problem = "coordinator " + s.Name + " cannot answer queries: " + err.Error()
	}
	return view
}
