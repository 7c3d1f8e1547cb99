package endtoend

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/localcluster"
)

// formatStagedCases returns a case file with the given numbers of lung cancers in stages III and IV, and colon cancers in stage IV.
func formatStagedCases(site string, patientCounts ...int) string {
	// The lead is so large that no outcomes of a small site could change it, although only three others send counts.
	courses := append(slices.Repeat([]string{"platinum,PR", "taxane,PD"}, 5), "platinum,PD", "taxane,PR")
	var text strings.Builder
	text.WriteString("patient_id,cancer_type,stage,line,therapy,outcome,biomarkers\n")
	for group, patientCount := range patientCounts {
		for index := range patientCount {
			// The sites must differ in their records, or they would count as duplicates.
			fmt.Fprintf(&text, "%s-%d-%d,%s,1,%s,TP53:R%dH\n", site, group, index, [...]string{"LUAD,III", "LUAD,IV", "COAD,IV"}[group],
				courses[index%len(courses)], site[len(site)-1]+byte(len(site)*10))
		}
	}
	return text.String()
}

func TestSmallSiteWithholdsOnlyWhatTheQueryDoesNotNeed(t *testing.T) {
	s := harness.NewShell(t)
	for index := range 3 {
		name := fmt.Sprint("center-", index)
		s.WriteFile(fmt.Sprintf("cases/r%d/%s.csv", index%2, name), formatStagedCases(name, 40, 2100+300*index, 500+100*index))
	}
	s.WriteFile("cases/r1/small.csv", formatStagedCases("small", 3, 4, 6))
	options := localcluster.NewOptions()
	options.CasesDir, options.StoreCount = s.GetPath("cases"), 3
	c := harness.StartCluster(t, options)
	s.Directory = c.Directory
	sumMetric := func(role, name string) (sum float64) {
		for series, text := range c.ScrapeMetrics(role) {
			if value, err := strconv.ParseFloat(text, 64); err == nil && strings.HasPrefix(series, name) {
				sum += value
			}
		}
		return sum
	}
	const spentMetric, secondRoundMetric = `oncopool_site_budget_spent_points{instance="small"`, "oncopool_second_round_queries_total"

	common := c.Submit(profile.Profile{CancerType: "LUAD", Stage: "IV"})
	if !common.IsSuggestion() || common.WithheldSiteCount != 1 || !slices.Equal(common.Abstained, []string{"small"}) || common.Coverage.Site != 1 || common.Coverage.Evidence != 0.95 {
		t.Fatalf("the common profile has the answer %+v, expected a suggestion for which the small site withheld", common)
	}
	if spent, count := sumMetric("site", spentMetric), sumMetric("coordinator", secondRoundMetric); spent+count != 0 {
		t.Errorf("the common profile cost %v points and %v second round trips", spent, count)
	}
	if packets := s.Run("get --cluster . --packets " + common.QueryID); !strings.Contains(packets, `"withheld":[{"site":"small","bound":4}]`) {
		t.Errorf("the packets document lacks the bound:\n%s", packets)
	}

	// The coarse catalog has no stages, so only the replies show that this profile is rare.
	rare := c.Submit(profile.Profile{CancerType: "LUAD", Stage: "III"})
	if len(rare.Included) != 4 || rare.ClosedBy != "complete" || sumMetric("site", spentMetric) != 10 || sumMetric("coordinator", secondRoundMetric) != 1 {
		t.Errorf("the rare profile has the answer %+v, expected all sites after one second round trip", rare)
	}
	for _, queryID := range []string{common.QueryID, rare.QueryID} {
		output := s.Run("verify --cluster . --attest " + queryID)
		namesWithheld := strings.Contains(output, "withheld: 1 of 4 sites, with at most 4 patients")
		if !strings.Contains(output, "attested: 4 of 4 sites") || namesWithheld != (queryID == common.QueryID) {
			t.Errorf("verify --attest printed:\n%s", output)
		}
	}
	c.CheckHistory()

	// The exhausted site replays its paid packet after an import that enlarges it.
	siteFlag := " --config " + c.FindNode("small").ConfigFile
	s.Run("site budget --limit 10" + siteFlag)
	s.WriteFile("next.csv", formatStagedCases("small", 9, 4, 6))
	s.Run("site import next.csv" + siteFlag)
	replayed := c.Submit(profile.Profile{CancerType: "LUAD", Stage: "III"})
	if len(replayed.Included) != 4 || replayed.Included[3].EvidenceVersion != 1 {
		t.Errorf("after the import the answer is %+v, expected the paid packet of evidence version 1", replayed)
	}
	if replayed.Coverage.Evidence != 0.9 {
		t.Errorf("coverage.evidence is %v, expected 0.9 for 123 of 129 patients and the rounded bound", replayed.Coverage.Evidence)
	}
	if output := s.Run("verify --cluster . --attest " + replayed.QueryID); !strings.Contains(output, "attested: 4 of 4 sites") {
		t.Errorf("verify --attest of the replay printed:\n%s", output)
	}
	// With only its reserve left, it replays on the first request and pays on the second.
	s.Run("site budget --limit 14" + siteFlag)
	if paid := c.Submit(profile.Profile{CancerType: "LUAD", Stage: "III"}); len(paid.Included) != 4 || paid.Included[3].EvidenceVersion != 2 || paid.Coverage.Evidence != 1 {
		t.Errorf("with a reserve the answer is %+v, expected the current packet of evidence version 2", paid)
	}
	if exhausted := c.Submit(profile.Profile{CancerType: "LUAD", Stage: "IV"}); !exhausted.IsSuggestion() || exhausted.WithheldSiteCount != 1 {
		t.Errorf("the exhausted site gives the common profile the answer %+v", exhausted)
	}

	// With 15 of 16 points it refuses a packet that is too large to withhold, and pays when the site coverage depends on it.
	s.WriteFile("next.csv", formatStagedCases("small", 9, 4, 12))
	s.Run("site import next.csv" + siteFlag)
	s.Run("site budget --limit 16" + siteFlag)
	previousCount := sumMetric("coordinator", secondRoundMetric)
	if decisive := c.Submit(profile.Profile{CancerType: "COAD"}); len(decisive.Included) != 4 || sumMetric("coordinator", secondRoundMetric) != previousCount+1 {
		t.Errorf("the answer is %+v, expected all sites after one second round trip", decisive)
	}

	// A packet that an import leaves unchanged is sent, and attested, under the new evidence version.
	center := " --config " + c.FindNode("center-0").ConfigFile
	s.WriteFile("next.csv", formatStagedCases("center-0", 40, 2100, 510))
	s.Run("site import next.csv" + center)
	renumbered := c.Submit(profile.Profile{CancerType: "LUAD", Stage: "IV"})
	if output := s.Run("verify --cluster . --attest " + renumbered.QueryID); renumbered.Included[0].EvidenceVersion != 2 || !strings.Contains(output, "attested: 4 of 4 sites") {
		t.Errorf("verify --attest of %+v printed:\n%s", renumbered.Included, output)
	}
}
