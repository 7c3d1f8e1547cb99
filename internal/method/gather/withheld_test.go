package gather

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/testbed/require"
)

func newOutdatedReply(patientCount, unsentBound int32) *evidence.Reply {
	reply := newReply(patientCount)
	reply.Packet.UnsentBound, reply.Retry = unsentBound, evidence.RetryIfDecisive
	return reply
}

// mergeReplies returns a gather in which a nil reply is pending.
func mergeReplies(bounds []int32, replies ...*evidence.Reply) *Gather {
	g, _ := newTestGather(bounds)
	for index, reply := range replies {
		if reply != nil {
			g.Merge(index, reply)
		}
	}
	return g
}

func TestOutdatedPacketStaysUnlessAFurtherRequestBringsABetterOne(t *testing.T) {
	refusal := &evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonRequesterLimit}
	for name, test := range map[string]struct {
		respond              func(*Gather)
		expectedPatientCount int32
	}{
		"a refusal":          {func(g *Gather) { g.Merge(0, refusal) }, 24},
		"no reply":           {func(*Gather) {}, 24},
		"the site goes down": {func(g *Gather) { g.SetMissing(0, evidence.ReasonOffline) }, 24},
		"the current packet": {func(g *Gather) { g.Merge(0, newReply(28)) }, 28},
	} {
		g := mergeReplies(make([]int32, 4), newOutdatedReply(24, 4), newReply(60), newReply(60), newReply(60))
		g.TryClose(false)
		if indexes := g.ReviseWithheld(make([]withholding.Demand, 1)); !slices.Equal(indexes, []int{0}) || g.CountPending() != 1 {
			t.Fatalf("%s: the sites %v are asked again, expected site 0", name, indexes)
		}
		test.respond(g)
		decision, _ := g.TryClose(true)
		indexes := g.ReviseWithheld(make([]withholding.Demand, 1))
		if actual := g.GetDecidedInputs().Sites[0].Packet.PatientCount; actual != test.expectedPatientCount || !decision.HasFigures() || len(indexes) > 0 {
			t.Errorf("%s: the packet has %d patients, with the reasons %v and further requests to %v", name, actual, decision.Reasons, indexes)
		}
	}
}

func TestShedFurtherRequestSavesNoEscalation(t *testing.T) {
	g := mergeReplies(make([]int32, 3), newOutdatedReply(10, 20), newReply(20), newReply(20))
	g.TryClose(false)
	g.ReviseWithheld(make([]withholding.Demand, 1))
	g.SetMissing(0, evidence.ReasonShed)
	decision, _ := g.TryClose(true)
	require.Equal(t, decision.ShedCouldChangeResult, true)
}

// Without site 0 the profile is rare, and the refusals of the three sites that cannot pay would fail the site coverage.
func TestLateHolderUndoesDerivedRefusals(t *testing.T) {
	withheld := &evidence.Reply{State: evidence.Abstained, Reason: evidence.ReasonWithheld, WithheldBound: 8, Retry: evidence.RetryIfRare}
	g := mergeReplies([]int32{80, 0, 0, 0, 0, 0, 0}, nil, newReply(320), newReply(320), newReply(320), withheld, withheld, withheld)
	decision, closedBy := g.TryClose(false)
	if indexes := g.ReviseWithheld(make([]withholding.Demand, 1)); closedBy != "" || len(indexes) > 0 || decision.HasFigures() {
		t.Fatalf("closed by %q with the reasons %v and requests to %v, expected a wait without figures or requests", closedBy, decision.Reasons, indexes)
	}
	g.Merge(0, newReply(80))
	decision, _ = g.TryClose(false)
	require.Equal(t, decision.Status, answer.StatusSuggestion)
	require.Equal(t, g.GetDecidedInputs().Sites[4].IsWithheld(), true)
}

