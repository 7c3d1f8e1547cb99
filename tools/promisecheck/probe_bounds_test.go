package main

import (
	"fmt"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestOnlyTheTotalOfAnUnreachedSiteMayBoundTheProbe(t *testing.T) {
	directory := t.TempDir()
	writeCaseFile(t, directory, "s0", 100) // a total of 128
	writeCaseFile(t, directory, "s1", 200) // a total of 256
	for name, test := range map[string]struct {
		state, otherState              string
		bound, otherBound              int
		lacksCaseFiles, expectsFailure bool
	}{
		"no bound":                     {state: "missing", otherState: "abstained"},
		"the totals":                   {state: "missing", otherState: "missing", bound: 128, otherBound: 256},
		"the totals without -cases":    {state: "missing", otherState: "missing", bound: 128, otherBound: 256, lacksCaseFiles: true, expectsFailure: true},
		"the variant's rounded count":  {state: "missing", otherState: "missing", bound: 4, expectsFailure: true},
		"that count beside a total":    {state: "missing", otherState: "missing", bound: 128, otherBound: 4, expectsFailure: true},
		"that count added to a total":  {state: "missing", otherState: "missing", bound: 160, expectsFailure: true},
		"another site's total":         {state: "missing", otherState: "missing", bound: 256, expectsFailure: true},
		"a total in a reached region":  {state: "missing", otherState: "abstained", bound: 128, expectsFailure: true},
		"the total of a refusing site": {state: "refused", otherState: "missing", bound: 128, expectsFailure: true},
	} {
		t.Run(name, func(t *testing.T) {
			in := &checkInput{sites: []string{"s0", "s1"}}
			body := fmt.Appendf(nil, `{"profile": {"biomarkers": [{"gene": "TP53", "variant": "W9973Y"}], "endpoint": "response"}, "sites": [
				{"site": "s0", "region": "r", "state": %q, "catalog_bound": %d}, {"site": "s1", "region": "r", "state": %q, "catalog_bound": %d}]}`,
				test.state, test.bound, test.otherState, test.otherBound)
			packets, _, err := summarizePackets("probe", body, in.sites)
			require.NoError(t, err)
			in.packets = []*packetsSummary{packets}
			in.answers = []*answerSummary{{Profile: probeProfileKey, PacketsDigest: packets.Digest}}
			if !test.lacksCaseFiles {
				require.NoError(t, in.readTotalBounds(directory))
			}
			found := violations{}
			checkPrivacy(found, in)
			if hasFailed := len(found["privacy/catalog"]) > 0; hasFailed != test.expectsFailure {
				t.Errorf("privacy/catalog failed = %v, expected %v", hasFailed, test.expectsFailure)
			}
		})
	}
}
