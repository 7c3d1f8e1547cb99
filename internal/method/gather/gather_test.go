package gather

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

func newTestGather(bounds []int32) (*Gather, *answer.Inputs) {
	inputs := &answer.Inputs{
		QueryID: "q", Profile: profile.Profile{CancerType: "LUAD"}, Therapies: []eligibility.Therapy{{Name: "a"}, {Name: "b"}},
		Sites: make([]evidence.SiteResult, len(bounds)),
	}
	for index := range bounds {
		inputs.Sites[index].Name, inputs.Sites[index].Region = fmt.Sprintf("s%03d", index), "r"
	}
	return New(inputs, func(_, index int) int32 { return bounds[index] }), inputs
}

// newReply returns an abstention, or a packet in which therapy a clearly leads.
func newReply(patientCount int32) *evidence.Reply {
	if patientCount == 0 {
		return &evidence.Reply{State: evidence.Abstained}
	}
	half := patientCount / 2
	return &evidence.Reply{State: evidence.Included, Packet: evidence.Packet{
		EvidenceVersion: 1, PatientCount: patientCount, Responders: []int32{half, 0}, NonResponders: []int32{0, half},
	}}
}

func TestClosingRules(t *testing.T) {
	common, rare := slices.Repeat([]int32{64}, 40), append([]int32{8, 8, 8}, make([]int32, 37)...)
	for _, test := range []struct {
		name             string
		bounds           []int32
		silent, offline  []int
		closedBy, status string
	}{
		{"every site replies", common, nil, nil, ClosedByComplete, answer.StatusSuggestion},
		{"an offline site is not awaited", common, nil, []int{0}, ClosedByComplete, answer.StatusSuggestion},
		{"a silent site holds nothing", rare, []int{39}, nil, ClosedByComplete, answer.StatusSuggestion},
		{"a silent site cannot change the result", common, []int{0}, nil, ClosedByStable, answer.StatusSuggestion},
		{"a silent holder is awaited", rare, []int{0}, nil, ClosedByDeadline, answer.StatusInsufficientEvidence},
		{"an offline holder escalates at once", rare, nil, []int{0}, ClosedByComplete, answer.StatusInsufficientEvidence},
		{"site coverage is awaited", rare, []int{31, 32, 33, 34, 35, 36, 37, 38, 39}, nil, ClosedByDeadline, answer.StatusInsufficientEvidence},
	} {
		t.Run(test.name, func(t *testing.T) {
			g, _ := newTestGather(test.bounds)
			for index, bound := range test.bounds {
				if slices.Contains(test.offline, index) {
					g.SetMissing(index, evidence.ReasonOffline)
				} else if !slices.Contains(test.silent, index) {
					g.Merge(index, newReply(bound))
				}
			}
			if _, closedBy := g.TryClose(false); test.closedBy == ClosedByDeadline && closedBy != "" {
				t.Fatalf("closed early by %s", closedBy)
			}
			if decision, closedBy := g.TryClose(test.closedBy == ClosedByDeadline); closedBy != test.closedBy || decision.Status != test.status {
				t.Fatalf("closed by %q with %+v", closedBy, decision)
			}
		})
	}
}

// TestScheduleDoesNotChangeTheAnswer delivers the same replies, two different ones for some sites, in two
// schedules with duplicates, invalid replies, presence changes and closing attempts in between.
func TestScheduleDoesNotChangeTheAnswer(t *testing.T) {
	type event struct {
		site  int
		reply *evidence.Reply
	}
	rapid.Check(t, func(t *rapid.T) {
		bounds := rapid.SliceOfN(rapid.SampledFrom([]int32{0, 4, 8, 64}), 3, 12).Draw(t, "bounds")
		var events []event
		for site, bound := range bounds {
			for range rapid.IntRange(0, 3).Draw(t, "replyCount") {
				reply := newReply(bound)
				switch rapid.IntRange(0, 5).Draw(t, "kind") {
				case 2:
					reply = &evidence.Reply{Reason: evidence.ReasonUnavailable}
				case 0:
					reply = nil
				case 1:
					reply = &evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonBudgetExhausted}
				default:
					reply.Packet.EvidenceVersion *= rapid.Uint64Range(1, 2).Draw(t, "version")
					reply.Packet.ReleaseID[0] = byte(min(bound, 1)) * rapid.ByteMax(1).Draw(t, "release")
				}
				events = append(events, event{site, reply})
			}
		}
		runSchedule := func(events []event) []byte {
			g, inputs := newTestGather(bounds)
			for _, next := range events {
				g.SetMissing(next.site, rapid.SampledFrom([]evidence.Reason{evidence.ReasonOffline, evidence.ReasonLate, evidence.ReasonShed}).Draw(t, "reason"))
				g.TryClose(false)
				if next.reply == nil {
					g.MergeInvalid(next.site)
				} else {
					g.Merge(next.site, next.reply)
				}
			}
			decision, closedBy := g.TryClose(true)
			return answer.NewRecord(inputs, decision, closedBy).AnswerJSON()
		}
		duplicated := rapid.Permutation(slices.Concat(events, events[:len(events)/2])).Draw(t, "schedule")
		if first, second := runSchedule(events), runSchedule(duplicated); !bytes.Equal(first, second) {
			t.Fatalf("answers differ:\n%s\n%s", first, second)
		}
	})
}

