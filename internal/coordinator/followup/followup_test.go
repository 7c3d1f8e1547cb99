package followup_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/coordinator/followup"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestReturnOfTheHolderSavesOneLinkedAnswer(t *testing.T) {
	runNetwork(t, 3, func(t *testing.T, n *network) {
		first := n.submitQuery("q", true)
		n.expectStateAfterAMinute("q", client.FollowUpPending)
		n.expectAttemptCount(0, 0)
		n.setAbsence(evidence.ReasonNone, 0)
		state := n.expectStateAfterAMinute("q", client.FollowUpChanged)
		further := decodeBody[client.Answer](t, n.sendRequest(http.StatusOK, n.token, "GET /v1/queries/"+state.QueryID, ""))
		if further.Status != client.StatusSuggestion || len(further.Included) != holderCount {
			t.Errorf("the further answer has the status %q and %d packets", further.Status, len(further.Included))
		}
		if !bytes.Equal(n.submitQuery("q", true), first) || n.expectStateAfterAMinute("q", client.FollowUpChanged).QueryID != state.QueryID {
			t.Error("a repeated submission changed the first answer or its follow-up")
		}
		n.expectAttemptCount(1, 1)
		if principal := n.attempts[0].Principal; principal.Requester() != "north/lee" || principal.Unlimited {
			t.Errorf("the sites were asked for %+v", principal)
		}
		listed := decodeBody[struct{ Answers []client.RecentAnswer }](t, n.sendRequest(http.StatusOK, n.token, "GET /v1/recent-answers", "")).Answers
		if len(listed) != 2 || listed[0].FollowUps[0].QueryID != listed[1].QueryID || listed[1].FollowUpOf != "q" {
			t.Errorf("the recent answers are %+v, expected both answers with their links", listed)
		}
	})
}

// Earlier releases hid the opening of some follow-ups from the workers of network version 4, and ended them for those.
func TestFollowUpWithTheIndexNamesOfAMixedNetworkIsCompleted(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		n.submitQuery("plain", true)
		n.submitQuery("hidden", false)
		plainName := require.Value(n.store.ListIndex(t.Context(), "follow-up/request/", 1))[0]
		shardIndex := xxhash.Sum64String("hidden") % 64
		write := n.store.Begin(t.Context(), "follow-up/write/hidden")
		write.SetIndexNames(
			"follow-up/request/hidden//ended/earlier-release",
			strings.Replace(plainName, "/plain/", "/hidden/", 1),
			fmt.Sprintf("follow-up/log/%02d/%x/c/hidden/o", shardIndex, math.MaxInt64-time.Now().UnixMilli()))
		require.Value(write.Commit(t.Context(), kv.Value{Body: []byte{1}}))
		n.expectState("hidden", client.FollowUpPending)
		n.setAbsence(evidence.ReasonNone, 0)
		time.Sleep(time.Minute)
		n.expectAttemptCount(2, 2)
	})
}

func TestRenamedTherapyIsNoChange(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		const smallHolder = holderCount
		n.runLocked(func() { n.sites[smallHolder].patientCount = 8 })
		n.setAbsence(evidence.ReasonNone, 0)
		n.setAbsence(evidence.ReasonOffline, smallHolder)
		first := decodeBody[client.Answer](t, n.submitQuery("q", true))
		therapies := append(eligibility.DefaultTherapies(), eligibility.Therapy{Name: "house_protocol"})
		therapies[0].Name, therapies[0].FormerName = "renamed", therapies[0].Name
		require.Equal(t, first.Ranking[0].Therapy, therapies[0].FormerName)
		n.definitions.Store(definitions.NewSet(definition.NewDefinition(therapies, vocabulary.BuiltinVocabulary(), client.EndpointResponse)))
		n.setAbsence(evidence.ReasonNone, smallHolder)
		require.Equal(t, n.expectStateAfterAMinute("q", client.FollowUpUnchanged).Therapies[0], "renamed")
	})
}

