package coordinator

import (
	"context"
	"time"

	"tolvera.example/oncopool/internal/coordinator/mesh"
)

// drainPollInterval is how often a stopping entry checks for open requests of other coordinators.
const drainPollInterval = 50 * time.Millisecond

// startForwarded is mesh.Options.ServeRequest.
func (s *services) startForwarded(ctx context.Context, payload []byte, startedAt time.Time, respond func(mesh.Response)) (cancel func()) {
	ctx, cancel = context.WithCancel(ctx)
	go func() {
		defer cancel()
		respond(s.serveForwarded(ctx, payload, startedAt))
	}()
	return cancel
}

func (s *services) pollMesh() {
	health := s.entry.GetHealth()
	health.IsReady = health.IsReady && s.hasCatalogs() && (s.checkAPI == nil || s.checkAPI() == nil)
	s.mesh.Poll(health)
}

// hasNetworkView reports whether entry.GetStatus shows which sites are online.
func (s *services) hasNetworkView() bool { return s.mesh.IsEntry() && !s.mesh.ShouldForward() }

// isOverloaded reports whether the coordinator that would take a query has no capacity for a hedge.
func (s *services) isOverloaded() bool {
	if s.mesh.ShouldForward() {
		return s.mesh.AreEntriesOverloaded()
	}
	return s.entry.IsOverloaded() || s.mesh.GetHealth().HasManySlowQueries
}

// drainForwarded returns once the other coordinators' requests have ended, or after drainTimeout.
func (s *services) drainForwarded() {
	for deadline := time.Now().Add(drainTimeout); !s.mesh.IsDrained() && time.Now().Before(deadline); {
		time.Sleep(drainPollInterval)
	}
}
