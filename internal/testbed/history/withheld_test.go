package history

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/require"
)

// newNetworkWithSmallSite is newTestNetwork in which the first site has smallCount matching patients, and each other one largeCount.
func newNetworkWithSmallSite(smallCount, largeCount int) func(*testing.T) (CaseFiles, *answer.Inputs) {
	return func(t *testing.T) (CaseFiles, *answer.Inputs) {
		t.Helper()
		files, inputs := newTestNetwork(t)
		inputs.Profile = profile.Profile{CancerType: "LUAD"}
		for index := range inputs.Sites {
			site, content := &inputs.Sites[index], []byte("patient_id,cancer_type,stage,line,therapy,outcome,biomarkers\n")
			for patient := range []int{smallCount, largeCount}[min(index, 1)] {
				content = fmt.Appendf(content, "p%d,LUAD,IV,1,%s,\n", patient, [...]string{"platinum,PR", "taxane,PD"}[patient%2])
			}
			files[site.Name] = []string{filepath.Join(t.TempDir(), "cases.csv")}
			require.NoError(t, os.WriteFile(files[site.Name][0], content, 0o600))
			version := require.Value((&versionSource{path: files[site.Name][0]}).buildVersion(definition.DefaultDefinition(), nil, false))
			site.Reply = version.ComputeReply(inputs.Profile, &disclosure.Scratch{})
		}
		return files, inputs
	}
}

func TestCheckFindsEachWrongWithheldPacket(t *testing.T) {
	for name, test := range map[string]struct {
		smallCount, largeCount int
		// A bound of 0 is a plain abstention.
		bound     int32
		violation string
	}{
		"correct":          {6, 400, 8, ""},
		"rare holder":      {6, 100, 8, "a holder of a rare profile"},
		"low bound":        {6, 400, 4, "no case file gives such a packet"},
		"large packet":     {11, 400, 10, "with 11 patients"},
		"plain abstention": {6, 400, 0, "withheld_site_count is 0"},
	} {
		reply := evidence.Reply{State: evidence.Abstained}
		if test.bound > 0 {
			reply.Reason, reply.WithheldBound = evidence.ReasonWithheld, test.bound
		}
		t.Run(name, (&checkerTest{
			newNetwork: newNetworkWithSmallSite(test.smallCount, test.largeCount), violation: test.violation,
			changeInputs: func(inputs *answer.Inputs) { inputs.Sites[0].Reply = reply },
		}).run)
	}
}
