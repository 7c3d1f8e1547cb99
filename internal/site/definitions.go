package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/versions"
)

// definitionDeferralTimeout bounds how long a site that cannot complete a reconciliation defers the requests under a definition that it lacks.
const definitionDeferralTimeout = 2 * time.Minute

// definitionProgress tracks how far the site has followed a change of the definition.
type definitionProgress struct {
	mutex sync.Mutex
	// announced is the last state that a relay sent.
	announced wire.DefinitionState
	// reconciled is the state of the last reconciliation that needs no retry.
	reconciled wire.DefinitionState
	// firstDeferredAt is the time of the first deferral since reconciled changed, or zero.
	firstDeferredAt time.Time
}

func (p *definitionProgress) recordReconciled(state wire.DefinitionState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if state != p.reconciled {
		p.reconciled, p.firstDeferredAt = state, time.Time{}
	}
}

// isDefinitionChanging reports whether the site lacks the definition with id only because a change is in progress,
// so that a retry of the query will get a packet: the site has yet to build under id, or the network has just left it.
func (s *site) isDefinitionChanging(id wire.DefinitionID, now time.Time) bool {
	progress := &s.definitionProgress
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if s.current.Load().findDefinition(id) != nil { // a reconciliation has ended since the caller's lookup
		return true
	}
	state := s.definitions.Load().State
	hasFailed := id == state.Active.ID && state.Active == progress.reconciled.Active
	if hasFailed || !state.Contains(id) && !progress.announced.Contains(id) {
		return false
	}
	if progress.firstDeferredAt.IsZero() {
		progress.firstDeferredAt = now
	}
	return now.Sub(progress.firstDeferredAt) < definitionDeferralTimeout
}

// handleDefinitionState takes the payload of a wire.KindDefinitionState message.
func (s *site) handleDefinitionState(payload []byte) {
	var state wire.DefinitionState
	if wire.Unmarshal(payload, &state) != nil || state != s.definitions.Load().State {
		s.requestReconcile()
	}
	s.definitionProgress.mutex.Lock()
	defer s.definitionProgress.mutex.Unlock()
	s.definitionProgress.announced = state
}

func (s *streams) newDefinitionReader(ctx context.Context) func(wire.DefinitionKey) ([]byte, error) {
	return func(key wire.DefinitionKey) ([]byte, error) {
		return callStore[[]byte](ctx, s, uploadTimeout, wire.KindReadDefinition, key)
	}
}

// followDefinitions makes s.definitions those of state, which comes from the store.
func (s *site) followDefinitions(ctx context.Context, state wire.DefinitionState) error {
	previous := s.definitions.Load()
	if state == previous.State && s.areDefinitionsSaved {
		return nil
	}
	set, err := previous.Resolve(state, s.streams.newDefinitionReader(ctx))
	if state.Next != previous.State.Next || state.Spread != previous.State.Spread {
		// The delay spreads the catalogs' uploads, and the rebuilds of the sites that share a host.
		delay := rand.N(max(state.Spread, 1))
		s.prepareNextAt = time.Now().Add(delay)
		time.AfterFunc(delay, s.requestReconcile)
	}
	s.definitions.Store(set)
	if set.State != previous.State {
		s.recordSwitch()
	}
	if err == nil {
		err = versions.WriteDefinitions(s.cfg, set)
	}
	s.areDefinitionsSaved = err == nil
	return err
}

// rebuildVersions makes s.loaded serve the active definition and, once that is due, the next
// one. It also adds the sections. nextErr concerns only the latter two, and the site then still serves the active definition.
func (s *site) rebuildVersions(ctx context.Context) (nextErr, err error) {
	set := s.definitions.Load()
	if err = s.rebuildVersion(ctx, set, set.Active); err != nil {
		return nil, err
	}
	// A starting site first serves the active definition, and the next reconciliation builds the rest.
	isStarting := !s.hasBuiltActiveVersion
	s.hasBuiltActiveVersion = true
	if isStarting && (s.loaded.NeedsSections() || !set.State.Next.IsZero()) {
		s.requestReconcile()
		return nil, nil
	}
	if set.State.Next.IsZero() {
		return s.addSections(ctx, set.Active), nil
	}
	if set.Other == nil || time.Now().Before(s.prepareNextAt) {
		return nil, nil
	}
	nextErr = s.rebuildVersion(ctx, set, set.Other)
	// An import between the rebuilds may have replaced the version of the active definition.
	return nextErr, s.rebuildVersion(ctx, set, set.Active)
}

// addSections waits while the site serves two definitions, which a further version would end, and while it is not enabled.
func (s *site) addSections(ctx context.Context, active *definitions.Loaded) error {
	if !s.loaded.NeedsSections() || s.loaded.Paired != nil || s.settings.GetMode(s.cfg) != control.ModeEnabled {
		return nil
	}
	rebuilt, err := s.versions.AddSections(ctx, s.loaded, &s.settings, active)
	if err != nil {
		return fmt.Errorf("add the sections of network version 4 to evidence version %d: %w", s.loaded.Number(), err)
	}
	s.loaded = rebuilt
	return nil
}

func (s *site) rebuildVersion(ctx context.Context, set *definitions.Set, required *definitions.Loaded) error {
	prepared, err := s.versions.Prepare(ctx, s.loaded, &s.settings, set, required)
	if prepared.Number() != s.loaded.Number() {
		if warning, _ := describeUnreadFindings(prepared.Version, required.Definition); warning != "" {
			s.logger.Warn("the vocabulary does not read every imported finding", "evidence_version", prepared.Number(), "warning", warning)
		}
	}
	s.loaded = prepared
	if errors.Is(err, disclosure.ErrUnknownTherapies) {
		return fmt.Errorf("%w: %w", node.ErrNeedsOperator, err)
	} else if err != nil {
		return fmt.Errorf("apply the officer's settings and the network's definition to evidence version %d: %w", s.loaded.Number(), err)
	}
	return nil
}

// checkActiveDefinition returns the error of the last reconciliation if the site serves no version under the network's active definition.
func (s *site) checkActiveDefinition() error {
	cache, err := s.current.Load(), s.view.Load().err
	if cache == nil || err == nil {
		return nil
	}
	s.definitionProgress.mutex.Lock()
	activeID := cmp.Or(s.definitionProgress.announced.Active.ID, s.definitions.Load().Active.ID)
	s.definitionProgress.mutex.Unlock()
	if cache.findDefinition(activeID) != nil {
		return nil
	}
	return fmt.Errorf("the site has no evidence version under the network's definition, so it counts as missing: %w", err)
}
