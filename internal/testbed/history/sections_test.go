package history

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/oracle"
	"tolvera.example/oncopool/internal/testbed/require"
)

// newNetworkWithSections is newTestNetwork for sites whose packets have every section under alive_12m, and that record no response.
func newNetworkWithSections(endpoint profile.Endpoint) func(*testing.T) (CaseFiles, *answer.Inputs) {
	return func(t *testing.T) (CaseFiles, *answer.Inputs) {
		t.Helper()
		content := []byte("patient_id,cancer_type,regimen,biomarkers,stage,line,start_day,next_treatment_day,death_day,last_contact_day\n")
		for group, course := range []string{"LUAD,carboplatin+paclitaxel,EGFR:L858R", "LUSC,cisplatin,", "LUAD,erlotinib,EGFR:L858R"} {
			for patient := range 12 {
				content = fmt.Appendf(content, "p%d-%d,%s,IV,1,0,,%d,%[4]d\n", group, patient, course, 100+40*patient)
			}
		}
		files, inputs := newTestNetwork(t)
		require.NoError(t, os.WriteFile(files["s0"][0], content, 0o600))
		version := require.Value((&versionSource{path: files["s0"][0]}).buildVersion(definition.DefaultDefinition(), nil, false))
		inputs.Profile = profile.Profile{CancerType: "NSCLC", Endpoint: endpoint}
		for index := range inputs.Sites {
			inputs.Sites[index].Reply = version.ComputeReply(inputs.Profile, &disclosure.Scratch{})
		}
		return files, inputs
	}
}

func TestCheckFindsEachWrongSection(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(*evidence.Packet)
		violation string
	}{
		"correct":               {func(*evidence.Packet) {}, ""},
		"left out for budget":   {func(p *evidence.Packet) { p.Blocks, p.Earlier = nil, nil }, ""},
		"one block left out":    {func(p *evidence.Packet) { p.Blocks = p.Blocks[1:] }, "has the blocks"},
		"block of another type": {func(p *evidence.Packet) { p.Blocks[0].CancerType = "LCLC" }, "has the blocks"},
		"outcome in a block":    {func(p *evidence.Packet) { p.Blocks[0].Packet.Responders[0]-- }, "has the blocks"},
		"earlier outcome":       {func(p *evidence.Packet) { p.Earlier.Responders[0]-- }, "has the earlier packet"},
		"partner count":         {func(p *evidence.Packet) { p.Partners[0].CourseCount-- }, "has the partners"},
		"no partners":           {func(p *evidence.Packet) { p.Partners = nil }, "has the partners"},
		"no exclusion":          {func(p *evidence.Packet) { p.Excluded, p.MostlyAltered = 0, 0 }, "has excluded []"},
		"not mostly altered":    {func(p *evidence.Packet) { p.MostlyAltered = 0 }, "mostly_altered []"},
	} {
		t.Run(name, (&checkerTest{
			newNetwork: newNetworkWithSections(profile.EndpointAlive), violation: test.violation,
			changeInputs: func(inputs *answer.Inputs) { test.change(&inputs.Sites[0].Packet) },
		}).run)
	}
}

func TestCheckFindsAWrongAbstentionReasonOrLeadingSet(t *testing.T) {
	for name, test := range map[string]checkerTest{
		"correct reason": {newNetwork: newNetworkWithSections(profile.EndpointResponse)},
		"no reason": {
			newNetwork:   newNetworkWithSections(profile.EndpointResponse),
			changeInputs: setFirstReply(evidence.Reply{State: evidence.Abstained}), violation: `abstained with the reason ""`,
		},
		"another set":   {changeAnswer: [2]string{`"leading_set":["platinum"]`, `"leading_set":["taxane"]`}, violation: "malformed leading set"},
		"tentative set": {changeAnswer: [2]string{`],"tentative":false`, `,"taxane"],"tentative":true`}, violation: "malformed leading set"},
		"no confidence": {changeAnswer: [2]string{`"leading_probability":`, `"leading_probability":-`}, violation: "malformed leading set"},
	} {
		t.Run(name, test.run)
	}
}

func TestBlocksMustKeepTheFloorsAndTheDistance(t *testing.T) {
	files, inputs := newNetworkWithSections(profile.EndpointAlive)(t)
	source := versionSource{path: files["s0"][0]}
	cases, version := require.Value(source.readCases(definition.DefaultDefinition())), require.Value(source.buildVersion(definition.DefaultDefinition(), nil, false))
	for expected, change := range map[string]func(*versionCounter, *roaring.Bitmap){
		"who are too few":  func(counter *versionCounter, _ *roaring.Bitmap) { counter.floor = 13 },
		"leave 1 patients": func(_ *versionCounter, patients *roaring.Bitmap) { patients.Add(1000) },
		"differ by 1 patient": func(counter *versionCounter, _ *roaring.Bitmap) {
			require.NoError(t, counter.guard.addPacket("other", cases.ListCountedPatients(profile.Profile{CancerType: "LUSC", Endpoint: profile.EndpointAlive}, []string{"p1-0"})))
		},
	} {
		counter, patients := newVersionCounter([]*oracle.Cases{cases}, version, packetFloor, nil), cases.ListCountedPatients(inputs.Profile, nil)
		change(counter, patients)
		if _, err := counter.countBlocks(inputs.Profile, patients); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one with %q", err, expected)
		}
	}
}
