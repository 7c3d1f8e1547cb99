package acceptor_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (c *client) newFencingRead(key protocol.Key, options proposer.Options) *proposer.Proposal {
	if c.defect == omitsFences {
		return proposer.NewRead(key, options)
	}
	return proposer.NewFencingRead(key.Name(), options)
}

// checkFences returns an error if a value was returned although a fencing read that started after its write had ended found none.
func (h *history) checkFences() error {
	for _, read := range h.operations {
		in, out := read.Input.(input), read.Output.(output)
		if !in.isFencing || !out.isKnown || out.version != 0 {
			continue
		}
		for index, endTime := range h.endTimes {
			written := h.operations[index].Input.(input)
			isReturned := func(other porcupine.Operation) bool { return other.Output.(output).data == written.data }
			if written.key == in.key && written.data != "" && endTime < read.Call && slices.ContainsFunc(h.operations, isReturned) {
				return fmt.Errorf("%w: an abandoned write of key %q completed after a fence", errUnsafe, in.key)
			}
		}
	}
	return nil
}

// checkEarlierAccepts fails if a fencing read has ended without any sign of an abandoned write that a member holds.
func (o *operation) checkEarlierAccepts() {
	for _, accept := range o.earlierAccepts {
		for _, n := range o.nodes {
			if !o.input.isFencing || accept.Key != o.input.key || n.acceptor == nil || !slices.Contains(o.membership.Members, n.members[n.index]) {
				continue
			}
			completesWithoutCorruption(func() {
				record := n.acceptor.HandleFetch(&acceptor.FetchRequest{Keys: [][]byte{[]byte(accept.Key)}}).Records[0]
				if require.Value(protocol.ParseHeader(record.Header)).Ballot == accept.Ballot {
					o.failure = fmt.Errorf("%w: node %d holds an abandoned write of key %q without a fence", errUnsafe, n.index, accept.Key)
				}
			})
		}
	}
}

func runWithFences(seed uint64, bug defect) error { return runFenced(newSimulation(seed, bug), seed) }

func runWithAbandonedAccepts(seed uint64, bug defect) error {
	s := newSimulation(seed, bug)
	s.abandonsAccepts = true
	return runFenced(s, seed)
}

// runFenced adds memory snapshots to a third of the seeds, and changes of the members to another third.
func runFenced(s *simulation, seed uint64) error {
	s.hasFences = true
	s.hasSnapshots = seed%3 == 1
	if s.hasSnapshots {
		s.schedule(200, s.injectSnapshot)
	} else if seed%3 == 2 {
		s.addMembershipChanges(seed)
	}
	return s.run()
}

func TestSimulationWithFences(t *testing.T) {
	runSchedules(*scheduleCount, func(seed uint64) bool {
		err := errors.Join(runWithFences(seed, noDefect), runWithAbandonedAccepts(seed, noDefect))
		if err != nil {
			t.Errorf("-seed %d: %v", seed, err)
		}
		return err == nil
	})
}

func TestPlainReadLetsAnAbandonedWriteComplete(t *testing.T) {
	expectSafetyViolation(t, func(seed uint64) error { return runWithFences(seed, omitsFences) })
}

func TestDiscardedPromiseWithoutAMarkLetsAnAbandonedWriteComplete(t *testing.T) {
	expectSafetyViolation(t, func(seed uint64) error { return runWithAbandonedAccepts(seed, omitsMarks) })
}

// In this schedule an empty node assumes members of which none holds records, so only a node that it does not list can correct it.
func TestEmptyNodeLearnsTheMembersFromANonMember(t *testing.T) {
	if err := runWithFences(703433, noDefect); err != nil {
		t.Error(err)
	}
}

func TestWriteAfterItsDeadlineOutbidsAFence(t *testing.T) {
	expectSafetyViolation(t, func(seed uint64) error { return runWithFences(seed, writesAfterDeadline) })
}
