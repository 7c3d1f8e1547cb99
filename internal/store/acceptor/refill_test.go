package acceptor_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// As a member, the candidate spreads the generation. If that made node 0 foreign, a growth could never finish.
func TestGenerationThatOnlyACandidateHoldsIncludesEveryMember(t *testing.T) {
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
	for index := range s.nodes {
		require.NoError(t, openPage(index))
	}
}

// Node 0 ends a cold start, and is cut off before a peer reads its generation. The others lose their disks in turn.
func TestNodeThatRecoversFromEarlierGenerationIsNotForeign(t *testing.T) {
	for seed := range uint64(50) {
		s, random := newScript(100), rand.New(rand.NewPCG(seed, 0))
		recoverNode := func(index int, peers ...int) {
			for range 20 {
				random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
				s.pull(index, peers...)
			}
			require.NoError(t, s.nodes[index].CheckRecovered())
		}
		for index, disk := range s.disks {
			s.start(index, disk)
		}
		recoverNode(1, 0, 2, 3, 4)
		recoverNode(2, 0, 1, 3, 4)
		s.start(0, s.disks[0])
		recoverNode(0, 1, 2, 3, 4)
		founder, founderDisk := s.nodes[0], s.disks[0]
		s.wipe(0)
		recoverNode(3, 0, 1, 2, 4)
		recoverNode(4, 0, 1, 2, 3)
		for range 4 {
			index := 1 + random.IntN(4)
			s.start(index, acceptortest.NewDisk(nil))
			recoverNode(index, 1, 2, 3, 4)
		}
		s.nodes[0], s.disks[0] = founder, founderDisk
		s.recoverAll() // panics on a foreign page
		for _, node := range s.nodes {
			require.NoError(t, node.CheckRecovered())
		}
	}
}

// Node 4 is down, so two refills at once would leave no quorum. Node 1 requests a page of node 0 before that finds its damage.
func TestPageFromBeforeADamageReportAllowsNoRefill(t *testing.T) {
	for _, isPageDelayed := range []bool{false, true} {
		s := newScript(100)
		requestPage := func(reader, peer int) (openPage func() error) {
			request := s.nodes[reader].NewPullRequest(s.members[peer])
			reply, _, err := s.nodes[peer].HandlePull(request)
			require.NoError(t, err)
			return func() error {
				_, err := s.nodes[reader].OpenPage(request, reply)
				return err
			}
		}
		s.nodes[1].MarkDamaged(errors.New("corrupt block"))
		openEarlierPage := requestPage(1, 0)
		if !isPageDelayed {
			require.NoError(t, openEarlierPage())
		}
		s.nodes[0].MarkDamaged(errors.New("corrupt block"))
		require.NoError(t, errors.Join(requestPage(0, 1)(), requestPage(0, 2)()))
		if err := requestPage(0, 3)(); !errors.Is(err, acceptor.ErrRefillRequired) {
			t.Fatalf("node 0 returned %v, expected ErrRefillRequired", err)
		}
		s.start(0, acceptortest.NewDisk(nil))
		requestPage(0, 1)
		if isPageDelayed {
			require.NoError(t, openEarlierPage())
		}
		if err := errors.Join(requestPage(1, 2)(), requestPage(1, 3)()); err != nil {
			t.Errorf("isPageDelayed %t: node 1 returned %v while node 0 is empty", isPageDelayed, err)
		}
	}
}