func TestUnchangedEscalationSaysThatItNowHasFigures(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		for index := range n.sites {
			n.runLocked(func() { n.sites[index].isTied = true })
		}
		n.submitQuery("q", true)
		n.setAbsence(evidence.ReasonNone, 0)
		if state := n.expectStateAfterAMinute("q", client.FollowUpUnchanged); !strings.Contains(state.Message, "now has figures") {
			t.Errorf("the message is %q", state.Message)
		}
	})
}

func TestOnlyARequestedAndUsefulFollowUpIsPending(t *testing.T) {
	runNetwork(t, 1, func(_ *testing.T, n *network) {
		n.submitQuery("unrequested", false)
		n.submitQuery("version-3", true)
		n.setAbsence(evidence.ReasonBudgetExhausted, 0)
		n.submitQuery("budget", true)
		n.setAbsence(evidence.ReasonPaused, 0)
		n.submitQuery("paused", true)
		n.expectStateAfterAMinute("paused", client.FollowUpPending)
		n.setAbsence(evidence.ReasonNone, 0)
		n.submitQuery("unrelated", true)
		n.expectStateAfterAMinute("paused", client.FollowUpChanged)
		for _, queryID := range []string{"unrequested", "version-3", "budget", "unrelated"} {
			n.expectState(queryID, client.FollowUpNone)
		}
		n.expectAttemptCount(1, 1)
	})
}

func TestOnlyTheSubmitterCanRequestAFollowUpLater(t *testing.T) {
	runNetwork(t, 1, func(_ *testing.T, n *network) {
		const route = "GET /v1/queries/q/follow-up"
		n.sendRequest(http.StatusNotFound, n.token, route, "")
		n.submitQuery("q", false)
		colleague := n.issueToken(auth.Principal{Hospital: "north", Subject: "kim", Role: auth.RoleClinician})
		outsider := n.issueToken(auth.Principal{Hospital: "south", Subject: "lee", Role: auth.RoleClinician})
		n.sendRequest(http.StatusOK, colleague, "POST /v1/queries", formatQuery("q", true))
		n.sendRequest(http.StatusConflict, outsider, "POST /v1/queries", formatQuery("q", true))
		n.sendRequest(http.StatusForbidden, outsider, route, "")
		n.sendRequest(http.StatusOK, colleague, route, "")
		n.sendRequest(http.StatusOK, n.issueToken(auth.Principal{Hospital: "west", Subject: "ray", Role: auth.RoleAuditor}), route, "")
		time.Sleep(3 * time.Minute)
		n.expectState("q", client.FollowUpNone)
		n.submitQuery("q", true)
		n.expectState("q", client.FollowUpPending)
		n.setAbsence(evidence.ReasonNone, 0)
		n.expectStateAfterAMinute("q", client.FollowUpChanged)
	})
}

func TestRequestSurvivesACrashBeforeTheResponse(t *testing.T) {
	runNetwork(t, 1, func(_ *testing.T, n *network) {
		queryID := strings.Repeat("q", 128)
		n.runLocked(func() { n.errorAfterSave = backend.ErrUnavailable })
		n.sendRequest(http.StatusServiceUnavailable, n.token, "POST /v1/queries", formatQuery(queryID, true))
		n.killCoordinator("c0")
		n.startCoordinator("c1")
		n.setAbsence(evidence.ReasonNone, 0)
		state := n.expectStateAfterAMinute(queryID, client.FollowUpChanged)
		n.sendRequest(http.StatusOK, n.token, "GET /v1/queries/"+state.QueryID, "")
		n.expectAttemptCount(1, 1) // although its worker did not learn of the save either
	})
}

func TestUnheardHolderDoesNotUseUpTheFollowUp(t *testing.T) {
	runNetwork(t, 1, func(_ *testing.T, n *network) {
		n.submitQuery("q", true)
		n.setAbsence(evidence.ReasonLate, 0)
		time.Sleep(20 * time.Minute)
		n.expectAttemptCount(10, 30)
		n.setAbsence(evidence.ReasonOffline, 0)
		n.expectStateAfterAMinute("q", client.FollowUpPending)
		n.setAbsence(evidence.ReasonLate, 1)
		n.setAbsence(evidence.ReasonNone, 0)
		n.expectStateAfterAMinute("q", client.FollowUpPending)
		n.setAbsence(evidence.ReasonNone, 1)
		n.expectStateAfterAMinute("q", client.FollowUpChanged)
	})
}

