package entry

import (
	"testing"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestCheckInvariantsFindsACorruptedMachine(t *testing.T) {
	for expected, corrupt := range map[string]func(*Machine, *Query){
		"of 0 queries":           func(m *Machine, _ *Query) { m.queryCount-- },
		"reachableCount is 1":    func(m *Machine, _ *Query) { m.reachableCount++ },
		"the counts are 2 and 1": func(_ *Machine, q *Query) { q.repliedCount++ },
		"has the reply of":       func(_ *Machine, q *Query) { q.sites[1].replyNumber = 1 },
		"without a frozen":       func(_ *Machine, q *Query) { q.deferred = make([]arrival, 1) },
		"which is unreachable": func(m *Machine, _ *Query) {
			m.trackedSites = []*siteTracker{{relays: []*RelayConn{{}}}}
		},
	} {
		m := NewMachine(Settings{}, nil)
		q := &Query{Notify: func() {}}
		require.NoError(t, m.Admit(q, 1))
		q.inbox = newInbox(2, 1)
		q.addItem(&request{plan: &plan{siteIndexes: []int{0}}}, 0, 0, wire.ItemReply, []byte{1})
		m.queries[q.id] = q
		require.NoError(t, m.CheckInvariants())
		corrupt(m, q)
		require.ErrorContains(t, m.CheckInvariants(), expected)
	}
}
