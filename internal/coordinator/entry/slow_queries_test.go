package entry

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestHealthReportsManySlowQueries(t *testing.T) {
	for name, test := range map[string]struct {
		siteCount, queryCount int
		age                   time.Duration
		expected              bool
	}{
		"all queries of the peak and their hedges wait": {400, 60, time.Second, false},
		"half as many wait in a large network":          {2000, 15, time.Second, true},
		"a few wait in a large network":                 {2000, 5, time.Second, false},
		"a burst in a large network":                    {2000, 60, 300 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			m, now := NewMachine(Settings{}, nil), time.Minute
			m.SetEntryCount(10)
			for index := range test.queryCount {
				q := &Query{submittedAt: now - test.age}
				q.sites, m.queries[uint64(index)] = make([]siteInbox, test.siteCount), q
			}
			require.Equal(t, m.GetHealth(0, now).HasManySlowQueries, test.expected)
		})
	}
}
