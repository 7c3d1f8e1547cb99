package gather

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestSiteStandsOnlyForWhatItCovers(t *testing.T) {
	inverted := newReply(60)
	inverted.Packet.Responders, inverted.Packet.NonResponders = []int32{0, 30}, []int32{30, 0}
	outdated := newReply(20)
	outdated.Packet.UnsentBound = 8
	offline, shed := &evidence.Reply{Reason: evidence.ReasonOffline}, &evidence.Reply{Reason: evidence.ReasonShed}
	// The profile is rare, so an answer lists a site that would not pay for its withheld packet as refusing.
	withheld := &evidence.Reply{State: evidence.Abstained, Reason: evidence.ReasonWithheld, WithheldBound: 4}
	pair, chain := [][]int{{1}, {0}, nil}, [][]int{{1}, {0, 2}, {1}}
	for _, test := range []struct {
		name       string
		duplicates [][]int
		// replies holds nil for a late site.
		replies []*evidence.Reply
		bounds  []int32
		// expected has the patient count, the reason and the bound of each site.
		expected   string
		coverage   float64
		shouldWait bool
	}{
		{"the larger packet counts", pair, []*evidence.Reply{newReply(4), newReply(200), newReply(0)}, []int32{4, 224, 0}, "[0/duplicate/0 200//0 0//0]", 1, false},
		{"an abstention hides no late holder", pair, []*evidence.Reply{newReply(0), nil, newReply(0)}, []int32{0, 224, 0}, "[0//0 0/late/224 0//0]", 0.25, true},
		{"an abstention hides no offline holder", pair, []*evidence.Reply{newReply(0), offline, newReply(0)}, []int32{0, 224, 0}, "[0//0 0/offline/224 0//0]", 0.25, false},
		{"a small packet hides no holder", pair, []*evidence.Reply{newReply(4), offline, newReply(0)}, []int32{4, 224, 0}, "[4//0 0/offline/224 0//0]", 0.25, false},
		{"a packet covers most of a bound", pair, []*evidence.Reply{newReply(60), offline, newReply(0)}, []int32{64, 64, 0}, "[60//0 0/duplicate/4 0//0]", 0.95, false},
		{"the rest of a late duplicate is awaited", pair, []*evidence.Reply{newReply(40), nil, newReply(0)}, []int32{40, 80, 0}, "[40//0 0/duplicate/40 0//0]", 0.75, true},
		{"a shed site stays shed", pair, []*evidence.Reply{newReply(40), shed, newReply(0)}, []int32{40, 80, 0}, "[40//0 0/shed/80 0//0]", 0.6, false},
		{"a late site hides no shed copy", pair, []*evidence.Reply{nil, shed, newReply(0)}, []int32{80, 80, 0}, "[0/duplicate/0 0/shed/80 0//0]", 0.5, false},
		{"the current packet counts", pair, []*evidence.Reply{outdated, newReply(24), newReply(0)}, []int32{24, 24, 0}, "[0/duplicate/4 24//0 0//0]", 0.95, false},
		{"packets of other patients", pair, []*evidence.Reply{newReply(60), inverted, newReply(0)}, []int32{64, 64, 0}, "[60//0 0/duplicate/60 0//0]", 0.7, false},
		{"a packet covers a withheld copy", pair, []*evidence.Reply{withheld, newReply(4), newReply(0)}, []int32{4, 4, 0}, "[0/duplicate/0 4//0 0//0]", 1, false},
		{"an offline copy hides no withheld packet", pair, []*evidence.Reply{offline, withheld, newReply(0)}, []int32{4, 4, 0}, "[0/duplicate/0 0/budget_exhausted/4 0//0]", 0.95, false},
		{"two withheld copies count once", pair, []*evidence.Reply{withheld, withheld, newReply(0)}, []int32{4, 4, 0}, "[0/budget_exhausted/4 0/duplicate/0 0//0]", 0.95, false},
		{"both ends of a chain count", chain, []*evidence.Reply{newReply(60), newReply(0), newReply(60)}, []int32{64, 0, 64}, "[60//0 0/duplicate/0 60//0]", 1, false},
	} {
		const otherSiteCount = 10
		g, _ := newTestGather(append(test.bounds, make([]int32, otherSiteCount)...))
		g.DuplicatesBySite = append(slices.Clone(test.duplicates), make([][]int, otherSiteCount)...)
		for index, reply := range append(test.replies, slices.Repeat([]*evidence.Reply{newReply(8)}, otherSiteCount)...) {
			if reply != nil && reply.State == evidence.Missing {
				g.SetMissing(index, reply.Reason)
			} else if reply != nil {
				g.Merge(index, reply)
			}
		}
		decision, closedBy := g.TryClose(true)
		record := g.NewRecord(closedBy)
		var actual []string
		for _, site := range record.Inputs.Sites[:len(test.replies)] {
			actual = append(actual, fmt.Sprintf("%d/%s/%d", site.Packet.PatientCount, site.Reason, site.GetUnheardBound(answer.MethodVersion)))
		}
		if fmt.Sprint(actual) != test.expected || decision.EvidenceCoverage != test.coverage || decision.ShouldWait != test.shouldWait {
			t.Errorf("%s: sites %v, coverage %v, waits %v; expected %s, %v, %v",
				test.name, actual, decision.EvidenceCoverage, decision.ShouldWait, test.expected, test.coverage, test.shouldWait)
		}
		for index, site := range record.Inputs.Sites[:len(test.replies)] {
			hasReplied := test.replies[index] != nil && test.replies[index].State != evidence.Missing
			if expected := hasReplied && site.Reason == evidence.ReasonDuplicate; site.IsHeardDuplicate != expected {
				t.Errorf("%s: IsHeardDuplicate of site %d is %v, expected %v", test.name, index, site.IsHeardDuplicate, expected)
			}
		}
		var document client.Answer
		if err := json.Unmarshal(record.AnswerJSON(), &document); err != nil {
			t.Fatal(err)
		}
		namesHolder := document.WithheldSiteCount > 0 || slices.ContainsFunc(slices.Concat(document.Refused, document.Missing), func(site client.UnheardSite) bool { return site.MayHoldCases })
		if namesHolder != (test.coverage < 1) {
			t.Errorf("%s: may_hold_cases is %v at the coverage %v", test.name, namesHolder, test.coverage)
		}
	}
}

