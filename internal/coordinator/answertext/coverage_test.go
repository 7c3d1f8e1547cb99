package answertext

import (
	"testing"

	"tolvera.example/oncopool/client"
)

func TestRetryIsAdvisedOnlyIfASiteCanReturn(t *testing.T) {
	for reason, expected := range map[string]bool{"paused": true, "unavailable": true, "budget_exhausted": false, "requester_limit": false} {
		answer := &client.Answer{Reasons: []string{"site_coverage"}, Refused: []client.UnheardSite{{Site: "s", Reason: reason}}}
		if actual := canRetry(answer); actual != expected {
			t.Errorf("%s: got %t, expected %t", reason, actual, expected)
		}
	}
}
