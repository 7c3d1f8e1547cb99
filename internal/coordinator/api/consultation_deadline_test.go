package api

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// saveAbstentions saves an answer to query in which every site abstains, so that a consultation broadens it.
func (b *fakeBackend) saveAbstentions(query backend.Query) {
	inputs := buildRecord(query).Inputs
	for index := range inputs.Sites {
		inputs.Sites[index].Reply = evidence.Reply{State: evidence.Abstained}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.records[query.ID] = answer.NewRecord(inputs, answer.Decide(inputs), "complete")
}

// The broader query and its other endpoints run in sequence, and each awaits the slow site.
func TestBroadenedConsultationMeetsTheDeadlineDespiteASlowSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f *fixture
		f = newGatheringFixture(t, func(query backend.Query) time.Duration {
			if query.ID != "q" {
				return 2 * time.Second
			}
			f.backend.saveAbstentions(query)
			return 0
		})
		for _, expected := range []string{`"is_incomplete":true`, `"is_incomplete":false`} {
			startedAt := time.Now()
			f.expect(http.StatusOK, f.gateway, postConsultation, formatQuery("q", "V600E"), `"broader":{`, expected)
			if elapsed := time.Since(startedAt); elapsed > client.MaxTimeout {
				t.Errorf("the response with %s took %v, expected at most %v", expected, elapsed, client.MaxTimeout)
			}
		}
	})
}
