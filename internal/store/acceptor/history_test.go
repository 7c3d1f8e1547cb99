package acceptor_test

import (
	"errors"
	"testing"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// convertToFormat1 returns a copy of disk whose metadata has only the fields of storage format 1, by their stored names.
func convertToFormat1(disk *acceptortest.Disk) *acceptortest.Disk {
	var fields map[string]any
	require.Value(0, wire.Unmarshal(disk.Get([]byte("a")), &fields))
	converted := map[string]any{"Format": 1}
	for _, name := range []string{"Name", "Members", "IsInitialized", "IsFounding", "RestoreID", "Vector", "Sessions", "Cursors", "Stamp", "SeenStamps"} {
		converted[name] = fields[name]
	}
	disk = acceptortest.NewDisk(disk.Journal)
	disk.Apply([]acceptor.Write{{Key: []byte("a"), Value: wire.Marshal(converted)}})
	return disk
}

// expectForeign fails unless neither of two nodes opens a page of the other.
func (s *script) expectForeign(t *testing.T, first, second int) {
	t.Helper()
	for reader, peer := range map[int]int{first: second, second: first} {
		request := s.nodes[reader].NewPullRequest(s.members[peer])
		reply, _, err := s.nodes[peer].HandlePull(request)
		if _, err := s.nodes[reader].OpenPage(request, require.Value(reply, err)); !errors.Is(err, acceptor.ErrForeignHistory) {
			t.Errorf("node %d opened a page of node %d with error %v", reader, peer, err)
		}
	}
}

func TestFormat1DisksKeepTheirHighWaterMarksAndTheirStore(t *testing.T) {
	s := newScript(100)
	disks := s.snapshotDisks()
	s.accept("seen", 1, 0, 1, 2, 3, 4)
	s.recoverAll()
	copy(disks[3:], s.disks[3:])
	for index, disk := range disks {
		s.start(index, convertToFormat1(disk))
	}
	s.recoverAll()
	s.expectLossReport(t, true)

	s.start(0, convertToFormat1(newScript(100).disks[0]))
	s.expectForeign(t, 0, 1)
}

// No node can know of this rollback, and no `store restore` marks it.
func TestDiskFromBeforeUnreportedRollbackIsForeign(t *testing.T) {
	s := newScript(100)
	earlierDisks := s.snapshotDisks()
	s.accept("abandoned", 1, 0, 1, 2)
	abandonedDisk := s.disks[0]
	for index, disk := range earlierDisks {
		s.start(index, acceptortest.NewDisk(disk.Journal))
	}
	s.recoverAll()
	s.start(0, abandonedDisk)
	s.expectForeign(t, 0, 4)

	// Neither an old nor an empty disk passes the abandoned records on.
	for _, disk := range []*acceptortest.Disk{earlierDisks[1], acceptortest.NewDisk(nil)} {
		s.start(1, disk)
		s.startPull(1, 0)
		s.expectForeign(t, 1, 4)
	}
}

func TestEmptyNodeDoesNotAdoptForeignBackup(t *testing.T) {
	s, foreignDisk := newScript(100), newScript(100).disks[0]
	require.NoError(t, acceptor.MarkRestored(foreignDisk, s.members[0], s.members, 1))
	s.start(0, foreignDisk)
	s.start(1, acceptortest.NewDisk(nil))
	s.pull(1, 0, 2, 3, 4, 2, 3, 4, 2, 3, 4)
	if !s.nodes[1].IsRecovered() {
		t.Error(s.nodes[1].CheckRecovered())
	}
	s.expectForeign(t, 0, 1)
}
