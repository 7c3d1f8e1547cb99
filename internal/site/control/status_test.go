package control

import (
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
