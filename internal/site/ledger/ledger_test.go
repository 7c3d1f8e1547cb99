package ledger

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/testbed/require"
)

// fixture is a Ledger on a journal and a register that fail on demand.
type fixture struct {
	*Ledger
	t          *testing.T
	now        time.Time
	diskErr    error
	storeErr   error
	frames     [][]byte
	checkpoint Checkpoint
	syncCount  int
	register   Reservation
	version    uint64
	outcomes   []Outcome
	onSync     func()
	// lastPacketNumber is that of spendShare.
	lastPacketNumber uint64
}

func (f *fixture) Append(payload []byte) error {
	if f.diskErr == nil {
		f.frames = append(f.frames, slices.Clone(payload))
	}
	return f.diskErr
}

func (f *fixture) saveCheckpoint(checkpoint Checkpoint) error {
	if f.diskErr == nil {
		f.checkpoint = checkpoint
	}
	return f.diskErr
}

func (f *fixture) Sync() error {
	if f.syncCount++; f.onSync != nil {
		f.onSync()
	}
	return nil
}

func (f *fixture) Load(context.Context) (Reservation, uint64, error) {
	return f.register, f.version, f.storeErr
}

func (f *fixture) CompareAndSwap(_ context.Context, expectedVersion uint64, value Reservation) (uint64, error) {
	if f.storeErr != nil || expectedVersion != f.version {
		return 0, errInjected
	}
	f.register = value
	f.version++
	return f.version, nil
}

func (f *fixture) start(owner, limit uint64) {
	disk := simulatedDisk{frames: f.frames, checkpoint: f.checkpoint}
	f.Ledger = New(Options{History: disk.readHistory(), Journal: f, Register: f, SaveCheckpoint: f.saveCheckpoint, Owner: newID(owner), Now: func() time.Time { return f.now }})
	f.SetLimits(Limits{SitePoints: limit})
	require.NoError(f.t, f.Acquire(f.t.Context()))
	require.NoError(f.t, f.Reserve(f.t.Context()))
}

func newFixture(t *testing.T, limit uint64) *fixture {
	f := &fixture{t: t, now: time.Unix(1e9, 0)}
	f.start(1, limit)
	return f
}

// submit asks for packets of 3 patients, which cost 10 points each.
func (f *fixture) submit(packetNumbers ...uint64) {
	for _, number := range packetNumbers {
		f.Submit(&Charge{
			Request: audit.Request{Time: f.now}, Release: audit.Release{ID: newID(number), PatientCount: 3},
			Done: func(outcome Outcome) { f.outcomes = append(f.outcomes, outcome) },
		})
	}
}

// expect checks the points spent, and the outcomes since the last call.
func (f *fixture) expect(spent uint64, outcomes ...Outcome) {
	f.t.Helper()
	if status, _ := f.GetStatus(); status.Spent != spent || !slices.Equal(f.outcomes, outcomes) {
		f.t.Fatalf("got %d spent and outcomes %v, expected %d and %v", status.Spent, f.outcomes, spent, outcomes)
	}
	f.outcomes = nil
}

func TestCostFallsWithPatientCount(t *testing.T) {
	for patientCount, expected := range map[uint64]uint64{3: 10, 4: 7, 15: 2, 16: 1, 30: 1, 31: 0} {
		if cost := ComputeCost(patientCount); cost != expected {
			t.Errorf("%d patients cost %d, expected %d", patientCount, cost, expected)
		}
	}
}

func TestOneSyncCommitsEveryQueuedCharge(t *testing.T) {
	f := newFixture(t, 10_000)
	f.submit(1, 2, 1, 3)
	f.expect(30)
	require.NoError(f.t, f.Commit())
	f.expect(30, Released, Replayed, Released, Released)
	f.submit(2)
	require.NoError(f.t, f.Commit())
	f.expect(30, Replayed)
	if f.syncCount != 1 {
		t.Errorf("%d syncs, expected 1", f.syncCount)
	}
}

func TestFailedDiskSendsNothingAndDrainsNothing(t *testing.T) {
	f := newFixture(t, 10_000)
	f.submit(1)
	require.NoError(f.t, f.Commit())
	f.expect(10, Released)
	f.diskErr = errInjected
	f.submit(2)
	for range 2 {
		if f.Commit() == nil {
			t.Fatal("the commit succeeded")
		}
	}
	f.submit(2, 3, 1)
	f.expect(20, Unavailable, Unavailable, Unavailable, Replayed)
	f.diskErr = nil
	require.NoError(f.t, f.Commit())
	f.submit(2)
	f.expect(20, Replayed)
}

