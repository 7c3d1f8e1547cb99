package formats

import (
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// This file adds to a fixture what later imports and a refresh store at the sites, and reads it back.

// The synthetic cases have none of these cancer types.
const (
	// withheldCancerType has 4 patients at fixtureSite, and over 2,000 at the others.
	withheldCancerType = "MCC"
	// guardedCancerType has firstGuardedCount patients in one version of fixtureSite, and addedGuardedCount more in the next.
	guardedCancerType                    = "THYC"
	firstGuardedCount, addedGuardedCount = 12, 5
	// followUpCancerType has patients at every site but fixtureSite.
	followUpCancerType = "ANSC"
	// staleCancerType has patients at refreshedSite, which can pay only for the packet of an earlier import.
	staleCancerType = "VSC"
)

const (
	// refreshedSite has a mapping file with a resolved term and a merged id.
	refreshedSite = "r01-s003"
	returningSite = "r01-s004"
)

func formatSiteFlag(site string) string { return " --config cluster/nodes/" + site + "/node.toml" }

func formatCasePath(site string) string { return "cluster/cases/r01/" + site + ".csv" }

func readCases(s *harness.Shell, site string) string {
	return string(require.Value(os.ReadFile(s.GetPath(formatCasePath(site)))))
}

// appendPatients adds the patients firstIndex to firstIndex+count-1 of cancerType to the case file of site. No two have the same record.
func appendPatients(s *harness.Shell, site, cancerType string, firstIndex, count int) {
	var rows strings.Builder
	for index := firstIndex; index < firstIndex+count; index++ {
		course := [...]string{"platinum,PR,%s,carboplatin", "taxane,PD,%s,paclitaxel", "platinum,CR,%s,carboplatin", "taxane,SD,%s,paclitaxel", "platinum,PD,%s,carboplatin"}[index%5]
		variant := fmt.Sprintf("NOTCH1:R%c%03dH", site[len(site)-1], index%50)
		fmt.Fprintf(&rows, "%s-%d,%s,IV,1,%s,0,,,%d,0,1\n", cancerType, index, cancerType, fmt.Sprintf(course, variant), 400+index)
	}
	s.WriteFile(formatCasePath(site), readCases(s, site)+rows.String())
}

func importCases(s *harness.Shell, site string) string {
	return s.Run("site import " + formatCasePath(site) + formatSiteFlag(site))
}

// importLaterExports leaves the latest export of each site in its case file.
func importLaterExports(s *harness.Shell) {
	appendPatients(s, fixtureSite, withheldCancerType, 0, 4)
	for _, additions := range [][2]int{{0, firstGuardedCount}, {firstGuardedCount, addedGuardedCount}} {
		appendPatients(s, fixtureSite, guardedCancerType, additions[0], additions[1])
		importCases(s, fixtureSite)
		s.SubmitQuery("--cancer-type " + guardedCancerType)
	}
	appendPatients(s, refreshedSite, staleCancerType, 0, 12)
	for _, site := range []string{"r01-s002", refreshedSite, returningSite} {
		appendPatients(s, site, withheldCancerType, 0, 800)
		appendPatients(s, site, followUpCancerType, 0, 40)
		importCases(s, site)
	}
	s.SubmitQuery("--cancer-type " + staleCancerType)

	appendPatients(s, refreshedSite, staleCancerType, 12, 5)
	renamer := strings.NewReplacer("\n"+followUpCancerType+"-0,", "\nmerged,", ",platinum,CR,NOTCH1", ",platinum,gone,NOTCH1")
	s.WriteFile(formatCasePath(refreshedSite), renamer.Replace(readCases(s, refreshedSite)))
	directory := "cluster/nodes/" + refreshedSite
	s.WriteFile(directory+"/mapping.toml", "version = 1\n[outcomes]\ngone = 'CR'\n[patients]\n'"+followUpCancerType+"-0' = 'merged'\n")
	s.WriteFile(directory+"/refresh.toml", "version = 1\nbackup_dir = 'backups'\ncommand = ['cat', '../../../"+formatCasePath(refreshedSite)+"']\n")
	s.Run("site refresh" + formatSiteFlag(refreshedSite))
}

// addStaleReplay lowers the limit of refreshedSite to what it has spent, and adds an outdated packet and an unpaid section.
// It must follow every other query that costs points.
func addStaleReplay(s *harness.Shell, cluster *manifest.Manifest, expected *expectedState) {
	s.Run(fmt.Sprint("site budget --limit ", readSpentPoints(s, cluster)[refreshedSite], formatSiteFlag(refreshedSite)))
	// All added patients have NOTCH1, so that packet is free, unlike its block of staleCancerType.
	for _, query := range []harness.SavedQuery{{ID: "stale", Flags: "--cancer-type " + staleCancerType}, {ID: "unpaid-sections", Flags: "--biomarker NOTCH1"}} {
		s.SubmitQuery("--query-id " + query.ID + " " + query.Flags)
		expected.Queries = append(expected.Queries, s.ReadQuery(cluster, query.ID, query.Flags))
	}
}

// readSiteStatuses returns the members of each site's status that only a command changes, by site and path.
func readSiteStatuses(s *harness.Shell, cluster *manifest.Manifest) map[string]any {
	values := map[string]any{}
	for _, site := range cluster.ListNodes(manifest.RoleSite) {
		var status any
		require.NoError(s.T, json.Unmarshal([]byte(s.Run("site status --json"+formatSiteFlag(site.Name))), &status))
		for path := range strings.FieldsSeq(`mode patient_count withdrawn_count floor noise_variance denied_requesters budget.limit budget.requester_limit
			budget.growth.yearly_allowance budget.growth.allowance_points budget.growth.is_confirmed freshness.imported_at freshness.last_refresh.started_at freshness.last_refresh.result`) {
			value := status
			for name := range strings.SplitSeq(path, ".") {
				object, _ := value.(map[string]any)
				value = object[name]
			}
			if value != nil {
				values[site.Name+" "+path] = value
			}
		}
	}
	return values
}

// requireImportState requires the stored settings, and that further imports build on the stored history. It changes the evidence.
func requireImportState(s *harness.Shell, cluster *manifest.Manifest, expected *expectedState) {
	statuses := readSiteStatuses(s, cluster)
	for key, value := range expected.SiteStatuses {
		if !reflect.DeepEqual(statuses[key], value) {
			s.T.Errorf("the status member %s is %v, expected %v", key, statuses[key], value)
		}
	}

	if report := s.Run("site refresh" + formatSiteFlag(refreshedSite)); !strings.Contains(report, " 0 corrected") || !strings.Contains(report, "no new data") {
		s.T.Errorf("a refresh with the same cases and mapping changed patients:\n%s", report)
	}
	s.Run("site withdraw " + followUpCancerType + "-0" + formatSiteFlag(refreshedSite)) // It fails unless the merged id excludes its patient.

	// The remaining patients differ by one from those of the last version but one, which only the guard's history holds.
	cases, _, _ := strings.Cut(readCases(s, fixtureSite), fmt.Sprintf("%s-%d,", guardedCancerType, firstGuardedCount+1))
	s.WriteFile(formatCasePath(fixtureSite), cases)
	s.Run("site import --confirm-removals " + formatCasePath(fixtureSite) + fixtureSiteFlag)
	packets := s.ListSentPackets(cluster, s.SubmitQuery("--cancer-type "+guardedCancerType))
	if !slices.EqualFunc(packets, []int{firstGuardedCount}, func(packet client.Packet, count int) bool { return packet.PatientCount == count }) {
		s.T.Errorf("the packets for %s are %+v, expected one with the earlier %d patients", guardedCancerType, packets, firstGuardedCount)
	}
}
