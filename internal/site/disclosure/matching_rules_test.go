package disclosure

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

// sentPacket is a packet with its patients, its matched rows and the evidence version that answers list.
type sentPacket struct {
	evidence.Packet
	patientIDs   []string
	matchedHash  uint64
	listedNumber uint64
}

func listSentPackets(version *Version, profiles []profile.Profile, patientIDs []string) []sentPacket {
	packets, membership := make([]sentPacket, len(profiles)), version.NewMembership(patientIDs...)
	for index, p := range profiles {
		if packet, isReleased := version.Release(p); isReleased {
			matched, _ := membership.version.matchProfile(p)
			sent := sentPacket{Packet: packet, patientIDs: membership.ListIncluded(p), listedNumber: max(packet.EvidenceVersion, version.GetLastChangeNumber())}
			for _, row := range matched {
				sent.matchedHash += cohort.MixBits(uint64(row.Patient)<<32 + row.GetResultCode() + cohort.MixBits(version.index.GetStratumCode(&row)))
			}
			packets[index] = sent
		}
	}
	return packets
}

// Stains and second targeted variants change what a row matches, and neither its fingerprint nor its generation.
func TestNewMatchingRulesKeepTheDistanceAndPaidPackets(t *testing.T) {
	t.Parallel()
	var profiles []profile.Profile
	for _, findings := range []string{"", "EGFR", "EGFR:expression", "EGFR:L858R", "EGFR:exon20ins", "KRAS", "EGFR KRAS", "EGFR:exon20ins KRAS"} {
		for _, cancerType := range []string{"LUAD", "NSCLC", "COAD"} {
			for line := range 3 {
				profiles = append(profiles, profile.Profile{CancerType: cancerType, Line: line, Biomarkers: parseBiomarkers(strings.Fields(findings)...)})
			}
		}
	}
	keptCount, changedCount := 0, 0
	for seed := range uint64(30) {
		random, patientCount := rand.New(rand.NewPCG(seed, 2)), 40+3*int(seed)
		var patientIDs []string
		for patient := range patientCount {
			patientIDs = append(patientIDs, fmt.Sprint("patient-", patient))
		}
		courses := generateCourses(random, 0, patientCount)
		for index := range courses {
			if random.IntN(2+int(seed%4)*4) == 0 {
				courses[index].Biomarkers = slices.Concat(courses[index].Biomarkers, parseBiomarkers(pickRandom(random, "EGFR:expression", "EGFR:A767_V769dup")))
			}
		}
		first := require.Value(Build(BuildInput{Number: 1, Courses: courses[:len(courses)*3/4], Definition: testDefinition, Key: testKey, IsFormat3: true}))
		second := buildSuccessor(t, first, BuildInput{Courses: courses, IsFormat3: true})
		before := listSentPackets(second, profiles, patientIDs)
		after := listSentPackets(buildWithSecondTargetRule(reopenVersion(t, second), 3, courses), profiles, patientIDs)
		all := slices.Concat(listSentPackets(first, profiles, patientIDs), before, after)
		for index, packet := range after {
			if packet.patientIDs == nil {
				continue
			}
			if previous := before[index]; packet.listedNumber < previous.listedNumber {
				t.Errorf("seed %d, %v: the listed version falls from %d to %d", seed, profiles[index], previous.listedNumber, packet.listedNumber)
			} else if packet.matchedHash != previous.matchedHash {
				changedCount++
			} else if keptCount++; packet.ReleaseID != previous.ReleaseID {
				t.Errorf("seed %d, %v: the same courses have a new release id", seed, profiles[index])
			}
			for _, other := range all {
				if distance := countDifferentPatients(other.patientIDs, packet.patientIDs, "", ""); distance > 0 && distance < minDistance {
					t.Errorf("seed %d, %v: %v and %v differ in %d patients", seed, profiles[index], packet.patientIDs, other.patientIDs, distance)
				}
			}
		}
	}
	if keptCount < 100 || changedCount < 100 {
		t.Errorf("%d packets are unchanged and %d changed, expected at least 100 of each", keptCount, changedCount)
	}
}