func TestEscalationForSiteCoverageAwaitsTheSitesThatEndItsOtherReasons(t *testing.T) {
	g := mergeReplies([]int32{40, 40, 40, 40, 0, 0}, newReply(40))
	g.SetMissing(4, evidence.ReasonOffline)
	g.SetMissing(5, evidence.ReasonOffline)
	for index := 1; index < 4; index++ {
		if decision, closedBy := g.TryClose(false); closedBy != "" {
			t.Fatalf("closed before the reply of site %d, with the reasons %v", index, decision.Reasons)
		}
		g.Merge(index, newReply(40))
	}
	if decision, closedBy := g.TryClose(false); closedBy == "" || !slices.Equal(decision.Reasons, []string{answer.ReasonSiteCoverage}) {
		t.Errorf("closed by %q with the reasons %v, expected only the site coverage", closedBy, decision.Reasons)
	}
}

func TestTooFewSitesNamesAnUnheardThirdHolder(t *testing.T) {
	for bound, expected := range map[int32][]string{0: {answer.ReasonTooFewSites}, 8: {answer.ReasonDecisiveSiteMissing, answer.ReasonTooFewSites}} {
		g := mergeReplies([]int32{bound, 0, 0, 0, 0}, nil, newReply(60), newReply(60), newReply(0), newReply(0))
		g.SetMissing(0, evidence.ReasonOffline)
		if decision, _ := g.TryClose(false); !slices.Equal(decision.Reasons, expected) {
			t.Errorf("with the bound %d the reasons are %v, expected %v", bound, decision.Reasons, expected)
		}
	}
}

func TestRecordKeepsTheAccounts(t *testing.T) {
	unpaid, exhausted := newOutdatedReply(20, 0), newOutdatedReply(20, 4)
	unpaid.Packet.UnpaidSections, exhausted.Retry = evidence.SectionEarlier, evidence.RetryNever
	g := mergeReplies([]int32{0, 0, 0, 0, 400}, unpaid, exhausted, newReply(60), newReply(60))
	g.SetMissing(4, evidence.ReasonOffline)
	_, closedBy := g.TryClose(false)
	record := require.Value(answer.DecodeRecord(g.NewRecord(closedBy).Encode()))
	require.NoError(t, answer.Verify(record.AnswerJSON(), record.PacketsJSON()))
	require.Equal(t, record.Inputs.Sites[0].GetAccount(), evidence.Account{UnsentBound: 20, Recovery: evidence.RecoveryByRequest})
	require.Equal(t, record.Inputs.Sites[1].GetAccount(), evidence.Account{SentCount: 20, UnsentBound: 4})
}

func TestRefusalOfAFurtherRequestKeepsTheWithheldPacket(t *testing.T) {
	withheld := &evidence.Reply{State: evidence.Abstained, Reason: evidence.ReasonWithheld, WithheldBound: 8, Retry: evidence.RetryAlways}
	for holderCount, expected := range map[int32]evidence.Reason{2000: evidence.ReasonWithheld, 0: evidence.ReasonRequesterLimit} {
		g := mergeReplies([]int32{2048, 0, 0, 0, 0}, nil, newReply(100), newReply(100), newReply(100), withheld)
		g.TryClose(false)
		if indexes := g.ReviseWithheld(make([]withholding.Demand, 1)); !slices.Equal(indexes, []int{4}) {
			t.Fatalf("the sites %v are asked again, expected site 4", indexes)
		}
		g.Merge(4, &evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonRequesterLimit})
		g.Merge(0, newReply(holderCount))
		g.TryClose(false)
		require.Equal(t, g.GetDecidedInputs().Sites[4].Reason, expected)
	}
}

func TestLateCopyOfAnOutdatedPacketIsAwaited(t *testing.T) {
	outdated := newOutdatedReply(10, 20)
	outdated.Retry = evidence.RetryNever
	g := mergeReplies([]int32{28, 28, 0, 0}, outdated, nil, newReply(20), newReply(20))
	g.DuplicatesBySite = [][]int{{1}, {0}, nil, nil}
	_, closedBy := g.TryClose(false)
	require.Equal(t, closedBy, "")
}
