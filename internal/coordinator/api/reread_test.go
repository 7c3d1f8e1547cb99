package api

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestReadOfAConsultationEqualsItsSubmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, queryCount := newGatheringFixture(t, func(backend.Query) time.Duration { return 0 }), 0
		for _, level := range []string{"class", "regimen"} {
			for _, after := range []string{"", "ADT", "ARPI", "aromatase inhibitor", "EGFR TKI", "endocrine", "Taxotere"} {
				for _, priorTherapies := range [][]string{{}, {"paclitaxel", "cisplatin + taxane", "adjuvant letrozole"}} {
					queryCount++
					body := map[string]any{"query_id": fmt.Sprint(queryCount), "profile": map[string]any{
						"cancer_type": "PRAD", "stage": "IV", "after": after, "therapy_level": level, "prior_therapies": priorTherapies,
					}}
					submitted := f.expect(200, f.gateway, postConsultation, string(require.Value(json.Marshal(body))), `"endpoints"`)
					if read := f.expect(200, f.gateway, fmt.Sprintf("GET /v1/queries/%d/consultation", queryCount), ""); read.Body.String() != submitted.Body.String() {
						t.Errorf("the read of %v differs from its submission", body)
					}
				}
			}
		}
	})
}

func TestPartsOfAProfileThatAnEarlierReleaseSavedAreFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGatheringFixture(t, func(backend.Query) time.Duration { return 0 })
		f.expect(200, f.gateway, postConsultation, `{"query_id": "q", "profile": {"cancer_type": "PRAD", "after": "ADT", "therapy_level": "regimen"}}`)
		exact := f.backend.scattered[slices.IndexFunc(f.backend.scattered, func(query backend.Query) bool { return query.ID == "q" })]
		exact.Profile.PriorTherapies = []string{"androgen deprivation therapy"} // its parts have endocrine too
		f.backend.records["q"] = buildRecord(exact)
		f.expect(200, f.gateway, "GET /v1/queries/q/consultation", "", `"other_level_id"`, `"endpoints"`)
	})
}

func TestLetterCaseHidesNoOwnAnswer(t *testing.T) {
	f := newFixture(t, config.Network{})
	issueToken := func(hospital, subject string) string {
		token, _, err := auth.IssueToken(t.Context(), f.store, auth.Principal{Hospital: hospital, Subject: subject, Role: auth.RoleClinician}, time.Now(), time.Hour)
		require.NoError(t, err)
		return token
	}
	f.expect(200, issueToken("north", "Lee"), postQuery, formatQuery("q", "V600E"))
	for _, token := range []string{issueToken("north", "lee"), issueToken("North", "LEE")} {
		f.expect(200, token, "GET /v1/recent-answers", "", `"query_id":"q"`)
		f.expect(200, token, "GET /v1/queries/q", "")
		f.expect(200, token, postQuery, formatQuery("q", "V600E"))
	}
}

func TestMain(m *testing.M) {
	config.RaiseNetworkVersion(transport.NewestVersion)
	m.Run()
}
