package gather

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

var testTiming = NewTiming(80*time.Millisecond, 20*time.Millisecond, 2*time.Second)

func newTestGather(bounds []int32) (*Gather, *answer.Inputs) {
	inputs := &answer.Inputs{
		QueryID: "q", Profile: profile.Profile{CancerType: "LUAD"}, Therapies: []profile.Therapy{{Name: "a"}, {Name: "b"}},
		Sites: make([]evidence.SiteResult, len(bounds)),
	}
	for index := range bounds {
		inputs.Sites[index].Name, inputs.Sites[index].Region = fmt.Sprintf("s%03d", index), "r"
	}
	return New(inputs, func(index int) int32 { return bounds[index] }), inputs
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
		closesAt         time.Duration
		closedBy, status string
	}{
		{"every site replies", common, nil, nil, 0, ClosedByComplete, answer.StatusSuggestion},
		{"an offline site is not awaited", common, nil, []int{0}, 0, ClosedByComplete, answer.StatusSuggestion},
		{"a silent site holds nothing", rare, []int{39}, nil, testTiming.FirstRound, ClosedByComplete, answer.StatusSuggestion},
		{"a silent site cannot change the result", common, []int{0}, nil, testTiming.Stable, ClosedByStable, answer.StatusSuggestion},
		{"a silent holder is awaited", rare, []int{0}, nil, testTiming.Deadline, ClosedByDeadline, answer.StatusInsufficientEvidence},
		{"an offline holder escalates at once", rare, nil, []int{0}, 0, ClosedByComplete, answer.StatusInsufficientEvidence},
		{"site coverage is awaited", rare, []int{31, 32, 33, 34, 35, 36, 37, 38, 39}, nil, testTiming.Deadline, ClosedByDeadline, answer.StatusInsufficientEvidence},
	} {
		t.Run(test.name, func(t *testing.T) {
			g, _ := newTestGather(test.bounds)
			for index, bound := range test.bounds {
				g.SetOffline(index, slices.Contains(test.offline, index))
				if g.IsPending(index) && !slices.Contains(test.silent, index) {
					g.Merge(index, newReply(bound))
				}
			}
			if decision, closedBy := g.TryClose(testTiming, test.closesAt-1); test.closesAt > 0 && decision != nil {
				t.Fatalf("closed early by %s", closedBy)
			}
			if decision, closedBy := g.TryClose(testTiming, test.closesAt); closedBy != test.closedBy || decision.Status != test.status {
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
				switch rapid.IntRange(0, 4).Draw(t, "kind") {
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
				g.SetOffline(next.site, rapid.Bool().Draw(t, "isOffline"))
				g.TryClose(testTiming, testTiming.Stable)
				if next.reply == nil {
					g.MergeInvalid(next.site)
				} else {
					g.Merge(next.site, next.reply)
				}
			}
			decision, closedBy := g.TryClose(testTiming, testTiming.Deadline)
			return answer.NewRecord(inputs, decision, closedBy).AnswerJSON()
		}
		duplicated := rapid.Permutation(slices.Concat(events, events[:len(events)/2])).Draw(t, "schedule")
		if first, second := runSchedule(events), runSchedule(duplicated); !bytes.Equal(first, second) {
			t.Fatalf("answers differ:\n%s\n%s", first, second)
		}
	})
}

func TestRepeatBudgetRefillsOnlyFromReplies(t *testing.T) {
	var budget RepeatBudget
	repeatCount := 0
	for repeatCount < 1000 && budget.TrySpend() {
		repeatCount++
	}
	for range repliesPerRepeat {
		budget.RecordReply()
	}
	if repeatCount != maxRepeatBurst || !budget.TrySpend() || budget.TrySpend() {
		t.Fatalf("burst of %d repeats, and %+v after %d replies", repeatCount, budget, repliesPerRepeat)
	}
}

func TestLatencyEstimateResistsRareLateReplies(t *testing.T) {
	var estimate LatencyEstimate
	for index := range 1000 {
		if estimate.Record(20 * time.Millisecond); index%100 == 99 {
			estimate.Record(2 * time.Second)
		}
	}
	if latency := estimate.Get(); latency < 19*time.Millisecond || latency > 22*time.Millisecond {
		t.Fatalf("estimate = %v, expected about 20ms", latency)
	}
}

func TestWindowGrowsWhenUsedShrinksUnderCongestionAndRecovers(t *testing.T) {
	var window Window
	countEntered := func(now time.Duration) (count int) {
		for count <= MaxWindowSize && window.TryEnter(now) {
			count++
		}
		return count
	}
	if count := countEntered(0); count != initialWindowSize {
		t.Fatalf("%d queries entered at first", count)
	}
	for range 10 {
		window.RecordLatency(0, false)
	}
	if count := countEntered(0); count != 10 {
		t.Fatalf("%d more queries entered after 10 prompt ones", count)
	}
	for step := range 20 {
		window.RecordLatency(time.Duration(step)*decreaseInterval, true)
	}
	for range initialWindowSize + 10 {
		window.Leave()
	}
	if count := countEntered(20 * decreaseInterval); count != minWindowSize {
		t.Fatalf("%d queries entered under congestion", count)
	}
	if count := countEntered(20*decreaseInterval + RecoveryTime); count != initialWindowSize-minWindowSize {
		t.Fatalf("%d more queries entered after the recovery time", count)
	}
}

func TestDecisionFollowsSiteThatComesBackOnline(t *testing.T) {
	g, _ := newTestGather(append([]int32{8, 8, 8}, make([]int32, 37)...))
	for index := 1; index < 40; index++ {
		g.Merge(index, newReply(int32(8*min(1, 2/index))))
	}
	g.SetOffline(0, true)
	if decision, _ := g.TryClose(testTiming, testTiming.Stable); decision == nil {
		t.Fatal("the gather waits for an offline site")
	}
	g.SetOffline(0, false)
	if _, closedBy := g.TryClose(testTiming, testTiming.Stable); closedBy != "" {
		t.Errorf("the gather closed as %s while the third holder can reply", closedBy)
	}
}

func TestCollapsedWindowStaysAtItsMinimumUntilTheCongestionEnds(t *testing.T) {
	var window Window
	window.TryEnter(0)
	window.RecordLatency(0, true)
	window.Collapse()
	usedCount := 1
	for _, step := range []struct {
		now           time.Duration
		expectedCount int
	}{{0, minWindowSize}, {RecoveryTime - 1, minWindowSize}, {RecoveryTime, initialWindowSize}} {
		for usedCount <= MaxWindowSize && window.TryEnter(step.now) {
			usedCount++
		}
		if usedCount != step.expectedCount {
			t.Errorf("%d queries have entered at %v, expected %d", usedCount, step.now, step.expectedCount)
		}
	}
}
