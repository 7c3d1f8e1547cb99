package acceptor_test

import (
	"fmt"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

// The tests of this file script the interleavings that are too rare for the random simulation.

// script is five nodes whose messages a test delivers one by one.
type script struct {
	members []string
	disks   []*acceptortest.Disk
	nodes   []*acceptor.Acceptor
	limits  acceptor.Limits

	mayStoreMarks bool
	absentMembers []string
}

func newScript(pageEntryCount int) *script {
	s := &script{members: []string{"a", "b", "c", "d", "e"}, disks: make([]*acceptortest.Disk, 5), nodes: make([]*acceptor.Acceptor, 5), limits: acceptor.DefaultLimits()}
	s.limits.PageEntryCount = pageEntryCount
	for index, name := range s.members {
		disk := acceptortest.NewDisk(nil)
		if err := acceptor.Initialize(disk, name, s.members); err != nil {
			panic(err)
		}
		s.start(index, disk)
	}
	s.recoverAll()
	return s
}

// recoverAll lets every node copy every peer often enough for a cold start.
func (s *script) recoverAll() {
	for range 20 {
		for index := range s.nodes {
			s.pull(index, 0, 1, 2, 3, 4)
		}
	}
}

func (s *script) start(index int, disk *acceptortest.Disk) {
	s.disks[index] = disk
	s.nodes[index] = require.Value(acceptor.Open(disk, acceptor.Options{
		Name: s.members[index], Members: s.members, NewSessionID: acceptortest.NewSessionID, Limits: s.limits, StoresMarks: s.mayStoreMarks,
		AbsentMembers: s.absentMembers,
	}))
}

// startPull copies one page, and returns it unfinished with the number of its entries.
func (s *script) startPull(reader, peer int) (*acceptor.Page, int) {
	page, reply := acceptortest.CopyPage(s.nodes[reader], s.nodes[peer], peer)
	return page, len(require.Value(protocol.ParseEntries(reply.Entries)))
}

// pull copies one page from each of peers, and returns the number of entries that it read.
func (s *script) pull(reader int, peers ...int) (entryCount int) {
	for _, peer := range peers {
		if peer == reader {
			continue
		}
		if page, count := s.startPull(reader, peer); page != nil {
			page.Finish()
			entryCount += count
		}
	}
	return entryCount
}

// wipe restarts a node with an empty disk, and lets it learn the vector from node 4.
func (s *script) wipe(index int) {
	s.start(index, acceptortest.NewDisk(nil))
	s.pull(index, 4)
}

func (s *script) getVector(index int) protocol.Vector {
	return s.nodes[index].NewPullRequest(s.members[0]).Vector
}

// accept sends a value to voters under the vector of the first one, and returns the number of votes.
func (s *script) accept(name string, round uint64, voters ...int) (voteCount int) {
	vector := s.getVector(voters[0])
	for _, voter := range voters {
		reply, _ := s.nodes[voter].HandleRequest(&protocol.Request{
			Operation: protocol.OperationAccept, Vector: vector, Key: protocol.NewKey(protocol.SpaceValue, name),
			Ballot: protocol.Ballot{Epoch: vector.Epoch(), Round: round, ProposerID: 1},
		}, acceptor.AllowEveryWrite)

		if reply.Status == protocol.StatusOK {
			voteCount++
		}
	}
	return voteCount
}

func (s *script) holds(index int, name string) bool {
	return s.disks[index].Get([]byte("hv"+name)) != nil
}

func TestPageFromBeforeNewIncarnationDoesNotCount(t *testing.T) {
	s := newScript(100)
	s.wipe(0)
	delayedPage, _ := s.startPull(0, 4)
	s.pull(0, 1, 2, 3)
	s.pull(0, 1, 2)
	// Nodes 3 and 4 have not heard of the new incarnation. With a vote of the old one, they choose a value.
	if voteCount := s.accept("answer", 1, 3, 4); voteCount != 2 {
		t.Fatalf("got %d votes", voteCount)
	}
	delayedPage.Finish()
	if s.nodes[0].IsRecovered() {
		t.Fatal("the node votes without the value")
	}
	s.pull(0, 4)
	if !s.nodes[0].IsRecovered() || !s.holds(0, "answer") {
		t.Errorf("after a current page: %v", s.nodes[0].CheckRecovered())
	}
}

// At no time are more than two disks lost, yet one pass over all peers sees no copy of the value.
func TestLostDiskThatMovesDuringColdStart(t *testing.T) {
	s := newScript(100)
	backup := acceptortest.NewDisk(s.disks[2].Journal)
	voteCount := s.accept("answer", 1, 0, 1)
	for _, index := range []int{0, 1} {
		s.wipe(index)
		s.pull(index, 2, 3, 4)
	}
	// Both nodes have taken a new incarnation, but not announced it.
	voteCount += s.accept("answer", 1, 2)
	if voteCount != 3 {
		t.Fatalf("got %d votes", voteCount)
	}
	s.pull(0, 1, 1, 3, 4)
	s.pull(1, 2, 3, 4)
	if !s.nodes[1].IsRecovered() {
		t.Fatal(s.nodes[1].CheckRecovered())
	}
	s.start(2, backup)
	s.pull(0, 2)
	if s.nodes[0].IsRecovered() {
		t.Error("the node recovered from pages that were not current at one instant")
	}
	s.pull(0, 1)
	if !s.nodes[0].IsRecovered() || !s.holds(0, "answer") {
		t.Error(s.nodes[0].CheckRecovered())
	}
}

func TestRollbackRevivesEntryBelowCursor(t *testing.T) {
	s := newScript(1)
	for _, name := range []string{"first", "second", "third"} {
		s.accept(name, 1, 1)
	}
	backup := acceptortest.NewDisk(s.disks[1].Journal)
	s.accept("first", 2, 1)
	// The reader passes the index of the replaced entry, but does not reach its replacement.
	s.pull(0, 1)
	if s.holds(0, "first") || !s.holds(0, "second") {
		t.Fatal("the first page is not the second entry")
	}
	s.start(1, backup)
	s.pull(0, 1, 1, 1)
	if !s.holds(0, "first") || !s.holds(0, "third") {
		t.Error("the reader skipped an entry of the restored log")
	}
}

func TestCatchUpIsIncremental(t *testing.T) {
	s := newScript(1000)
	for index := range 100 {
		s.accept(fmt.Sprint(index), 1, 0, 1, 2, 3, 4)
	}
	for index := range s.nodes {
		s.pull(index, 0, 1, 2, 3, 4)
	}
	s.accept("missed", 1, 1, 2, 3)
	for _, test := range []struct {
		name               string
		disk               *acceptortest.Disk
		expectedEntryCount int
	}{
		{"restarted node reads the missed entry of each peer", s.disks[0], 3},
		{"empty node reads one whole log", acceptortest.NewDisk(nil), 103},
	} {
		s.start(0, test.disk)
		if entryCount := s.pull(0, 1, 2, 3, 1, 2, 3, 1, 2, 3); entryCount != test.expectedEntryCount || !s.nodes[0].IsRecovered() || !s.holds(0, "missed") {
			t.Errorf("%s: read %d entries, expected %d; state %v", test.name, entryCount, test.expectedEntryCount, s.nodes[0].CheckRecovered())
		}
	}
}

func TestReplacedRunStopsVoting(t *testing.T) {
	s := newScript(100)
	replaced := s.nodes[0]
	s.wipe(0)
	s.pull(0, 1, 2, 3, 1, 2, 3)
	reply, _ := replaced.HandleRequest(&protocol.Request{Operation: protocol.OperationRead, Vector: s.getVector(1), Key: "vanswer"}, acceptor.AllowEveryWrite)
	if reply.Status != protocol.StatusUnavailable {
		t.Errorf("the replaced run replied with status %d", reply.Status)
	}
}

func TestOpenRefusesMismatchedConfiguration(t *testing.T) {
	s := newScript(100)
	futureDisk := acceptortest.NewDisk([][]acceptor.Write{{{Key: []byte("a"), Value: wire.Marshal(map[string]int{"Format": 3})}}})
	for _, test := range []struct {
		disk          *acceptortest.Disk
		options       acceptor.Options
		expectedError string
	}{
		{s.disks[0], acceptor.Options{Name: "b", Members: s.members}, `belongs to node "a"`},
		{s.disks[0], acceptor.Options{Name: "a", Members: s.members, AbsentMembers: []string{"a"}}, `absent node "a"`},
		{s.disks[0], acceptor.Options{Name: "a", Members: s.members, AbsentMembers: s.members[2:]}, "leave no quorum"},
		{futureDisk, acceptor.Options{Name: "a", Members: s.members}, "has format 3"},
	} {
		if _, err := acceptor.Open(test.disk, test.options); !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("got error %v, expected %q", err, test.expectedError)
		}
	}
}