func TestNoSiteIsAskedUntilTheCoverageCanBeMet(t *testing.T) {
	runNetwork(t, 1, func(_ *testing.T, n *network) {
		const smallHolder = holderCount
		n.runLocked(func() { n.sites[smallHolder].patientCount = 8 })
		n.setAbsence(evidence.ReasonOffline, 1, smallHolder, 10, 11, 12)
		n.submitQuery("q", true)
		for _, siteIndex := range []int{0, 1} {
			n.setAbsence(evidence.ReasonNone, siteIndex)
			n.expectStateAfterAMinute("q", client.FollowUpPending)
		}
		n.expectAttemptCount(0, 0)
		n.setAbsence(evidence.ReasonNone, 10) // it completes the site coverage
		n.expectStateAfterAMinute("q", client.FollowUpChanged)
		n.expectAttemptCount(2, 2) // the first suggestion waits briefly for smallHolder
	})
}

// In a gap of many sites, no single attempt hears them all.
func TestSiteThatHasReturnedIsNotAwaitedForBeingLate(t *testing.T) {
	for absence, expectedState := range map[evidence.Reason]string{evidence.ReasonLate: client.FollowUpUnchanged, evidence.ReasonOffline: client.FollowUpPending} {
		t.Run(absence.String(), func(t *testing.T) {
			runNetwork(t, 1, func(_ *testing.T, n *network) {
				const firstHolder, secondHolder = holderCount, holderCount + 1
				n.runLocked(func() { n.sites[firstHolder].patientCount, n.sites[secondHolder].patientCount = 8, 8 })
				n.setAbsence(evidence.ReasonNone, 0)
				n.setAbsence(evidence.ReasonOffline, firstHolder, secondHolder)
				n.submitQuery("q", true)
				n.setAbsence(evidence.ReasonNone, firstHolder)
				n.expectStateAfterAMinute("q", client.FollowUpPending)
				n.setAbsence(absence, firstHolder)
				n.setAbsence(evidence.ReasonNone, secondHolder)
				n.expectStateAfterAMinute("q", expectedState)
			})
		})
	}
}

func TestFiguresWithoutASuggestionWaitOnlyBrieflyForOtherSites(t *testing.T) {
	runNetwork(t, 1, func(_ *testing.T, n *network) {
		const smallHolder = holderCount
		for index := range n.sites {
			n.runLocked(func() { n.sites[index].isTied = true })
		}
		n.runLocked(func() { n.sites[smallHolder].patientCount = 48 })
		n.setAbsence(evidence.ReasonOffline, smallHolder)
		n.submitQuery("q", true)
		n.setAbsence(evidence.ReasonNone, 0)
		n.expectStateAfterAMinute("q", client.FollowUpUnchanged)
		n.expectAttemptCount(2, 2)
	})
}

func TestFollowUpWaitsForEverySiteThatCouldChangeTheResult(t *testing.T) {
	for name, endWait := range map[string]func(*network){
		"return":      func(n *network) { n.setAbsence(evidence.ReasonNone, 1) },
		"final hours": func(n *network) { n.advanceClock(followup.Lifetime - time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, func(t *testing.T, n *network) {
				// Sites 0 and 1 hold under 10% of the patients, but figures need three packets.
				for index, patientCount := range []int32{8, 8, 400, 0, 0, 0} {
					n.runLocked(func() { n.sites[index].patientCount = patientCount })
				}
				n.setAbsence(evidence.ReasonOffline, 1)
				if first := decodeBody[client.Answer](t, n.submitQuery("q", true)); first.Reasons[0] != "decisive_site_missing" || first.Reasons[1] != "too_few_sites" {
					t.Fatalf("the reasons of the first answer are %q", first.Reasons)
				}
				n.setAbsence(evidence.ReasonNone, 0)
				n.expectStateAfterAMinute("q", client.FollowUpPending)
				endWait(n)
				n.expectStateAfterAMinute("q", map[string]string{"return": client.FollowUpChanged, "final hours": client.FollowUpUnchanged}[name])
				n.expectAttemptCount(2, 2)
			})
		})
	}
}

