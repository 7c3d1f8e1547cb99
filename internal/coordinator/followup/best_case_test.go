package followup

import (
	"fmt"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// storeAnswer returns the record of sites as the store gives it back.
func storeAnswer(sites []evidence.SiteResult) *answer.Record {
	for index := range sites {
		sites[index].Name = fmt.Sprint("s", index)
	}
	inputs := &answer.Inputs{Profile: profile.Profile{CancerType: "LUAD"}, Therapies: []eligibility.Therapy{{Name: "a"}}, Sites: sites}
	return require.Value(answer.DecodeRecord(answer.NewRecord(inputs, answer.Decide(inputs), "complete").Encode()))
}

func newOfflineSite(bound int32) evidence.SiteResult {
	return evidence.SiteResult{Reply: evidence.Reply{Reason: evidence.ReasonOffline}, Bound: bound}
}

func TestBestCaseCountsTheSitesThatWouldPay(t *testing.T) {
	for retry, expected := range map[evidence.Retry]bool{evidence.RetryIfDecisive: true, evidence.RetryNever: false} {
		packet := evidence.Packet{EvidenceVersion: 1, PatientCount: 20, Responders: []int32{10}, NonResponders: []int32{10}, UnsentBound: 8}
		outdated := evidence.SiteResult{Reply: evidence.Reply{State: evidence.Included, Retry: retry, Packet: packet}}
		require.Equal(t, IsNeeded(storeAnswer(append(slices.Repeat([]evidence.SiteResult{outdated}, 6), newOfflineSite(80)))), expected)
	}
}

// The bounds of an answer without the site coverage can be coarse.
func TestLooseBoundsPostponeNoAttempt(t *testing.T) {
	first := storeAnswer(slices.Repeat([]evidence.SiteResult{newOfflineSite(512)}, 6))
	for lastOfflineName, expected := range map[string]bool{"s0": false, "s1": true} {
		_, isBlocked := findBlockingSites(first, func(siteName string) bool { return siteName > lastOfflineName })
		require.Equal(t, isBlocked, expected)
	}
}
