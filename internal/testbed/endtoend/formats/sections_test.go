package formats

import (
	"encoding/csv"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

func removeSections(packet *client.Packet) {
	packet.Blocks, packet.Earlier, packet.Partners, packet.Excluded, packet.MostlyAltered, packet.UnpaidSections = nil, nil, nil, nil, nil, nil
}

// sumSectionCosts returns the points that the audit log of a site shows for sections.
func sumSectionCosts(s *harness.Shell, siteName string) (points uint64) {
	rows := require.Value(csv.NewReader(strings.NewReader(s.Run("site audit" + formatSiteFlag(siteName)))).ReadAll())
	for _, row := range rows[1:] {
		getCell := func(heading string) string { return row[slices.Index(rows[0], heading)] }
		if getCell("kind") == "release" && getCell("action") != "" {
			points += require.Value(strconv.ParseUint(getCell("cost"), 10, 64))
		}
	}
	return points
}

func TestStoredEvidenceGainsItsSectionsWithoutAnImport(t *testing.T) {
	forEachEarlierFixture(t, func(s *harness.Shell, expected *expectedState) {
		_, cluster := s.StartClusterUp("")
		lacksBlocks := func(p client.Packet) bool {
			return p.PatientCount >= evidence.MinBlockPatientCount && p.NoiseVariance == 0 && p.Blocks == nil
		}
		var packets []client.Packet
		if !harness.PollUntil(func() bool {
			packets = s.ListSentPackets(cluster, s.SubmitQuery(expected.Queries[0].Flags))
			return slices.ContainsFunc(packets, func(p client.Packet) bool { return p.Blocks != nil }) && !slices.ContainsFunc(packets, lacksBlocks)
		}) {
			s.T.Fatalf("the packets are %+v, expected blocks", packets)
		}
		requireQueries(s, cluster, expected) // The totals, release ids and evidence versions are those that the earlier release sent.
	})
}
