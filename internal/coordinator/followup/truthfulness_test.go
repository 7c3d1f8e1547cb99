package followup_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestFollowUpOfAnUnrelatedQueryIsNotListed(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		n.submitQuery("q", false)
		n.sendRequest(http.StatusOK, n.token, "POST /v1/queries", `{"query_id": "q:c", "follow_up": true, "profile": {"cancer_type": "COAD"}}`)
		n.expectState("q:c", client.FollowUpPending)
		shown := decodeBody[consultation.Consultation](t, n.sendRequest(http.StatusOK, n.token, "GET /v1/queries/q/consultation", ""))
		require.Equal(t, len(shown.FollowUps), 0)
	})
}

func TestSiteThatReturnsAndRefusesDoesNotSpendTheFollowUp(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		n.submitQuery("q", true)
		n.setAbsence(evidence.ReasonBudgetExhausted, 0)
		n.expectStateAfterAMinute("q", client.FollowUpPending)
		n.setAbsence(evidence.ReasonNone, 0)
		if state := n.expectStateAfterAMinute("q", client.FollowUpChanged); !strings.HasSuffix(state.Message, "Returned: s00.") {
			t.Errorf("the message is %q, expected it to name s00", state.Message)
		}
	})
}

func TestFollowUpEndsWhenItsSitesHaveLeft(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		n.submitQuery("q", true)
		n.runLocked(func() { n.sites[0].hasLeft, n.sites[0].absence = true, evidence.ReasonNone })
		if state := n.expectStateAfterAMinute("q", client.FollowUpExpired); !strings.Contains(state.Message, "left the network") {
			t.Errorf("the message is %q", state.Message)
		}
	})
}

// Few sites find a difference between the therapies, so the suggestion depends on the one at leadIndex.
func TestChangeThatANewlyAbsentSiteCausesIsNotSaved(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		const leadIndex = 1
		for index := range 14 {
			n.runLocked(func() {
				n.sites[index] = fakeSite{patientCount: 64, absence: n.sites[index].absence, isTied: index > 3, isOneStratum: true}
			})
		}
		first := decodeBody[client.Answer](t, n.submitQuery("q", true))
		require.Equal(t, first.Status, client.StatusSuggestion)
		n.runLocked(func() { n.sites[0].isTied = true })
		n.setAbsence(evidence.ReasonOffline, leadIndex)
		n.setAbsence(evidence.ReasonNone, 0)
		n.expectStateAfterAMinute("q", client.FollowUpPending)
		n.expectAttemptCount(1, 1)
		n.setAbsence(evidence.ReasonNone, leadIndex)
		n.expectStateAfterAMinute("q", client.FollowUpUnchanged)
	})
}

func TestBlockEndsAFollowUpThatNobodyReadsMeanwhile(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		n.submitQuery("before", true)
		require.NoError(t, auth.SetBlocked(t.Context(), n.store, "north/lee", true))
		require.NoError(t, auth.SetBlocked(t.Context(), n.store, "north/lee", false))
		time.Sleep(auth.MaxRevocationDelay)
		n.submitQuery("after", true)
		n.setAbsence(evidence.ReasonNone, 0)
		n.expectStateAfterAMinute("before", client.FollowUpExpired)
		n.expectState("after", client.FollowUpChanged)
	})
}

func TestFollowUpAfterALostRaceForTheIDCompletes(t *testing.T) {
	runNetwork(t, 1, func(_ *testing.T, n *network) {
		loser := n.issueToken(auth.Principal{Hospital: "north", Subject: "kim", Role: auth.RoleClinician})
		n.runLocked(func() { n.errorAfterSave = backend.ErrUnavailable })
		n.sendRequest(http.StatusServiceUnavailable, loser, "POST /v1/queries", formatQuery("q", true))
		n.runLocked(func() { n.errorAfterSave, n.records["q"] = nil, nil })
		n.submitQuery("q", false)
		n.setAbsence(evidence.ReasonNone, 0)
		n.expectStateAfterAMinute("q", client.FollowUpNone)
		n.submitQuery("q", true)
		n.expectStateAfterAMinute("q", client.FollowUpChanged)
	})
}

func TestAnyCoordinatorThatReachesTheSiteCompletesTheFollowUp(t *testing.T) {
	runNetwork(t, 6, func(_ *testing.T, n *network) {
		const queryCount = 30
		for index := range queryCount {
			n.submitQuery(fmt.Sprint("q", index), true)
		}
		for index := range 5 {
			n.runLocked(func() {
				started := n.coordinators[fmt.Sprint("c", index)]
				started.hasFailedPath, started.isUnready = true, index%2 == 1
			})
		}
		n.setAbsence(evidence.ReasonNone, 0)
		time.Sleep(time.Minute)
		for index := range queryCount {
			n.expectState(fmt.Sprint("q", index), client.FollowUpChanged)
		}
	})
}