func TestBlockedCommitEndsEveryChargeAtItsTimeout(t *testing.T) {
	f := newFixture(t, 10_000)
	f.submit(1)
	f.onSync = func() {
		f.onSync = nil
		f.submit(2)
		f.expect(20)
		f.ExpireCommit()
		f.submit(3)
		f.expect(20, Unavailable, Unavailable, Unavailable)
		if status, _ := f.GetStatus(); !errors.Is(status.DiskErr, ErrCommitTimeout) {
			t.Errorf("DiskErr is %v, expected ErrCommitTimeout", status.DiskErr)
		}
	}
	require.NoError(t, f.Commit())
	f.ExpireCommit()
	f.submit(1, 3)
	require.NoError(t, f.Commit())
	f.expect(30, Replayed, Released)
}

func TestDeferredChargeOfABlockedCommitStaysPaid(t *testing.T) {
	f := newFixture(t, 10_000)
	f.submit(1)
	f.onSync = func() {
		f.onSync = nil
		f.DeferCommit()
		f.expect(10, Deferred)
		f.submit(1)
		status, _ := f.GetStatus()
		require.NoError(t, status.DiskErr)
	}
	require.NoError(t, f.Commit())
	f.expect(10, Replayed)
}

func TestChargeThatOutlivesItsQueryIsNotPaid(t *testing.T) {
	f := newFixture(t, 100)
	f.submit(1, 2)
	require.NoError(f.t, f.Commit())
	f.expect(10, Released)
	f.now = f.now.Add(maxBlockWait + 1)
	f.submit(3)
	require.NoError(f.t, f.Reserve(t.Context()))
	require.NoError(f.t, f.Commit())
	f.expect(20, Unavailable, Released)
}

func TestPendingChargesAreBounded(t *testing.T) {
	f := newFixture(t, 100)
	for range maxPendingCount + 1 {
		f.submit(1)
	}
	f.expect(10, Deferred)
}

func TestRestoredStoreRefundsNothing(t *testing.T) {
	f := newFixture(t, 10_000)
	f.submit(1, 2, 3)
	require.NoError(f.t, f.Commit())
	f.outcomes = nil
	reserved := f.register.Reserved
	f.register, f.version = Reservation{}, 0
	require.NoError(f.t, f.Verify(t.Context()))
	if f.register.Reserved != reserved {
		t.Errorf("a running site rewrote %+v, expected %d reserved", f.register, reserved)
	}
	f.register, f.version = Reservation{}, 0
	f.start(2, 10_000)
	f.expect(30)
}

func TestRequesterShareSurvivesLostJournal(t *testing.T) {
	const sitePoints, sharePoints = 10_000, 1000
	f := newFixture(t, sitePoints)
	var packetNumber uint64
	// spendShare returns the points that requester spends before a refusal, up to maxPoints.
	spendShare := func(requester string, maxPoints uint64) (points uint64) {
		f.SetLimits(Limits{SitePoints: sitePoints, RequesterPoints: sharePoints})
		for outcome := Released; outcome == Released && points < maxPoints; {
			packetNumber++
			f.Submit(&Charge{
				Request: audit.Request{Time: f.now, Requester: requester}, Release: audit.Release{ID: newID(packetNumber), PatientCount: 3},
				IsLimited: true, Done: func(decided Outcome) { outcome = decided },
			})
			require.NoError(t, f.Reserve(t.Context()))
			require.NoError(t, f.Commit())
			if outcome == Released {
				points += 10
			}
		}
		return points
	}
	for index := range 2 * topRequesterCount {
		spendShare(fmt.Sprint("north/light-", index), 10)
	}
	if points := spendShare("north/heavy", sitePoints); points != sharePoints {
		t.Fatalf("spent %d points, expected %d", points, sharePoints)
	}
	f.frames = nil
	f.start(2, sitePoints)
	if points := spendShare("north/heavy", sitePoints); points >= sitePoints/maxBlockDivisor {
		t.Errorf("spent %d more points after a crash with a lost journal, expected less than a block", points)
	}
	require.NoError(t, f.Close(t.Context()))
	f.frames = nil
	f.start(3, sitePoints)
	const expectedPoints = sharePoints - minActiveBlock // The crash forfeited the block of the unlisted requesters.
	if heavy, other := spendShare("north/heavy", sitePoints), spendShare("south/new", sitePoints); heavy != 0 || other != expectedPoints {
		t.Errorf("after a clean stop and a lost journal the requesters spent %d and %d points, expected 0 and %d", heavy, other, expectedPoints)
	}
}

