package cdshooks

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestRegimenLevelReadsHistoryAndECOGFromTheChart(t *testing.T) {
	formatDate := func(ageDayCount int) string { return time.Now().AddDate(0, 0, -ageDayCount).Format(time.DateOnly) }
	for score, expected := range map[int]string{
		1: "LUAD||||response|after=carboplatin|level=regimen [ecog 0-1]", 2: "LUAD||||response|ecog=2+|level=regimen []", 3: "LUAD||||response|ecog=2+|level=regimen [ecog 3+]",
	} {
		f := newFixture(t, func(options *Options) { options.TherapyLevel = profile.LevelRegimen })
		f.getCards(outcomesPath, newCall("docetaxel", lungCancer, fhir.NewAdministration(formatDate(400), "pembrolizumab"),
			fhir.NewAdministration(formatDate(200), "carboplatin"), fhir.NewAdministration(formatDate(190), "pemetrexed"),
			fhir.NewObservation("89247-1", formatDate(3), "", "").With("valueInteger", score)))
		var sent struct{ Profile profile.Profile }
		require.NoError(t, json.Unmarshal([]byte(f.listRequests()[0]), &sent))
		if key := fmt.Sprint(sent.Profile.Key(), " ", sent.Profile.Qualifiers); key != expected {
			t.Errorf("ECOG %d gives the key %s, expected %s", score, key, expected)
		}
	}
}
