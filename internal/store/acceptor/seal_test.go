package acceptor_test

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestSealedDiskCompletesAMajorityOnlyOnce(t *testing.T) {
	for name, test := range map[string]struct{ secondRunNodes, thirdRunNodes []int }{
		"under the seal, then with the same peers": {[]int{0, 1, 2}, []int{0, 1, 2}},
		"under the seal, then with other peers":    {[]int{0, 1, 2}, []int{0, 3, 4}},
		"from voters, then with the seal's peers":  {[]int{0, 3, 4, 2}, []int{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(100)
			s.nodes[0].Seal(s.members[1:3])
			sealedDisk := s.snapshotDisks()[0]
			s.start(0, s.disks[0])
			s.recoverAmong(test.secondRunNodes...)
			require.Equal(t, s.accept("answer", 1, test.secondRunNodes[:3]...), 3)

			s.start(0, sealedDisk)
			s.recoverAmong(test.thirdRunNodes...)
			require.Equal(t, s.nodes[0].IsRecovered(), false)
			s.recoverAll()
			require.Equal(t, s.holds(0, "answer"), true)
		})
	}
}

func TestSealOutlastsASlowStop(t *testing.T) {
	for name, interruptedNodes := range map[string][]int{"voting": nil, "interrupted": {0}} {
		t.Run(name, func(t *testing.T) {
			s := newScript(100)
			require.Equal(t, s.accept("answer", 1, 0, 3, 4), 3)
			s.interrupt(interruptedNodes...)
			require.Equal(t, s.nodes[0].Seal(s.members[1:3]), true)
			s.recoverAmong(0, 1, 2)
			require.Equal(t, s.nodes[0].IsRecovered(), false)

			s.start(0, s.disks[0])
			s.recoverAmong(0, 1, 2)
			require.NoError(t, s.nodes[0].CheckRecovered())
			require.Equal(t, s.holds(0, "answer"), true)
		})
	}
}

func TestSealWaitsForTheRecoveryOfAClaimedIncarnation(t *testing.T) {
	s := newScript(100)
	s.interrupt(0)
	s.pull(0, 1, 2, 3)
	require.Equal(t, s.nodes[0].Seal(s.members[1:3]), false)
	s.recoverAmong(0, 1, 2)
	require.Equal(t, s.nodes[0].Seal(s.members[1:3]), true)
	s.start(0, s.disks[0])
	s.recoverAmong(0, 1, 2)
	require.NoError(t, s.nodes[0].CheckRecovered())
}
