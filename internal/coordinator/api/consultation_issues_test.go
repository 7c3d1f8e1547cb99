package api

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestKnownIssueConsultationWaitsForItsOtherEndpoints(t *testing.T) {
	var elapsed time.Duration
	synctest.Test(t, func(t *testing.T) {
		f := newGatheringFixture(t, func(query backend.Query) time.Duration {
			if strings.HasSuffix(query.ID, ":alive_12m") {
				return gather.MaxDeadline
			}
			return partGatherTime
		})
		startedAt := time.Now()
		f.expect(http.StatusOK, f.gateway, postConsultation, formatQuery("q", "V600E"), `"is_incomplete":false`)
		elapsed = time.Since(startedAt)
	})
	require.KnownIssue(t, elapsed <= time.Second, true, false)
}

func TestKnownIssueSecondWaitLeavesAConsultationIncomplete(t *testing.T) {
	var body string
	synctest.Test(t, func(t *testing.T) {
		var f *fixture
		f = newGatheringFixture(t, func(query backend.Query) time.Duration {
			if query.ID == "q" {
				f.backend.saveAbstentions(query)
			}
			return query.MinGatherTime // The broader query and then its other endpoints wait for a silent site.
		})
		body = f.expect(http.StatusOK, f.gateway, postConsultation, formatQuery("q", "V600E")).Body.String()
	})
	require.KnownIssue(t, strings.Contains(body, `"is_incomplete":true`), false, true)
}
