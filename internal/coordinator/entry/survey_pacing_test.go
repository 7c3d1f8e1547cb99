package entry

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestSlowQueryIsNotSurveyedAtEachResponse(t *testing.T) {
	n := newBenchmarkNetwork(t)
	q := &Query{Query: n.query, Notify: func() {}}
	require.NoError(t, n.Admit(q, n.now))
	n.Start(q, n.sites, n.now)
	n.ConfirmRoster(q, n.sites, n.now)
	n.now += 300 * time.Millisecond
	surveyTimes, progress := map[time.Duration]bool{}, Progress{}
	for index, relay := range n.relays {
		n.now += time.Millisecond
		message := wire.AppendResponse(nil, &wire.Response{QueryID: q.id, RequestIndex: uint64(index), ScatterID: 1, Items: n.items[index]})
		require.NoError(t, n.Receive(relay, wire.KindResponse, message, n.now))
		q.nextReplyDueAt = 0 // The responses are too far apart to count as a backlog.
		progress = n.advanceQuery(q, n.now)
		surveyTimes[q.nextSurveyAt] = true
	}
	if len(surveyTimes) > len(n.relays)/3 || progress.ClosedBy == "" {
		t.Errorf("%d responses caused %d surveys and %+v, expected a third as many, and the close at the last", len(n.relays), len(surveyTimes), progress)
	}
}
