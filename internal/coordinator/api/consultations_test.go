package api

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

// gatheringBackend follows the contract of Query, and takes getLatency for each new query.
type gatheringBackend struct {
	*fakeBackend
	getLatency func(backend.Query) time.Duration
	// save is nil, or replaces fakeBackend.Submit.
	save func(context.Context, backend.Query) (*answer.Record, error)
}

func (b gatheringBackend) Submit(ctx context.Context, query backend.Query) (*answer.Record, error) {
	if record, err := b.Get(ctx, query.ID); err == nil {
		return record, nil
	}
	ctx, cancel := context.WithTimeout(ctx, query.Timeout)
	defer cancel()
	select {
	case <-time.After(b.getLatency(query)):
	case <-ctx.Done():
	}
	if err := ctx.Err(); err != nil {
		return nil, markUnavailable(err)
	}
	if b.save != nil {
		return b.save(ctx, query)
	}
	return b.fakeBackend.Submit(ctx, query)
}

func newGatheringFixture(t *testing.T, getLatency func(backend.Query) time.Duration) *fixture {
	return useGatheringBackend(t, newFixture(t, config.Network{}), gatheringBackend{getLatency: getLatency})
}

func useGatheringBackend(t *testing.T, f *fixture, gathering gatheringBackend) *fixture {
	gathering.fakeBackend = f.backend
	for index := range f.handlers {
		f.handlers[index] = require.Value(NewHandler(t.Context(), Options{
			Backend: gathering, GetDefinitions: getDefaultDefinitions, Store: f.store,
			Network: &config.Network{}, Logger: slog.New(slog.DiscardHandler),
		}))
	}
	synctest.Wait()
	return f
}

const postConsultation = "POST /v1/consultations"

func TestConsultationReturnsItsSavedPartsByTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		latency := 4 * time.Second
		f := newGatheringFixture(t, func(query backend.Query) time.Duration {
			if strings.HasSuffix(query.ID, ":alive_12m") {
				return latency
			}
			return time.Second
		})
		startedAt := time.Now()
		f.expect(http.StatusOK, f.gateway, postConsultation, formatQuery("q", "V600E"), `"is_incomplete":true`)
		if elapsed := time.Since(startedAt); elapsed > client.MaxTimeout {
			t.Errorf("the consultation took %v, expected at most %v", elapsed, client.MaxTimeout)
		}
		latency = 2 * time.Second
		f.expect(http.StatusOK, f.gateway, postConsultation, formatQuery("q", "V600E"), `"is_incomplete":false`)
	})
}

func TestLoserOfARaceSavesNoDerivedID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatheringFixture(t, func(query backend.Query) time.Duration {
			if query.Principal.Hospital == "south" && query.ID == "q" {
				return time.Second
			} else if query.Principal.Hospital == "south" {
				return 0
			}
			return time.Second / 4
		})
		done := make(chan struct{})
		go func() {
			defer close(done)
			f.expect(http.StatusConflict, f.outsider, postConsultation, formatQuery("q", "V600E"))
		}()
		synctest.Wait()
		f.expect(http.StatusOK, f.gateway, postConsultation, formatQuery("q", "V600E"), `"is_incomplete":false`)
		<-done
	})
}

func TestConflictingIDSavesNoDerivedID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatheringFixture(t, func(backend.Query) time.Duration { return 0 })
		f.expect(http.StatusOK, f.gateway, "POST /v1/queries", formatQuery("q", "V600E"))
		f.expect(http.StatusConflict, f.gateway, postConsultation, formatQuery("q", "V600K"))
		synctest.Wait()
		f.expect(http.StatusOK, f.gateway, postConsultation, formatQuery("q", "V600E"), `"is_incomplete":false`)
	})
}