func TestPageInFlightDoesNotUndoAdoptedCursor(t *testing.T) {
	s := newScript(10)
	for index := range 100 {
		s.accept(fmt.Sprint(index), 1, 1, 2)
	}
	s.recoverAll()
	s.start(0, acceptortest.NewDisk(nil))
	delayedPage, _ := s.startPull(0, 2)
	for range 12 {
		s.pull(0, 1)
	}
	delayedPage.Finish()
	if entryCount := s.pull(0, 2); entryCount != 0 {
		t.Errorf("the node read %d entries of a second log after the whole first one", entryCount)
	}
}

// Otherwise the nodes of a cold start would recover one after the other.
func TestIncarnationOfPeerDoesNotRestartFirstCollection(t *testing.T) {
	s := newScript(100)
	s.start(0, s.disks[0])
	s.start(1, s.disks[1])
	s.pull(0, 2, 3)
	s.pull(1, 2, 3, 4, 4)
	request := s.nodes[0].NewPullRequest(s.members[2])
	s.pull(0, 4, 2, 3, 4)
	if !s.nodes[0].IsRecovered() {
		t.Error(s.nodes[0].CheckRecovered())
	}
	select {
	case <-request.Outdated():
	default:
		t.Error("a pull of the first collection is not outdated after it")
	}
}
