package ledger

import (
	"errors"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

// newSnapshotPair returns two processes with equal memory and disks, which share the register of original.
func newSnapshotPair(t *testing.T, limit uint64) (original, resumed *fixture) {
	original, resumed = newFixture(t, limit), newFixture(t, limit)
	resumed.options.Register, resumed.now = original, resumed.now.Add(time.Microsecond)
	return original, resumed
}

// spendPoints asks for packetCount new packets as a site does, and returns the points of those that were released.
func (f *fixture) spendPoints(firstPacketNumber, packetCount uint64) (points uint64) {
	for index := range packetCount {
		f.submit(firstPacketNumber + index)
		if errors.Is(f.Reserve(f.t.Context()), ErrNotAcquired) {
			require.NoError(f.t, f.Acquire(f.t.Context()))
		}
		require.NoError(f.t, f.Commit())
	}
	for _, outcome := range f.outcomes {
		if outcome == Released {
			points += 10
		}
	}
	f.outcomes = nil
	return points
}

// The resumed process has no hint of the resume, and detects it from the original's last swap alone.
func TestResumedSnapshotKeepsTheBudget(t *testing.T) {
	const limit = 30_000
	for name, packetCount := range map[string]uint64{"within a block": 2, "after several blocks": 300, "after the whole budget": 3000} {
		t.Run(name, func(t *testing.T) {
			original, resumed := newSnapshotPair(t, limit)
			points := original.spendPoints(0, packetCount)
			original.RequestSwap()
			require.NoError(t, original.Reserve(t.Context()))
			if err := resumed.Verify(t.Context()); !errors.Is(err, ErrNotAcquired) {
				t.Fatalf("the resumed process got %v, expected ErrNotAcquired", err)
			}
			require.NoError(t, resumed.Acquire(t.Context()))
			if points += resumed.spendPoints(5000, 3100); points > limit || points < limit-limit/maxBlockDivisor {
				t.Errorf("released packets worth %d points, expected the limit of %d less at most one block", points, limit)
			}
			if err := original.Verify(t.Context()); !errors.Is(err, ErrFenced) {
				t.Errorf("the original process got %v, expected ErrFenced", err)
			}
		})
	}
}

func TestSuspectedResumeKeepsTheBudget(t *testing.T) {
	const limit = 30_000
	for name, packetCount := range map[string]uint64{"within a block": 2, "after several blocks": 300, "after the whole budget": 3000} {
		t.Run(name, func(t *testing.T) {
			original, resumed := newSnapshotPair(t, limit)
			points := original.spendPoints(0, packetCount)
			resumed.SuspectResume()
			if errors.Is(resumed.Verify(t.Context()), ErrNotAcquired) {
				require.NoError(t, resumed.Acquire(t.Context()))
			}
			if points += resumed.spendPoints(5000, 3100); points > limit || points < limit-limit/maxBlockDivisor {
				t.Errorf("released packets worth %d points, expected the limit of %d less at most one block", points, limit)
			}
			if err := original.Verify(t.Context()); err == nil || original.spendPoints(9000, 5) > 0 {
				t.Errorf("the original process got %v, expected an error and no further release", err)
			}
		})
	}
}

func TestResumedSnapshotDoesNotAdoptAnEqualReservation(t *testing.T) {
	original, resumed := newSnapshotPair(t, 10_000)
	original.spendPoints(0, 2) // enough for one swap
	resumed.spendPoints(100, 2)
	if err := resumed.Reserve(t.Context()); !errors.Is(err, ErrNotAcquired) {
		t.Errorf("got %v after a conflict with the original's swap, expected ErrNotAcquired", err)
	}
}

func TestDelayedOwnSwapForfeitsNothing(t *testing.T) {
	f := newFixture(t, 10_000)
	f.storeErr = errInjected
	f.spendPoints(0, 6)
	f.register, f.version, f.storeErr = f.stored, f.version+1, nil
	require.NoError(t, f.Verify(t.Context()))
	f.expect(60)
}

func TestRequestedSwapRevealsASnapshotWithoutSpending(t *testing.T) {
	original, resumed := newSnapshotPair(t, 10_000)
	require.NoError(t, resumed.Verify(t.Context()))
	original.RequestSwap()
	require.NoError(t, original.Verify(t.Context()))
	require.NoError(t, original.Reserve(t.Context()))
	if err := resumed.Verify(t.Context()); !errors.Is(err, ErrNotAcquired) {
		t.Errorf("got %v, expected ErrNotAcquired", err)
	}
}

func TestResumedSnapshotReturnsNoPointThatTheOriginalSpent(t *testing.T) {
	for name, returnPoints := range map[string]func(*fixture) error{
		"shutdown": func(f *fixture) error { return f.Close(t.Context()) },
		"lower limit": func(f *fixture) error {
			f.SetLimits(Limits{SitePoints: 5})
			return f.Reserve(t.Context())
		},
	} {
		original, resumed := newSnapshotPair(t, 30_000)
		points := original.spendPoints(0, 1)
		resumed.SuspectResume()
		require.NoError(t, returnPoints(resumed))
		if original.register.Reserved < points {
			t.Errorf("%s left %d points reserved, expected at least %d", name, original.register.Reserved, points)
		}
	}
}

func TestDetectedResumeCountsTheSpendingOfBothCopies(t *testing.T) {
	original, resumed := newSnapshotPair(t, 30_000)
	points := original.spendPoints(0, 2)
	require.NoError(t, original.Close(t.Context()))
	points += resumed.spendPoints(100, 2)
	require.Equal(t, errors.Is(resumed.Verify(t.Context()), ErrNotAcquired), true)
	require.NoError(t, resumed.Acquire(t.Context()))
	require.Equal(t, require.Value(resumed.GetStatus()).Spent, points)
}
