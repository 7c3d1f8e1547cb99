package endtoend

import (
	"os"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestCompletedReviewFileIsTheMapping(t *testing.T) {
	s := harness.NewShell(t)
	s.WriteFile("cases.csv", "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers\n1,Lunge,IV,1,cisplatin,PR,\n")
	s.RequireFailure("site check cases.csv --review review.toml", "Lunge")
	s.WriteFile("review.toml", strings.Replace(string(require.Value(os.ReadFile(s.GetPath("review.toml")))), `"Lunge" = ""`, `"Lunge" = "LUAD"`, 1))
	for _, flag := range []string{"--review", "--mapping"} {
		if report := s.Run("site check cases.csv --json " + flag + " review.toml"); !strings.Contains(report, `"LUAD":1`) || !strings.Contains(report, `"review_item_count":0`) {
			t.Errorf("%s: got %s, expected one course and no review item", flag, report)
		}
	}
}
