package formats

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
)

func TestStoredEvidenceGainsItsSectionsWithoutAnImport(t *testing.T) {
	forEachEarlierFixture(t, func(s *harness.Shell, _ *expectedState) {
		_, cluster := s.StartClusterUp("")
		readPackets := func() []client.Packet { return s.ListSentPackets(cluster, s.SubmitQuery("--cancer-type LUNG")) }
		lacksBlocks := func(p client.Packet) bool {
			return p.PatientCount >= evidence.MinBlockPatientCount && p.NoiseVariance == 0 && p.Blocks == nil
		}
		before := readPackets()
		if !slices.ContainsFunc(before, lacksBlocks) {
			s.T.Fatalf("the packets before raise-version are %+v, expected one that can gain a block", before)
		}
		s.WaitForOutput("network raise-version --dir cluster", "version is 5")
		var after []client.Packet
		if !harness.PollUntil(func() bool { after = readPackets(); return !slices.ContainsFunc(after, lacksBlocks) }) {
			s.T.Fatalf("the packets after raise-version are %+v, expected blocks", after)
		}
		for index := range after {
			packet := &after[index]
			packet.Blocks, packet.Partners, packet.Excluded, packet.MostlyAltered = nil, nil, nil, nil
		}
		s.RequireEqual("the totals, release ids and evidence versions after raise-version", after, before)
	})
}
