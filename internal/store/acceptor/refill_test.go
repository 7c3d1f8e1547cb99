package acceptor_test

import (
	"errors"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// As a member, the candidate would spread the generation and make node 0 foreign. A growth could then never finish.
func TestCandidateDiscardsAGenerationThatTheMembersHaveLost(t *testing.T) {
	s := newScript(100)
	recoverNodes := func(indexes ...int) {
		for _, index := range indexes {
			for range 20 {
				s.pull(index, 0, 1, 2, 3, 4)
			}
			require.NoError(t, s.nodes[index].CheckRecovered())
		}
	}
	candidate := require.Value(acceptor.Open(acceptortest.NewDisk(nil), acceptor.Options{Name: "f", Members: s.members, NewSessionID: acceptortest.NewSessionID, Limits: s.limits}))
	openPage := func(peerIndex int) error {
		request := candidate.NewPullRequest(s.members[peerIndex])
		reply, _, err := s.nodes[peerIndex].HandlePull(request)
		require.NoError(t, err)
		_, err = candidate.OpenPage(request, reply)
		return err
	}
	for index, disk := range s.disks {
		s.start(index, disk)
	}
	recoverNodes(1, 2)
	// Node 0 restarts during the cold start, so it begins a further generation. Only the candidate copies that.
	s.start(0, s.disks[0])
	recoverNodes(0)
	require.NoError(t, openPage(0))
	s.wipe(0)
	recoverNodes(3, 4, 0)
	require.NoError(t, openPage(1))
	if err := openPage(0); !errors.Is(err, acceptor.ErrRefillRequired) {
		t.Errorf("OpenPage returned %v, expected ErrRefillRequired", err)
	}
}
