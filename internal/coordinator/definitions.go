package coordinator

import (
	"context"
	"log/slog"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/definitionstore"
	"tolvera.example/oncopool/internal/coordinator/status"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	definitionPollInterval = 250 * time.Millisecond
	// switchDelay lets the relays load the last site's catalog.
	switchDelay = 2 * time.Second
	// retirementDelay outlasts every query that the store confirmed under the previous definition.
	retirementDelay = client.MaxTimeout + time.Second
)

// advanceDefinitions switches the network to a proposed definition once its sites are ready, and then retires
// the previous one. Every entry runs it, and a compare-and-swap lets one of them take each step.
func (s *services) advanceDefinitions(ctx context.Context, logger *slog.Logger) {
	var observed wire.DefinitionState
	var dueAt time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(s.endpoint.AlignDelay(definitionPollInterval)):
		}
		state := s.mirror.GetRoster().DefinitionState
		canAdvance, delay := !state.Previous.IsZero(), retirementDelay
		if !state.Next.IsZero() {
			canAdvance, delay = s.hasNetworkView() && s.checkReady() == nil && status.MeasurePreparation(s.entry.GetStatus().Sites).IsSufficient(), switchDelay
		}
		if !canAdvance || state != observed {
			observed, dueAt = state, time.Now().Add(delay)
		} else if time.Now().After(dueAt) {
			storeContext, cancel := context.WithTimeout(ctx, requestTimeout)
			if err := definitionstore.Advance(storeContext, s.entry.Store, state); err != nil {
				logger.Warn("the change of the definition did not advance; retrying", "error", err)
			}
			cancel()
		}
	}
}
