package harness

import (
	"crypto/sha256"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// The closing rule may omit a healthy site that is late and cannot change the result. Every query goes to every site,
// so tests require that site's reply to the same query in its audit log, and its packet in a further answer.
// The rule omits none of up to four sites that all reply, because three of four are below the site coverage.

const maxRepeatCount = 5

// IsOmitted reports whether answer closed before its deadline without the reply of site.
func IsOmitted(answer client.Answer, site client.UnheardSite) bool {
	return site.Reason == evidence.ReasonLate.String() && answer.ClosedBy != gather.ClosedByDeadline
}

// waitForAuditedPacket returns the packet that site sent for queryID, without the counts per therapy, which the audit log lacks.
func (s *Shell) waitForAuditedPacket(site, configFile, queryID string) (packet client.Packet) {
	s.T.Helper()
	digest := sha256.Sum256([]byte(queryID))
	if !PollUntil(func() bool {
		rows := require.Value(csv.NewReader(strings.NewReader(s.Run("site audit --config " + configFile))).ReadAll())
		for _, row := range rows[1:] {
			if getCell := func(column string) string { return row[slices.Index(rows[0], column)] }; getCell("query_hash") == fmt.Sprintf("%x", digest[:16]) {
				packet = client.Packet{Site: site, ReleaseID: getCell("release_id"), PatientCount: require.Value(strconv.Atoi(getCell("patient_count")))}
				return true
			}
		}
		return false
	}) {
		s.T.Fatalf("answer %s omits site %s, whose audit log has no packet for it", queryID, site)
	}
	s.T.Logf("answer %s omits site %s, which replied late", queryID, site)
	return packet
}

// waitForIncludingAnswer repeats the query of omitting under new ids, and returns the first answer that includes site.
func (s *Shell) waitForIncludingAnswer(site string, omitting client.Answer) (including client.Answer) {
	s.T.Helper()
	commandLine, _ := s.queryCommands.Load(omitting.QueryID)
	for range maxRepeatCount {
		if including = s.RunQuery(commandLine.(string)); slices.ContainsFunc(including.Included, func(included client.IncludedSite) bool { return included.Site == site }) {
			return including
		}
	}
	s.T.Fatalf("site %s is in none of %d repeats of query %s", site, maxRepeatCount, omitting.QueryID)
	return including
}

func (s *Shell) readPackets(cluster *manifest.Manifest, answer client.Answer) []client.Packet {
	s.T.Helper()
	var document client.Packets
	require.NoError(s.T, json.Unmarshal([]byte(s.ReadQuery(cluster, answer.QueryID, "").Packets), &document))
	return document.Packets
}

// ListSentPackets returns the packets of answer and those of the sites that it omits, sorted by site.
func (s *Shell) ListSentPackets(cluster *manifest.Manifest, answer client.Answer) []client.Packet {
	s.T.Helper()
	packets := s.readPackets(cluster, answer)
	for _, site := range answer.Missing {
		if !IsOmitted(answer, site) || !site.MayHoldCases {
			continue
		}
		audited := s.waitForAuditedPacket(site.Site, "cluster/nodes/"+site.Site+"/node.toml", answer.QueryID)
		delivered := s.readPackets(cluster, s.waitForIncludingAnswer(site.Site, answer))
		index := slices.IndexFunc(delivered, func(packet client.Packet) bool {
			return packet.Site == site.Site && packet.ReleaseID == audited.ReleaseID && packet.PatientCount == audited.PatientCount
		})
		if index < 0 {
			s.T.Fatalf("the audit log has packet %+v, but a repeat of the query has %+v", audited, delivered)
		}
		packets = append(packets, delivered[index])
	}
	slices.SortFunc(packets, func(a, b client.Packet) int { return strings.Compare(a.Site, b.Site) })
	return packets
}

// SplitSites returns the sorted names of the enrolled sites that sent a packet for answer, and of those that it lists as
// missing for another cause. silentSites are known to send none.
func (s *Shell) SplitSites(answer client.Answer, silentSites []string) (senders, missing []string) {
	s.T.Helper()
	for _, site := range answer.Included {
		senders = append(senders, site.Site)
	}
	for _, site := range answer.Missing {
		if IsOmitted(answer, site) && !slices.Contains(silentSites, site.Site) {
			s.waitForAuditedPacket(site.Site, site.Site+"/node.toml", answer.QueryID)
			s.waitForIncludingAnswer(site.Site, answer)
			senders = append(senders, site.Site)
		} else {
			missing = append(missing, site.Site)
		}
	}
	slices.Sort(senders)
	return senders, missing
}