// computePairCoverage returns the evidence coverage of two duplicates with the bound 80, beside 2 sites of 20 patients.
func computePairCoverage(first, second *evidence.Reply, isExactCopy bool) float64 {
	g, _ := newTestGather([]int32{80, 80, 20, 20})
	g.DuplicatesBySite, g.AreExactCopies = [][]int{{1}, {0}, nil, nil}, func(int, int) bool { return isExactCopy }
	for index, reply := range []*evidence.Reply{first, second, newReply(20), newReply(20)} {
		if reply != nil {
			g.Merge(index, reply)
		}
	}
	decision, _ := g.TryClose(true)
	return decision.EvidenceCoverage
}

func TestMissingExactCopyKeepsTheCoverage(t *testing.T) {
	for name, test := range map[string]struct{ actual, expected float64 }{
		"an exact copy":                    {computePairCoverage(newReply(66), nil, true), 1},
		"a near copy":                      {computePairCoverage(newReply(66), nil, false), 0.85},
		"a copy that omits fewer patients": {computePairCoverage(newReply(60), nil, true), 0.8},
		"a copy of a site that abstains":   {computePairCoverage(newReply(0), nil, true), 0.3},
	} {
		if test.actual != test.expected {
			t.Errorf("%s is missing: coverage = %v, expected %v", name, test.actual, test.expected)
		}
	}
}

// Each site has its own 66 patients of the profile, so 106 of 172 are counted.
func TestFaultModelDuplicatesWithOtherPatientsAndEqualCounts(t *testing.T) {
	other := newReply(66)
	other.Packet.ReleaseID[0] = 1
	require.Equal(t, computePairCoverage(newReply(66), other, false), 1)
}
