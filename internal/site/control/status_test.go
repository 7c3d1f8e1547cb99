package control

import (
	"fmt"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestPausedSiteStatesTheLimitThatEnablingSets(t *testing.T) {
	growth := &Growth{PointsPerPatient: 25, YearlyAllowance: 3000, AllowancePoints: 3000}
	status := Status{Mode: ModePaused, ImportedPatientCount: 900, Budget: &Budget{Limit: 3000, Growth: growth}}
	var text strings.Builder
	status.WriteText(&text)
	if !strings.Contains(text.String(), "a limit of 25500 points for the 900 imported patients") {
		t.Errorf("unexpected status:\n%s", &text)
	}
	status.Budget.Limit = 25500
	require.Equal(t, status.DescribePendingLimit(), "")
	status.Budget.Limit, growth.PointsPerPatient = 3500, 0
	require.Equal(t, status.DescribePendingLimit(), "")
}

func TestStatusNamesForfeitedPoints(t *testing.T) {
	for forfeited, expected := range map[uint64]bool{0: false, 488: true} {
		status := Status{Budget: &Budget{Limit: 3000, Spent: 933, Forfeited: forfeited}}
		var text strings.Builder
		status.WriteText(&text)
		require.Equal(t, strings.Contains(text.String(), fmt.Sprintf("Forfeited         %d of the spent points", forfeited)), expected)
	}
}