func TestDecisionFollowsSiteThatComesBackOnline(t *testing.T) {
	g, _ := newTestGather(append([]int32{8, 8, 8}, make([]int32, 37)...))
	for index := 1; index < 40; index++ {
		g.Merge(index, newReply(int32(8*min(1, 2/index))))
	}
	g.SetMissing(0, evidence.ReasonOffline)
	if _, closedBy := g.TryClose(false); closedBy == "" {
		t.Fatal("the gather waits for an offline site")
	}
	g.SetMissing(0, evidence.ReasonLate)
	if _, closedBy := g.TryClose(false); closedBy != "" {
		t.Errorf("the gather closed as %s while the third holder can reply", closedBy)
	}
}

func TestGroupOfDuplicatesCountsOnce(t *testing.T) {
	for name, test := range map[string]struct {
		replying       []int
		expectedStates []evidence.State
		coverage       float64
	}{
		"all reply":          {[]int{0, 1, 2}, []evidence.State{evidence.Included, evidence.Refused, evidence.Refused}, 1},
		"only the last does": {[]int{2}, []evidence.State{evidence.Refused, evidence.Refused, evidence.Included}, 1},
		"none does":          {nil, []evidence.State{evidence.Refused, evidence.Missing, evidence.Refused}, 0.75},
	} {
		g, _ := newTestGather([]int32{60, 64, 60, 64, 64, 64})
		g.DuplicatesBySite = [][]int{{1, 2}, {0, 2}, {0, 1}, nil, nil, nil}
		for _, index := range append(test.replying, 3, 4, 5) {
			g.Merge(index, newReply(64))
		}
		decision, closedBy := g.TryClose(true)
		for index, site := range g.NewRecord(closedBy).Inputs.Sites[:3] {
			if site.State != test.expectedStates[index] || (site.State == evidence.Refused) != (site.Reason == evidence.ReasonDuplicate) {
				t.Errorf("%s: site %d has state %d and reason %q", name, index, site.State, site.Reason)
			}
		}
		if decision.EvidenceCoverage != test.coverage {
			t.Errorf("%s: the coverage is %v, expected %v", name, decision.EvidenceCoverage, test.coverage)
		}
	}
}

func TestOutdatedPacketsLowerTheEvidenceCoverage(t *testing.T) {
	for _, test := range []struct {
		methodVersion    int
		unsentBound      int32
		expectedCoverage float64
		isEscalated      bool
	}{
		{answer.MethodVersion4, 0, 1, false},
		{answer.MethodVersion4, 1, 0.95, false},
		{answer.MethodVersion4, 20, 0.8, true},
		{answer.MethodVersion5, 20, 0.8, true},
	} {
		g, inputs := newTestGather(slices.Repeat([]int32{40}, 5))
		inputs.MethodVersion = test.methodVersion
		outdated := newReply(20)
		outdated.Packet.UnsentBound = test.unsentBound
		g.Merge(0, outdated)
		for index := 1; index < len(inputs.Sites); index++ {
			g.Merge(index, newReply(20))
		}
		decision, _ := g.TryClose(true)
		if decision.EvidenceCoverage != test.expectedCoverage || slices.Contains(decision.Reasons, answer.ReasonBudgetExhausted) != test.isEscalated {
			t.Errorf("%+v: the evidence coverage is %v, with the reasons %v", test, decision.EvidenceCoverage, decision.Reasons)
		}
	}
}