func TestFencedLedgerStopsReplaying(t *testing.T) {
	f := newFixture(t, 10_000)
	f.submit(1)
	require.NoError(f.t, f.Commit())
	original := f.Ledger
	f.start(2, 10_000)
	f.Ledger = original
	if err := f.Verify(t.Context()); !errors.Is(err, ErrFenced) {
		t.Fatalf("got %v, expected ErrFenced", err)
	}
	f.submit(1, 2)
	f.expect(10, Released, Unavailable, Unavailable)
}

func TestRaisedEpochKeepsTheReservationAndCanBeFenced(t *testing.T) {
	f := newFixture(t, 10_000)
	original, expected := f.Ledger, f.register
	expected.Epoch = 5
	require.NoError(f.t, f.RaiseEpoch(t.Context(), 5))
	require.NoError(f.t, f.RaiseEpoch(t.Context(), 3))
	if status, _ := f.GetStatus(); !reflect.DeepEqual(f.register, expected) || status.Epoch != 5 {
		t.Fatalf("got register %+v and epoch %d, expected %+v", f.register, status.Epoch, expected)
	}
	f.start(2, 10_000)
	if err := original.RaiseEpoch(t.Context(), 9); !errors.Is(err, ErrFenced) || f.register.Epoch != 6 {
		t.Fatalf("got %v and epoch %d, expected ErrFenced and 6", err, f.register.Epoch)
	}
}

func TestDailyRateCoversTheLastThirtyDays(t *testing.T) {
	f := newFixture(t, 10_000)
	f.submit(1, 2, 3, 4)
	for _, step := range []struct {
		elapsedDays  int
		packetNumber uint64
		expected     float64
	}{{1, 5, 50.0 / 2}, {29, 6, 20.0 / 30}} {
		f.now = f.now.UTC().AddDate(0, 0, step.elapsedDays)
		f.submit(step.packetNumber)
		if rate := f.GetTrend().DailyPoints; rate != step.expected {
			t.Errorf("got %v points a day, expected %v", rate, step.expected)
		}
	}
}

// BenchmarkLoadMillionReleases is the part of a restart that grows with the journal.
func BenchmarkLoadMillionReleases(b *testing.B) {
	var frame []byte
	for number := range uint64(1_000_000) {
		event := audit.Event{Request: audit.Request{Requester: "hospital/clinician"}, Release: audit.Release{ID: newID(number), Profile: "LUAD|EGFR:L858R|IV|2"}, Cost: number % 2}
		frame = audit.AppendFirstRelease(append(frame, 0), &event)
	}
	for b.Loop() {
		if err := NewHistory().AddFrame(frame); err != nil {
			b.Fatal(err)
		}
	}
}

func TestSpellingsOfARequesterHaveOneShare(t *testing.T) {
	f := newFixture(t, 10_000)
	f.register.TopRequesters = []RequesterTotal{{Hash: hashRequester("north/Lee"), Points: 10}} // from an earlier release
	f.start(2, 10_000)
	f.SetLimits(Limits{SitePoints: 10_000, RequesterPoints: f.register.TopRequesters[0].Points + 20})
	for index, requester := range []string{"north/Lee", "north/lee", "North/LEE"} {
		f.Submit(&Charge{
			Request: audit.Request{Time: f.now, Requester: requester}, Release: audit.Release{ID: newID(uint64(index + 1)), PatientCount: 3},
			IsLimited: true, Done: func(outcome Outcome) { f.outcomes = append(f.outcomes, outcome) },
		})
		require.NoError(t, f.Reserve(t.Context()))
		require.NoError(t, f.Commit())
	}
	if expected := []Outcome{Released, Released, OverShare}; !slices.Equal(f.outcomes, expected) {
		t.Errorf("outcomes are %v, expected %v", f.outcomes, expected)
	}
}