// advanceClock skips time, during which the coordinator is down.
func (n *network) advanceClock(duration time.Duration) {
	n.killCoordinator("c0")
	n.clockOffset.Add(int64(duration))
	n.startCoordinator("c0")
}

func TestClockStepStrandsNoFollowUp(t *testing.T) {
	for name, stepClock := range map[string]func(*network){
		"forward, just after the request": func(n *network) {
			time.Sleep(time.Minute)
			n.submitQuery("q", true)
			n.clockOffset.Add(int64(3 * time.Hour))
		},
		"past the expiry and back": func(n *network) {
			n.submitQuery("q", true)
			n.expectStateAfterAMinute("q", client.FollowUpPending)
			n.clockOffset.Add(int64(followup.Lifetime))
			time.Sleep(time.Minute)
			n.clockOffset.Store(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, func(_ *testing.T, n *network) {
				stepClock(n)
				n.setAbsence(evidence.ReasonNone, 0)
				n.expectStateAfterAMinute("q", client.FollowUpChanged)
			})
		})
	}
}

func TestFollowUpExpires(t *testing.T) {
	for name, endFollowUp := range map[string]func(*testing.T, *network){
		"after seven days": func(_ *testing.T, n *network) { n.clockOffset.Add(int64(followup.Lifetime)) },
		"with a revocation": func(t *testing.T, n *network) {
			require.Value(auth.RevokeToken(t.Context(), n.store, auth.ComputeTokenID(n.token)))
		},
		"with a block": func(t *testing.T, n *network) {
			require.NoError(t, auth.SetBlocked(t.Context(), n.store, "North/LEE", true))
		},
		"with the tokens that a restore deletes": func(t *testing.T, n *network) {
			_, _, err := n.store.CompareAndSwap(t.Context(), kv.RestoreKey, 0, []byte{1})
			require.NoError(t, err)
			time.Sleep(auth.MaxRevocationDelay)
			n.setAbsence(evidence.ReasonNone, 0)
			time.Sleep(time.Minute)
			require.Value(auth.ResumeAccess(t.Context(), n.store))
		},
		"with a definition that refuses the profile": func(_ *testing.T, n *network) { n.definitions.Store(newDefinitions()) },
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, func(t *testing.T, n *network) {
				n.submitQuery("q", true)
				n.expectStateAfterAMinute("q", client.FollowUpPending)
				endFollowUp(t, n)
				time.Sleep(auth.MaxRevocationDelay)
				n.setAbsence(evidence.ReasonNone, 0)
				n.token = n.issueToken(auth.Principal{Hospital: "north", Subject: "kim", Role: auth.RoleClinician})
				n.expectStateAfterAMinute("q", client.FollowUpExpired)
				_ = auth.SetBlocked(t.Context(), n.store, "north/lee", false) // fails in the cases without a block
				n.expectStateAfterAMinute("q", client.FollowUpExpired)
				n.expectAttemptCount(0, 0)
			})
		})
	}
}

func TestFollowUpUsesTheCurrentDefinition(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		n.submitQuery("q", true)
		n.definitions.Store(newDefinitions("house_protocol", "second_protocol"))
		n.setAbsence(evidence.ReasonNone, 0)
		n.expectStateAfterAMinute("q", client.FollowUpChanged)
		if n.attempts[0].Definition != n.definitions.Load().Active {
			t.Error("the sites were asked under a definition that they no longer serve")
		}
	})
}

func TestClientsAnswerIsNeverTakenForTheFollowUp(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		n.submitQuery("q", true)
		n.setAbsence(evidence.ReasonLate, 0)
		n.expectStateAfterAMinute("q", client.FollowUpPending)
		var takenID string
		n.runLocked(func() { takenID = n.attempts[0].ID })
		n.submitQuery(takenID, false)
		n.expectState("q", client.FollowUpPending)
		n.setAbsence(evidence.ReasonNone, 0)
		if n.expectStateAfterAMinute("q", client.FollowUpChanged).QueryID == takenID {
			t.Errorf("the follow-up has the client's id %q", takenID)
		}
	})
}

