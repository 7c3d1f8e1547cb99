package evaluation

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

var runSmallPrivacyStudy = sync.OnceValues(func() (*Report, error) {
	return Run(Options{Seed: 1, Studies: []string{StudyPrivacy, StudyNoise}, TrialCount: 50, QueryCount: 500, SiteCount: 60, MaxCaseCount: 2500})
})

// isOutageTarget selects the targets that small networks miss.
func isOutageTarget(check Check) bool {
	return strings.Contains(check.Name, "worst endpoint") && !strings.Contains(check.Name, "import")
}

// The study's control arm shows that the same attack succeeds on unrounded figures.
func TestPooledAnswersIsolateNoPatient(t *testing.T) {
	report := require.Value(runSmallPrivacyStudy())
	if len(report.Checks) == 0 || slices.ContainsFunc(report.Checks, func(check Check) bool { return !check.IsMet && !isOutageTarget(check) }) {
		t.Fatalf("expected every other target than those across outages to be met:\n%s", report.FormatMarkdown())
	}
}

func TestKnownIssueSmallNetworksIsolateOutcomes(t *testing.T) {
	report := require.Value(runSmallPrivacyStudy())
	require.KnownIssue(t, slices.ContainsFunc(report.Checks, func(check Check) bool { return !check.IsMet && isOutageTarget(check) }), false, true)
}
