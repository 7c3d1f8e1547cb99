package evaluation

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestPartnerAndHistoryDecideTheLeadingRegimen(t *testing.T) {
	report := &Report{}
	require.NoError(t, runRegimens(&Options{Seed: 1, TrialCount: 8}, report))
	if misses := report.ListMisses(); len(misses) > 0 {
		t.Errorf("missed %+v", misses)
	}
}
