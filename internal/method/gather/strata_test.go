package gather

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/testbed/require"
)

var testRoles = []profile.Role{profile.RoleOwn, profile.RoleAnyLine, profile.RoleBorrowed, profile.RoleOtherEndpoint}

// newStrataGather returns a gather with testRoles, in which every site has the bounds of the strata.
func newStrataGather(siteCount int, bounds ...int32) *Gather {
	patient := profile.Profile{
		CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "TP53"}}, Stage: "IV", Line: 1, Endpoint: profile.EndpointResponse,
	}
	inputs := &answer.Inputs{
		QueryID: "q", Profile: patient, Therapies: []eligibility.Therapy{{Name: "a"}, {Name: "b"}}, Sites: make([]evidence.SiteResult, siteCount),
	}
	for index := range inputs.Sites {
		inputs.Sites[index].Name = fmt.Sprintf("s%03d", index)
	}
	for _, role := range testRoles {
		inputs.Strata = append(inputs.Strata, answer.Stratum{Stratum: profile.Stratum{Role: role, Profile: patient}})
	}
	inputs.Strata[1].Profile.Line = 0
	inputs.Strata[3].Profile.Endpoint = profile.EndpointAlive
	return New(inputs, func(stratumIndex, _ int) int32 { return bounds[stratumIndex] })
}

// newParts returns a reply of evidenceVersion. A patient count of -1 withholds the packet.
func newParts(evidenceVersion uint64, patientCounts ...int32) (parts []*evidence.Reply) {
	for _, patientCount := range patientCounts {
		part := newReply(max(patientCount, 0))
		if patientCount < 0 {
			part = &evidence.Reply{State: evidence.Abstained, Reason: evidence.ReasonWithheld, WithheldBound: 4, Retry: evidence.RetryAlways}
		} else if patientCount > 0 {
			part.Packet.EvidenceVersion = evidenceVersion
		}
		parts = append(parts, part)
	}
	return parts
}

// listVersions returns the evidence version of the site's packet in each stratum, or 0.
func listVersions(inputs *answer.Inputs, siteIndex int) (versions []uint64) {
	for _, stratum := range inputs.Strata {
		versions = append(versions, stratum.Sites[siteIndex].Packet.EvidenceVersion)
	}
	return versions
}

func TestPacketsOfASiteComeFromOneReplyInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		patientCounts := rapid.SliceOfN(rapid.SampledFrom([]int32{-1, 0, 4, 8}), len(testRoles), len(testRoles))
		var replies [][]*evidence.Reply
		for version := range uint64(rapid.IntRange(1, 4).Draw(t, "count")) {
			replies = append(replies, newParts(1+version, patientCounts.Draw(t, "patient counts")...))
		}
		g := newStrataGather(1, 8, 8, 8, 8)
		for _, parts := range rapid.Permutation(slices.Concat(replies, replies)).Draw(t, "order") {
			g.Merge(0, parts...)
		}
		actual := listVersions(g.inputs, 0)
		hasItsPackets := func(parts []*evidence.Reply) bool {
			return slices.EqualFunc(parts, actual, func(part *evidence.Reply, version uint64) bool { return part.Packet.EvidenceVersion == version })
		}
		if !slices.ContainsFunc(replies, hasItsPackets) {
			t.Fatalf("the strata have the evidence versions %v, which no reply has", actual)
		}
	})
}

func TestFurtherReplyReplacesEveryPart(t *testing.T) {
	g := newStrataGather(4, 8, 8, 64, 8)
	g.Merge(0, newParts(1, -1, 0, 40, 4)...)
	for index := 1; index < 4; index++ {
		g.Merge(index, newParts(1, 8, 0, 40, 8)...)
	}
	g.TryClose(false)
	first := withholding.Demand{IsCommon: true, Floor: 11, OmitsSections: true}
	demands := slices.Repeat([]withholding.Demand{first}, len(testRoles))
	require.Equal(t, fmt.Sprint(g.ReviseWithheld(demands)), "[0]")
	if demands[0] != (withholding.Demand{OmitsSections: true}) || demands[2] != first {
		t.Errorf("the demands are %+v, expected a higher one only for the rare stratum", demands)
	}
	if _, closedBy := g.TryClose(false); closedBy != "" {
		t.Errorf("the gather closed as %s before the further reply", closedBy)
	}
	g.Merge(0, newParts(2, 4, 0, 42, 0)...)
	_, closedBy := g.TryClose(false)
	require.Equal(t, fmt.Sprint(closedBy, listVersions(g.GetDecidedInputs(), 0)), "complete[2 0 2 0]")
}

func TestOtherEndpointAndSparseAnyLineCauseNoFurtherRequest(t *testing.T) {
	g := newStrataGather(60, 64, 64, 256, 64)
	g.Merge(0, newParts(1, 0, -1, 200, 0)...)
	for index := 1; index < 60; index++ {
		g.Merge(index, newParts(1, 60, 0, 200, -1)...)
	}
	decision, closedBy := g.TryClose(false)
	requestIndexes := g.ReviseWithheld(make([]withholding.Demand, len(testRoles)))
	if len(requestIndexes) > 0 || closedBy != ClosedByComplete || decision.Status != answer.StatusSuggestion {
		t.Errorf("the gather asks %v again, and closes as %q with %+v", requestIndexes, closedBy, decision.Summary)
	}
}

func TestMissingSiteCountsWithTheReplyThatItCouldSend(t *testing.T) {
	for _, c := range []struct{ ownBound, anyLineBound, expected int32 }{
		{0, 48, 48}, {8, 48, 48}, {8, 4, 8}, {12, 48, 12}, {evidence.UnknownBound, 48, evidence.UnknownBound},
	} {
		g := newStrataGather(1, c.ownBound, c.anyLineBound, 256, 16)
		g.TryClose(true)
		require.Equal(t, g.inputs.Strata[0].Sites[0].Bound+g.inputs.Strata[1].Sites[0].Bound, c.expected)
	}
}

func TestOnlyOneOfTwoDuplicatesHasPacketsInAnyStratum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := newStrataGather(2, 8, 8, 8, 8)
		g.DuplicatesBySite = [][]int{{1}, {0}}
		var sentCounts [4]int32
		for index := range 2 {
			if rapid.Bool().Draw(t, "is heard") {
				counts := rapid.SliceOfN(rapid.SampledFrom([]int32{0, 4, 8}), len(testRoles), len(testRoles)).Draw(t, "patient counts")
				g.Merge(index, newParts(1, counts...)...)
				for stratumIndex, count := range counts {
					sentCounts[stratumIndex] = max(sentCounts[stratumIndex], count)
				}
			}
		}
		g.TryClose(true)
		decided := g.GetDecidedInputs()
		if slices.Max(listVersions(decided, 0)) > 0 && slices.Max(listVersions(decided, 1)) > 0 {
			t.Fatalf("both sites count: %v and %v", listVersions(decided, 0), listVersions(decided, 1))
		}
		for index, stratum := range decided.Strata {
			if coverage := evidence.SumCoverage(stratum.Sites); coverage.SentCount+coverage.UnsentBound < int64(sentCounts[index]) {
				t.Fatalf("stratum %d accounts for %+v, and a site sent %d patients", index, coverage, sentCounts[index])
			}
		}
	})
}
