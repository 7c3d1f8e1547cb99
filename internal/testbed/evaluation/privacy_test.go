package evaluation

import "testing"

// The study's control arm shows that the same attack succeeds on unrounded figures.
func TestPooledAnswersIsolateNoPatient(t *testing.T) {
	report, err := Run(Options{Seed: 1, Studies: []string{StudyPrivacy, StudyNoise}, TrialCount: 50, QueryCount: 500, SiteCount: 60, MaxCaseCount: 2500})
	if err != nil {
		t.Fatal(err)
	}
	if len(report.Checks) == 0 || len(report.ListMisses()) > 0 {
		t.Fatalf("expected every target to be met:\n%s", report.FormatMarkdown())
	}
}