func TestThirdHolderCompletesTheFollowUpWithoutTheFourth(t *testing.T) {
	runNetwork(t, 1, func(_ *testing.T, n *network) {
		for index, patientCount := range []int32{8, 8, 400, 400, 0, 0} {
			n.runLocked(func() { n.sites[index].patientCount, n.sites[index].isOneStratum = patientCount, true })
		}
		n.setAbsence(evidence.ReasonOffline, 1)
		n.submitQuery("q", true)
		n.setAbsence(evidence.ReasonNone, 0)
		n.expectStateAfterAMinute("q", client.FollowUpChanged)
	})
}

func TestAbsentNearCopyIsAwaited(t *testing.T) {
	runNetwork(t, 1, func(_ *testing.T, n *network) {
		n.runLocked(func() { n.sites[0] = fakeSite{patientCount: 160, coveredCount: 80, absence: evidence.ReasonDuplicate} })
		n.submitQuery("q", true)
		n.expectStateAfterAMinute("q", client.FollowUpPending)
		n.setAbsence(evidence.ReasonNone, 0)
		n.expectStateAfterAMinute("q", client.FollowUpChanged)
	})
}

func TestReturnOfEitherExactCopyCompletesTheFollowUp(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		setCopies := func(absentIndex int, otherAbsence evidence.Reason) {
			n.runLocked(func() {
				n.sites[absentIndex] = fakeSite{patientCount: 80, coveredCount: 80, absence: evidence.ReasonDuplicate, duplicates: []string{formatSiteName(1 - absentIndex)}}
				n.sites[1-absentIndex] = fakeSite{patientCount: 80, absence: otherAbsence, duplicates: []string{formatSiteName(absentIndex)}}
			})
		}
		setCopies(1, evidence.ReasonOffline)
		n.submitQuery("q", true)
		n.expectStateAfterAMinute("q", client.FollowUpPending)
		setCopies(0, evidence.ReasonNone)
		if state := n.expectStateAfterAMinute("q", client.FollowUpChanged); !strings.HasSuffix(state.Message, "Returned: s01.") {
			t.Errorf("the message is %q, expected it to name s01", state.Message)
		}
	})
}

func TestHeardNearCopyNeedsNoFollowUp(t *testing.T) {
	runNetwork(t, 1, func(_ *testing.T, n *network) {
		n.runLocked(func() {
			n.sites[0] = fakeSite{patientCount: 160, coveredCount: 80, absence: evidence.ReasonDuplicate, isHeardDuplicate: true}
		})
		n.submitQuery("q", true)
		n.expectStateAfterAMinute("q", client.FollowUpNone)
	})
}

func TestHeardNearCopyDelaysNoFollowUp(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, n *network) {
		for index := range 14 {
			n.runLocked(func() {
				n.sites[index] = fakeSite{patientCount: 64, absence: n.sites[index].absence, isTied: index > 3, isOneStratum: true}
			})
		}
		n.runLocked(func() {
			n.sites[0] = fakeSite{patientCount: 8, absence: evidence.ReasonOffline, isTied: true, isOneStratum: true}
			n.sites[14] = fakeSite{patientCount: 160, coveredCount: 80, absence: evidence.ReasonDuplicate, isHeardDuplicate: true}
		})
		n.submitQuery("q", true)
		n.setAbsence(evidence.ReasonNone, 0)
		require.Equal(t, decodeBody[client.Answer](t, n.submitQuery("later", false)).MissingCouldChangeTop, true)
		if state := n.expectStateAfterAMinute("q", client.FollowUpUnchanged); !strings.HasSuffix(state.Message, "Returned: s00.") {
			t.Errorf("the message is %q, expected it to name only s00", state.Message)
		}
	})
}

func TestNearCopyThatReturnsAsADuplicateCompletesTheFollowUp(t *testing.T) {
	runNetwork(t, 1, func(_ *testing.T, n *network) {
		n.runLocked(func() { n.sites[0] = fakeSite{patientCount: 160, coveredCount: 80, absence: evidence.ReasonDuplicate} })
		n.submitQuery("q", true)
		n.runLocked(func() { n.sites[0].coveredCount, n.sites[0].isHeardDuplicate = 160, true })
		n.expectStateAfterAMinute("q", client.FollowUpChanged)
	})
}
