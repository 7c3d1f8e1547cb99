package entry

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/testbed/require"
)

func admitQuery(t *testing.T, m *Machine, now time.Duration) *Query {
	t.Helper()
	q := &Query{Notify: func() {}}
	require.NoError(t, m.Admit(q, now))
	return q
}

// exhaustCredit returns the queries that hold all the credit.
func exhaustCredit(t *testing.T, m *Machine, now time.Duration) (admitted []*Query) {
	t.Helper()
	for m.window.HasCredit(now) {
		admitted = append(admitted, admitQuery(t, m, now))
	}
	return admitted
}

func TestQueuedQueriesAreAdmittedInOrder(t *testing.T) {
	m := NewMachine(Settings{}, nil)
	admitted := exhaustCredit(t, m, 1)
	var queued []*Query
	var notifiedIndexes []int
	for index := range 4 {
		queued = append(queued, &Query{Notify: func() { notifiedIndexes = append(notifiedIndexes, index) }})
		require.NoError(t, m.Admit(queued[index], 2))
	}
	m.Finish(queued[1], 3) // Its client has gone.
	expected := []int{0, 2, 3}
	for count, index := range expected {
		if m.Finish(admitted[count], 4); !slices.Equal(notifiedIndexes, expected[:count+1]) || !queued[index].IsAdmitted() {
			t.Fatalf("queries %v were admitted, expected %v", notifiedIndexes, expected[:count+1])
		}
	}
}

func TestOpenQueriesAreBounded(t *testing.T) {
	for name, waitsForLateSite := range map[string]bool{"waiting for credit": false, "waiting for a late site": true} {
		t.Run(name, func(t *testing.T) {
			m := NewMachine(Settings{}, nil)
			var open []*Query
			for range maxRequestCount {
				if open = append(open, admitQuery(t, m, 1)); waitsForLateSite {
					m.returnCredit(open[len(open)-1], false, 1)
				}
			}
			if err := m.Admit(&Query{}, 2); !errors.Is(err, errRequestLimit) || !errors.Is(m.CheckCapacity(2), errRequestLimit) {
				t.Errorf("Admit returned %v and CheckCapacity %v, expected errRequestLimit", err, m.CheckCapacity(2))
			}
			for _, q := range slices.Backward(open) {
				m.Finish(q, 3)
			}
			if m.queryCount != 0 || len(m.queue) != 0 || len(exhaustCredit(t, m, 4)) != len(exhaustCredit(t, NewMachine(Settings{}, nil), 4)) {
				t.Error("finished queries still count, are queued or hold credit")
			}
		})
	}
}

func TestQueueingRefusesAtOnceUntilItEnds(t *testing.T) {
	m, now := NewMachine(Settings{}, nil), time.Duration(1)
	var admitted []*Query
	for _, latency := range []time.Duration{100 * time.Millisecond, time.Second} {
		admitted = append(exhaustCredit(t, m, now), admitted...)
		now += latency
		m.returnCredit(admitted[0], true, now)
	}
	if err := m.Admit(&Query{}, now); !errors.Is(err, errNoCredit) {
		t.Errorf("Admit returned %v, expected errNoCredit", err)
	}
	for _, q := range admitted {
		m.Finish(q, now)
	}
	now += 2 * time.Second
	if exhaustCredit(t, m, now); admitQuery(t, m, now).IsAdmitted() {
		t.Error("a query was admitted without credit")
	}
}

func TestQueueIsNoLongerThanTheCreditOnceThatGrowsSlowly(t *testing.T) {
	m, now := NewMachine(Settings{}, nil), time.Duration(1)
	var admitted []*Query
	for _, latency := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond} {
		admitted = append(exhaustCredit(t, m, now), admitted...)
		now += latency
		m.returnCredit(admitted[0], true, now)
		admitted = admitted[1:]
	}
	for range append(admitted, exhaustCredit(t, m, now)...) {
		admitQuery(t, m, now)
	}
	if err := m.Admit(&Query{}, now); !errors.Is(err, errNoCredit) {
		t.Errorf("Admit returned %v, expected errNoCredit", err)
	}
}

func TestBackgroundQueriesYieldToLiveOnes(t *testing.T) {
	m, now := NewMachine(Settings{}, nil), time.Duration(1)
	var open []*Query
	admitBackground := func() error {
		q := &Query{Query: backend.Query{IsBackground: true}, Notify: func() {}}
		err := m.Admit(q, now)
		if err == nil {
			open = append(open, q)
		}
		return err
	}
	for range backgroundQueryLimit {
		require.NoError(t, admitBackground())
	}
	if err := admitBackground(); !errors.Is(err, errNoSpareCapacity) || m.isOverloaded(now) {
		t.Fatalf("a background query above the limit got %v, or counted as an overload", err)
	}
	live := exhaustCredit(t, m, now)
	if len(live) < backgroundQueryLimit {
		t.Errorf("background queries left credit for %d live ones, expected at least %d", len(live), backgroundQueryLimit)
	}
	m.Finish(admitQuery(t, m, now), now) // It got no credit.
	for _, q := range append(open, live...) {
		m.Finish(q, now)
	}
	if err := admitBackground(); !errors.Is(err, errNoSpareCapacity) {
		t.Errorf("a background query got %v just after a live one was refused", err)
	}
	now += 3 * time.Second
	require.NoError(t, admitBackground())
}