func TestConsultationFollowsUpItsBroaderQuery(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		expectLinks := func(route, body, expectedState string) {
			t.Helper()
			states := decodeBody[consultation.Consultation](t, n.sendRequest(http.StatusOK, n.token, route, body)).FollowUps
			if len(states) != 1 || states[0].FirstQueryID != "q:any_line" || states[0].State != expectedState {
				t.Errorf("%s: the follow-ups are %+v, expected q:any_line as %s", route, states, expectedState)
			}
		}
		const body = `{"query_id": "q", "follow_up": true, "profile": {"cancer_type": "LUAD", "line": 2}}`
		expectLinks("POST /v1/consultations", body, client.FollowUpPending)
		n.setAbsence(evidence.ReasonNone, 0)
		n.expectStateAfterAMinute("q", client.FollowUpNone)
		expectLinks("POST /v1/consultations", body, client.FollowUpChanged)
		expectLinks("GET /v1/queries/q/consultation", "", client.FollowUpChanged)
		n.expectAttemptCount(1, 1)
	})
}

func TestBacklogIsPacedAndSurvivesFailingCoordinators(t *testing.T) {
	runNetwork(t, 5, func(t *testing.T, n *network) {
		const queryCount, maxRate = 1000, 64
		for index := range queryCount {
			n.submitQuery(fmt.Sprint("q", index), true)
		}
		n.runLocked(func() { n.isOverloaded = true })
		n.setAbsence(evidence.ReasonNone, 0)
		n.expectStateAfterAMinute("q0", client.FollowUpPending)
		n.runLocked(func() { n.isOverloaded = false })
		time.Sleep(4 * time.Second)
		n.expectAttemptCount(3*maxRate, 4*maxRate)
		n.killCoordinator("c0")
		n.killCoordinator("c1")
		n.runLocked(func() { n.coordinators["c2"].isUnready = true })
		time.Sleep(12 * time.Second)
		n.startCoordinator("c0")
		time.Sleep(time.Minute)
		for index := range queryCount {
			n.expectState(fmt.Sprint("q", index), client.FollowUpChanged)
		}
		if len(n.records) != 2*queryCount {
			t.Errorf("%d answers are saved, expected %d", len(n.records), 2*queryCount)
		}
	})
}

func TestReadsOfTheStoreDoNotGrowWithTheCoordinators(t *testing.T) {
	runNetwork(t, 200, func(t *testing.T, n *network) {
		time.Sleep(15 * time.Second)
		n.store.listCount.Store(0)
		n.submitQuery("q", true)
		if count := n.store.listCount.Load(); count != 0 {
			t.Errorf("the submission read the index %d times", count)
		}
		time.Sleep(20 * time.Second)
		if count := n.store.listCount.Load(); count != 2*64 {
			t.Errorf("the index was read %d times in 20 s, expected twice for each of 64 shards", count)
		}
	})
}

// writeCounter counts the writes that a store client begins.
type writeCounter struct {
	kv.Client
	writeCount int
}

func (c *writeCounter) Begin(ctx context.Context, key string) kv.Write {
	c.writeCount++
	return c.Client.Begin(ctx, key)
}

// The store also lists a name that a failed write has left on one node, so a listed request may not be durable.
func TestRepeatedRequestIsWrittenAgainUnderItsFirstGrant(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		n.submitQuery("q", true)
		store := &writeCounter{Client: n.store}
		authenticator := require.Value(auth.NewAuthenticator(t.Context(), n.store, "other", "", nil, slog.New(slog.DiscardHandler)))
		service := followup.Service{Store: store, Backend: n, Authenticator: authenticator, GetDefinitions: n.definitions.Load, GetTime: time.Now}
		synctest.Wait()
		state := require.Value(service.AddRequest(t.Context(), require.Value(n.Get(t.Context(), "q")), auth.Grant{}))
		require.Equal(t, state.State, client.FollowUpPending)
		require.Equal(t, store.writeCount, 1)
		require.Equal(t, len(require.Value(n.store.ListIndex(t.Context(), "follow-up/request/", 10))), 1)
	})
}
