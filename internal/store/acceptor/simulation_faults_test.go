package acceptor_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/store/sequence"
	"tolvera.example/oncopool/internal/testbed/require"
)

// extraFaults are added to the usual schedule one kind at a time. Each defect turns off the protection against its kind.
var extraFaults = map[string]struct {
	enable func(s *simulation, seed uint64)
	defect defect
}{
	"corrupt files":       {func(s *simulation, _ uint64) { s.hasCorruptFiles = true }, opensWithGap},
	"duplicate processes": {func(s *simulation, _ uint64) { s.schedule(200+s.random.Int64N(400), s.cloneNode) }, sharesIncarnation},
	"membership changes":  {(*simulation).addMembershipChanges, joinsWithoutRecovery},
	"partial recovery":    {(*simulation).enablePartialRecovery, reportsPendingKeys},
	"copied checkpoints":  {(*simulation).enableCheckpoints, votesFromCheckpoint},
	"foreign backups":     {(*simulation).createForeignBackups, mergesForeignHistory},
}

func runWithExtraFault(name string, seed uint64, bug defect) error {
	s := newSimulation(seed, bug)
	extraFaults[name].enable(s, seed)
	return s.run()
}

func TestSimulationWithExtraFaults(t *testing.T) {
	for name := range extraFaults {
		t.Run(name, func(t *testing.T) {
			runSchedules(*scheduleCount/4, func(seed uint64) bool {
				err := runWithExtraFault(name, seed, noDefect)
				if err != nil {
					t.Errorf("-seed %d: %v", seed, err)
				}
				return err == nil
			})
		})
	}
}

func TestSimulationFindsDefectsUnderExtraFaults(t *testing.T) {
	for name, fault := range extraFaults {
		t.Run(name, func(t *testing.T) {
			expectSafetyViolation(t, func(seed uint64) error { return runWithExtraFault(name, seed, fault.defect) })
		})
	}
}

// corruptibleDisk numbers its batches as a node's database does. A read of the node's unreadableKey fails.
type corruptibleDisk struct {
	*acceptortest.Disk
	node        *node
	batchNumber uint64
}

func (d *corruptibleDisk) Apply(writes []acceptor.Write) {
	d.batchNumber++
	d.Disk.Apply(slices.Concat(writes, sequence.ListWrites(d.batchNumber)))
}

func (d *corruptibleDisk) Get(key []byte) []byte {
	if bytes.Equal(key, d.node.unreadableKey) {
		cause := fmt.Errorf("key %q is unreadable", key)
		if run := d.node.acceptor; run != nil {
			d.node.schedule(1, func() { run.MarkDamaged(cause) })
		}
		d.ReportCorruption(cause)
	}
	return d.Disk.Get(key)
}

// corruptJournal returns journal without a range of its batches, or makes one of its keys unreadable.
func (n *node) corruptJournal(journal [][]acceptor.Write) [][]acceptor.Write {
	if len(journal) < 2 {
		return journal
	}
	start := n.random.IntN(len(journal) - 1)
	if n.random.IntN(3) == 0 {
		n.unreadableKey = pick(n.simulation, journal[start]...).Key
		return journal
	}
	return slices.Concat(journal[:start], journal[start+1+n.random.IntN(len(journal)-1-start):])
}

// cloneNode restarts a node beside a second process with a copy of its disk. Half of the clients reach the copy.
func (s *simulation) cloneNode() {
	original := pick(s, s.nodes...)
	if original.acceptor == nil || !s.canLoseDisk(original) {
		return
	}
	clone := new(*original)
	clone.disk, clone.backups = acceptortest.NewDisk(original.disk.Journal), nil
	original.clone = clone
	original.crash()
	clone.start()
	s.schedule(faultDuration-s.now, func() { clone.acceptor, clone.isRetired, original.clone = nil, true, nil })
}

// createForeignBackups runs another schedule of the same nodes, and keeps its disks. They are from another store,
// or from a history that this schedule abandons by starting on earlier copies of them.
func (s *simulation) createForeignBackups(seed uint64) {
	other := newSimulation(seed, noDefect)
	other.random = rand.New(rand.NewPCG(seed, 1))
	other.schedule(clientStartTime-1, func() {
		if s.random.IntN(4) > 0 {
			for index, n := range s.nodes {
				n.disk = acceptortest.NewDisk(other.nodes[index].disk.Journal)
				n.syncedLength = len(n.disk.Journal)
			}
		}
	})
	s.failure = other.run()
	for index, n := range s.nodes {
		n.foreignBackup = other.nodes[index].disk.Journal
	}
}

// handlePageRefusal does what a node or its operator does about the error of OpenPage.
func (p *puller) handlePageRefusal(err error) {
	isRefillRequired := errors.Is(err, acceptor.ErrRefillRequired)
	// A cold start leaves a replaced node out, so its disk can become foreign. A replacement that is only proposed does not count.
	// A foreign page carries no membership, so only its sender may know of the replacement.
	isReplaced := slices.Contains(slices.Concat(p.run.GetMembership().Retired, p.pulledRun.GetMembership().Retired), p.members[p.index])
	switch {
	case isRefillRequired && p.fork != nil:
		p.abandonedDisks = append(p.abandonedDisks, p.disk)
		p.startOnEmptyDisk()
	case isRefillRequired && !isReplaced && !p.nodes[p.index].countsAsLost():
		p.failure = fmt.Errorf("node %d gave up an intact disk under the memberships %v: %w", p.index, p.memberships, err)
	case isRefillRequired, p.hasLostDisk && !p.isFaulty() && errors.Is(p.run.CheckRecovered(), acceptor.ErrForeignHistory):
		p.startOnEmptyDisk()
	case errors.Is(err, acceptor.ErrForeignHistory), errors.Is(err, acceptor.ErrPageOutdated), errors.Is(err, acceptor.ErrMembersDiffer):
		p.schedule(20, p.guard(p.callID, p.pull))
	default:
		panic(err)
	}
}

func (n *node) startOnEmptyDisk() {
	n.acceptor, n.disk, n.syncedLength, n.hasLostDisk, n.unreadableKey = nil, acceptortest.NewDisk(nil), 0, true, nil
	n.schedule(1+n.random.Int64N(100), n.start)
}

// Each pair combines a change of the members or a slow refill with a fault of the disks or processes.
func TestSimulationWithPairedFaults(t *testing.T) {
	for _, first := range []string{"membership changes", "partial recovery", "copied checkpoints"} {
		for _, second := range []string{"corrupt files", "duplicate processes"} {
			t.Run(first+" and "+second, func(t *testing.T) {
				runSchedules(max(1, *scheduleCount/16), func(seed uint64) bool {
					s := newSimulation(seed, noDefect)
					extraFaults[first].enable(s, seed)
					extraFaults[second].enable(s, seed)
					if err := s.run(); err != nil {
						t.Errorf("-seed %d: %v", seed, err)
					}
					return true
				})
			})
		}
	}
}

// In this schedule two nodes recover, and wait for the log of a third one.
func TestKnownIssueCorruptFileStallsTwoRecoveries(t *testing.T) {
	const seed = 702828
	s := newSimulation(seed, noDefect)
	extraFaults["partial recovery"].enable(s, seed)
	extraFaults["corrupt files"].enable(s, seed)
	err := s.run()
	for _, n := range s.nodes {
		t.Logf("%s has the unreadable key %q, and has lost its disk: %t", s.members[n.index], n.unreadableKey, n.hasLostDisk)
	}
	require.Equal(t, errors.Is(err, errUnsafe), false)
	require.KnownIssue(t, err != nil, false, true)
}
