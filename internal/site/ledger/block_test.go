package ledger

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestRepeatedForfeitsCostAboutOnePercentOfTheLimit(t *testing.T) {
	for _, limit := range []uint64{1000, 50_000, 5_000_000} {
		f := newFixture(t, limit)
		for owner := range uint64(2000) {
			f.SuspectResume()
			require.NoError(t, f.Reserve(t.Context()))
			f.start(2+owner, limit)
		}
		if status := require.Value(f.GetStatus()); status.Spent > limit/100+20 || status.Forfeited != status.Spent {
			t.Errorf("got %+v, expected at most %d points, all forfeited", status, limit/100+20)
		}
		if points := f.spendPoints(0, 5); points != 50 || f.blockWaitCount > 1 {
			t.Errorf("then released %d points with %d waits, expected 50 with at most 1", points, f.blockWaitCount)
		}
	}
}

func TestBlockFollowsRecentSpending(t *testing.T) {
	f := newFixture(t, 5_000_000)
	points := f.spendPoints(0, 200)
	if block := f.register.Reserved - points; block < points/2 || block > points+maxIdleBlock {
		t.Errorf("the block is %d after a burst of %d points", block, points)
	}
	f.now = f.now.Add(2 * time.Minute)
	require.NoError(t, f.Reserve(t.Context()))
	f.start(2, 5_000_000)
	f.expect(points + maxIdleBlock)
}

func TestBurstFromIdleNeedsFewSwaps(t *testing.T) {
	f := newFixture(t, 500_000)
	firstVersion := f.version
	for packetNumber := range uint64(750) { // 250 points a second for 30 s, as at the peak load
		f.now = f.now.Add(40 * time.Millisecond)
		f.spendPoints(packetNumber, 1)
	}
	if swapCount := f.version - firstVersion; swapCount > 8 || f.blockWaitCount > 0 {
		t.Errorf("got %d swaps and %d waits, expected at most 8 and none", swapCount, f.blockWaitCount)
	}
}

func TestSmallSiteUsesMostOfEachBlock(t *testing.T) {
	f := newFixture(t, 20_000)
	firstVersion := f.version
	for packetNumber := range uint64(150) { // 100 points a second, against a block of at most 400
		f.now = f.now.Add(100 * time.Millisecond)
		f.spendPoints(packetNumber, 1)
	}
	if swapCount := f.version - firstVersion; swapCount > 9 || f.blockWaitCount > 0 {
		t.Errorf("got %d swaps and %d waits, expected at most 9 and none", swapCount, f.blockWaitCount)
	}
}

func TestLowerLimitShrinksTheBlockAndRefundsNothing(t *testing.T) {
	for limit, expectedSpent := range map[uint64]uint64{1030: 50, 35: 35, 5: 30} {
		f := newFixture(t, 5_000_000)
		f.spendPoints(0, 3)
		f.SetLimits(Limits{SitePoints: limit})
		require.NoError(t, f.Reserve(t.Context()))
		f.frames = nil
		f.start(2, limit)
		f.expect(expectedSpent)
	}
}

func TestUnconfirmedReturnIsNotSpent(t *testing.T) {
	f := newFixture(t, 10_000)
	f.SetLimits(Limits{})
	f.storeErr = errInjected
	require.ErrorContains(t, f.Reserve(t.Context()), errInjected.Error())
	delayedValue, delayedVersion := f.stored, f.version
	f.storeErr = nil
	f.SetLimits(Limits{SitePoints: 10_000})
	require.NoError(t, f.Reserve(t.Context()))
	points := f.spendPoints(0, 1)
	if f.version == delayedVersion {
		f.register = delayedValue
	}
	if points != 10 || f.register.Reserved < points {
		t.Errorf("released %d points with %d reserved, expected 10 within the reservation", points, f.register.Reserved)
	}
}
