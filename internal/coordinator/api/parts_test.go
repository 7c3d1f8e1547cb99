package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

const partGatherTime, partSaveTime = 100 * time.Millisecond, 40 * time.Millisecond

// newSavingFixture proposes answers without a packet, so that a consultation takes every step. After partSaveTime it saves the result of choose.
func newSavingFixture(t *testing.T, choose func(query backend.Query, proposed *answer.Record) (*answer.Record, error)) *fixture {
	f := newFixture(t, config.Network{})
	return useGatheringBackend(t, f, gatheringBackend{
		getLatency: func(backend.Query) time.Duration { return partGatherTime },
		save: func(_ context.Context, query backend.Query) (*answer.Record, error) {
			proposed := buildRecordWithoutPackets(query)
			if _, err := query.PrepareSave(proposed); err != nil {
				return nil, err
			}
			time.Sleep(partSaveTime)
			chosen, err := choose(query, proposed)
			f.backend.mutex.Lock()
			defer f.backend.mutex.Unlock()
			if err == nil {
				f.backend.records[query.ID] = chosen
			}
			return chosen, err
		},
	})
}

// requireSavedIDs waits for any part that is still running.
func requireSavedIDs(t *testing.T, f *fixture, expected ...string) {
	t.Helper()
	time.Sleep(time.Minute)
	if actual := slices.Sorted(maps.Keys(f.backend.records)); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		t.Errorf("the saved ids are %q, expected %q", actual, expected)
	}
}

const narrowQuery = `{"query_id": "q", "profile": {"cancer_type": "LUAD", "stage": "IV", "line": 2, "biomarkers": [{"gene": "BRAF", "variant": "V600E"}]}}`

var exactIDs = []string{"q", "q:alive_12m", "q:no_next_treatment_6m"}

func TestSeriesOfAnEarlierMethodTakesEachStepAndReadsAlike(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSavingFixture(t, func(_ backend.Query, proposed *answer.Record) (*answer.Record, error) { return proposed, nil })
		first := f.expect(http.StatusOK, f.gateway, postConsultation, narrowQuery, `"is_incomplete":false`).Body.String()
		if stepCount := len(f.backend.records) - len(exactIDs); stepCount < 2 {
			t.Errorf("the consultation saved %d steps, expected at least 2", stepCount)
		}
		f.expect(http.StatusOK, f.gateway, "GET /v1/queries/q/consultation", "", first)
	})
}

func TestConsultationFollowsTheSavedAnswerAndNotItsProposal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Another coordinator has heard enough patients, and wins the race for each id.
		f := newSavingFixture(t, func(query backend.Query, _ *answer.Record) (*answer.Record, error) { return buildRecord(query), nil })
		first := f.expect(http.StatusOK, f.gateway, postConsultation, narrowQuery, `"is_incomplete":false`, `"steps":[]`).Body.String()
		requireSavedIDs(t, f, exactIDs...)
		f.expect(http.StatusOK, f.gateway, "GET /v1/queries/q/consultation", "", first)
	})
}

func TestLoserOfARaceAsksNoBroaderQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var broaderCount atomic.Int64
		f := useGatheringBackend(t, newFixture(t, config.Network{}), gatheringBackend{
			getLatency: func(query backend.Query) time.Duration {
				if !slices.Contains(exactIDs, query.ID) {
					broaderCount.Add(1)
				}
				return partGatherTime
			},
			// The proposal has one packet and a late holder, which are too few. Another coordinator has heard enough patients, and wins.
			save: func(_ context.Context, query backend.Query) (*answer.Record, error) {
				inputs := buildRecord(query).Inputs
				inputs.Sites = []evidence.SiteResult{inputs.Sites[1], inputs.Sites[3]}
				inputs.Sites[0].Reason, inputs.Sites[0].Bound = evidence.ReasonLate, 4
				for index := range 10 {
					inputs.Sites = append(inputs.Sites, evidence.SiteResult{Name: fmt.Sprint("t", index), Reply: evidence.Reply{State: evidence.Abstained}})
				}
				_, err := query.PrepareSave(answer.NewRecord(inputs, answer.Decide(inputs), "stable"))
				time.Sleep(partSaveTime)
				return buildRecord(query), err
			},
		})
		f.expect(http.StatusOK, f.gateway, postConsultation, narrowQuery, `"is_incomplete":false`, `"steps":[]`)
		if count := broaderCount.Load(); count > 0 {
			t.Errorf("the sites were asked %d broader queries, expected none", count)
		}
	})
}

func TestNothingIsSavedOrReturnedAfterAFailedSave(t *testing.T) {
	for savedCount, expectedStatus := range []int{http.StatusServiceUnavailable, http.StatusOK, http.StatusOK} {
		synctest.Test(t, func(t *testing.T) {
			var savedIDs []string
			failureCount := 0
			f := newSavingFixture(t, func(query backend.Query, proposed *answer.Record) (*answer.Record, error) {
				switch {
				case slices.Contains(exactIDs[1:], query.ID):
				case len(savedIDs) < savedCount || failureCount > 0:
					savedIDs = append(savedIDs, query.ID)
				default:
					failureCount++
					return nil, markUnavailable(errors.New("no quorum"))
				}
				return proposed, nil
			})
			if expectedStatus != http.StatusOK {
				f.expect(expectedStatus, f.gateway, postConsultation, narrowQuery)
				requireSavedIDs(t, f)
				return
			}
			response := f.expect(expectedStatus, f.gateway, postConsultation, narrowQuery, `"is_incomplete":true`)
			var actual consultation.Consultation
			require.NoError(t, json.Unmarshal(response.Body.Bytes(), &actual))
			if !slices.Equal(actual.ListQueryIDs(), savedIDs) {
				t.Errorf("the consultation has the queries %q, expected the saved %q", actual.ListQueryIDs(), savedIDs)
			}
			requireSavedIDs(t, f, slices.Concat(savedIDs[:savedCount], exactIDs[1:])...)
		})
	}
}
