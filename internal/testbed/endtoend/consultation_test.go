package endtoend

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestSitesAttestEachStratumOfAConsultation(t *testing.T) {
	c := harness.StartCluster(t, harness.NewSmallOptions())
	s := &harness.Shell{T: t, Directory: c.Directory}
	answer := s.RunConsultation("--cluster . --query-id patient --cancer-type LUAD --biomarker KRAS --line 2")
	for _, role := range []profile.Role{profile.RoleOwn, profile.RoleBorrowed, profile.RoleOtherEndpoint} {
		hasSites := func(stratum client.Stratum) bool { return stratum.Role == role && stratum.SiteCount > 0 }
		if !slices.ContainsFunc(answer.Strata, hasSites) {
			t.Fatalf("no stratum with the role %v has a packet: %+v", role, answer.Strata)
		}
	}
	s.WaitForOutput("verify --cluster . --attest patient", "attested: 8 of 8 sites")

	s.Run("verify --cluster . --attest patient --save-attestations saved.json")
	s.WriteFile("packets.json", s.Run("get --cluster . --packets patient"))
	s.WriteFile("answer.json", s.Run("get --cluster . --json patient"))
	const offlineCheck = "verify --answer answer.json --packets packets.json --attestations saved.json --network-root "
	s.WaitForOutput(offlineCheck+c.Manifest.CAFile, "attested: 8 of 8 sites")
}

func TestConsultationWithoutMostSitesEscalatesAndIsFollowedUp(t *testing.T) {
	c := harness.StartCluster(t, harness.NewSmallOptions())
	s := &harness.Shell{T: t, Directory: c.Directory}
	stoppedSites := c.Manifest.ListNodes("site")[:5]
	for _, site := range stoppedSites {
		require.NoError(t, c.SignalNode(t.Context(), site.Name, syscall.SIGKILL))
	}
	first := s.RunConsultation("--cluster . --follow-up --query-id first --cancer-type LUAD --line 1")
	if first.Status != "insufficient_evidence" || len(first.Options) > 0 || len(first.Missing) < len(stoppedSites) {
		t.Fatalf("without %d of 8 sites the answer is %+v", len(stoppedSites), first)
	}
	firstText := s.Run("get --cluster . --json first")

	for _, site := range stoppedSites {
		require.NoError(t, c.StartNode(site.Name))
	}
	apiClient := require.Value(client.New(client.Options{URLs: c.Manifest.ListAPIURLs(), Token: c.Manifest.Tokens.Clinician}))
	defer apiClient.CloseIdleConnections()
	var state *client.FollowUp
	var err error
	if !harness.PollUntil(func() bool {
		state, err = apiClient.GetFollowUp(t.Context(), "first")
		return err == nil && state.QueryID != ""
	}) {
		t.Fatalf("the follow-up is %+v, with the error %v", state, err)
	}
	require.Equal(t, state.State, "changed")
	further := require.Value(require.Value(apiClient.GetAnswer(t.Context(), state.QueryID)).DecodeAnswer())
	if len(further.Options) == 0 || len(further.Strata) != len(first.Strata) {
		t.Errorf("the further answer has the options %v and the strata %+v", further.Options, further.Strata)
	}
	s.Run("verify --cluster . " + state.QueryID)
	require.Equal(t, s.Run("get --cluster . --json first"), firstText)
}

func TestConsultationByRegimenUsesClassesIfSitesRecordNoRegimens(t *testing.T) {
	s := harness.NewShell(t)
	require.NoError(t, os.MkdirAll(s.GetPath("cases/north"), 0o700))
	for siteIndex := range 4 {
		var rows strings.Builder
		rows.WriteString("patient_id,cancer_type,stage,line,therapy,outcome,biomarkers\n")
		for index := range 200 {
			// Platinum has a response rate of 70%, and taxane of 30%.
			therapy, responderLimit := "platinum", 7
			if index%2 == 1 {
				therapy, responderLimit = "taxane", 3
			}
			outcome := "PD"
			if index/2%10 < responderLimit {
				outcome = "PR"
			}
			fmt.Fprintf(&rows, "P%d,BLCA,IV,1,%s,%s,\n", index, therapy, outcome)
		}
		s.WriteFile(fmt.Sprintf("cases/north/site-%d.csv", siteIndex), rows.String())
	}
	options := localcluster.NewOptions()
	options.CasesDir, options.StoreCount = s.GetPath("cases"), 3
	s.Directory = harness.StartCluster(t, options).Directory

	answer := s.RunConsultation("--cluster . --cancer-type BLCA --line 1 --therapy-level regimen")
	if answer.Profile.IsRegimenLevel() || !slices.Equal(answer.LeadingSet, []string{"platinum"}) {
		t.Errorf("the answer for %+v has the leading set %v: %s", answer.Profile, answer.LeadingSet, answer.Headline)
	}
	s.Run("verify --cluster . " + answer.QueryID)
}
