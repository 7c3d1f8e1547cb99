package api

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestOnlyALastingMajorityOfRefusalsIsSustained(t *testing.T) {
	for name, test := range map[string]struct {
		// Each round refuses refusedCount queries, and then admits admittedCount.
		refusedCount, admittedCount int
		interval, duration          time.Duration
		expected                    string
	}{
		"three times the capacity":       {2, 1, 20 * time.Millisecond, 6 * time.Second, "sustained, 4"},
		"a minority":                     {1, 2, 20 * time.Millisecond, 6 * time.Second, "1, 1"},
		"a burst and its retries":        {100, 0, time.Second, 3 * time.Second, "1, 1"},
		"a cold start":                   {2, 1, 20 * time.Millisecond, 4 * time.Second, "1, 1"},
		"a coordinator that seldom runs": {100, 0, 2 * time.Second, 6 * time.Second, "sustained, 4"},
		"a few queries":                  {1, 0, 200 * time.Millisecond, 2 * time.Second, "1, 1"},
		"a few queries over 6 s":         {1, 0, 500 * time.Millisecond, 6 * time.Second, "1, 1"},
		"every query of a low rate":      {1, 0, 200 * time.Millisecond, 6 * time.Second, "sustained, 4"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, config.Network{})
				f.handlers[1] = f.handlers[0]
				var header http.Header
				for range 1 + test.duration/test.interval {
					f.backend.capacityErr = fmt.Errorf("%w: window is full", backend.ErrOverloaded)
					for range test.refusedCount {
						header = f.expect(http.StatusServiceUnavailable, f.clinician, postQuery, "").Header()
					}
					f.backend.capacityErr = nil
					for range test.admittedCount {
						f.expect(http.StatusUnauthorized, "", postQuery, "")
					}
					time.Sleep(test.interval)
				}
				require.Equal(t, header.Get(client.OverloadHeader)+", "+header.Get("Retry-After"), test.expected)
			})
		})
	}
}

func TestOnlyAStandingQueueInTheSocketsIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{Options: Options{Backend: &fakeBackend{}}}
		countRefusals := func(queryCount int, interval time.Duration, socketDelays ...time.Duration) (refusedCount int) {
			for index := range queryCount {
				if _, err := s.checkCapacity(socketDelays[index%len(socketDelays)]); err != nil {
					refusedCount++
				}
				time.Sleep(interval)
			}
			return refusedCount
		}
		const delay = 2 * maxSocketDelay
		var burstDelays []time.Duration
		for index := range 750 {
			burstDelays = append(burstDelays, time.Duration(index)*time.Millisecond)
		}
		require.Equal(t, countRefusals(len(burstDelays), time.Millisecond, burstDelays...), 0)
		require.Equal(t, countRefusals(100, 10*time.Millisecond, 0), 0)
		require.Equal(t, countRefusals(1000, 10*time.Millisecond, 0, 0, delay), 0)
		require.Equal(t, countRefusals(maxLead, 0, 0), 0)
		// A queue that follows a pause or a cold start drains within a few seconds.
		require.Equal(t, countRefusals(500, 10*time.Millisecond, delay), 0)
		require.Equal(t, countRefusals(100, 10*time.Millisecond, delay), 99)
		require.Equal(t, countRefusals(100, 10*time.Millisecond, 0), 0)
		// A queue that returns at once belongs to the same overload, and a later one does not.
		require.Equal(t, countRefusals(100, 10*time.Millisecond, delay), 60)
		require.Equal(t, countRefusals(300, 10*time.Millisecond, 0), 0)
		require.Equal(t, countRefusals(100, 10*time.Millisecond, delay), 0)
	})
}
