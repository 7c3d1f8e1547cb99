package simulation

import (
	"errors"
	"time"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/store/liveness"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

// storeNode is a store node's host and disk.
type storeNode struct {
	*host
	cluster *cluster
	disk    *acceptortest.Disk
	// syncedLength is the durable part of disk.Journal.
	syncedLength int
	// hasLostDisk is set from a wipe or a rollback until the recovered state is durable.
	hasLostDisk bool
	current     *storeProcess
}

// storeProcess models store.Server around a real acceptor.
type storeProcess struct {
	*process
	node     *storeNode
	acceptor *acceptor.Acceptor
	witness  liveness.Witness
	// startLength is the length of the disk's journal when the process started.
	startLength int
}

func (c *cluster) addStoreNode(h *host) {
	n := &storeNode{host: h, cluster: c, disk: acceptortest.NewDisk(nil)}
	require.Value(0, acceptor.Initialize(n.disk, h.Name, c.storeNames))
	n.syncedLength, h.startRole = len(n.disk.Journal), n.startStore
	h.dropUnsyncedWrites = func() { n.truncateDisk(n.syncedLength + n.random.IntN(len(n.disk.Journal)-n.syncedLength+1)) }
	c.stores = append(c.stores, n)
}

func (n *storeNode) truncateDisk(length int) {
	n.disk, n.syncedLength = acceptortest.NewDisk(n.disk.Journal[:length]), length
}

func (n *storeNode) startStore(p *process) {
	s := &storeProcess{process: p, node: n, startLength: len(n.disk.Journal)}
	limits := acceptor.DefaultLimits()
	limits.CacheEntryCount = 16
	s.acceptor = require.Value(acceptor.Open(n.disk, acceptor.Options{
		Name: n.Name, Members: n.cluster.storeNames, NewSessionID: func() uint64 { return n.random.Uint64() | 1 }, Limits: limits,
	}))
	n.current, p.accept = s, s.acceptConn
	for peerIndex, peer := range n.cluster.stores {
		if peer != n {
			p.startLink(peer.host, func(c *conn) { p.startTask(func(t *task) { s.runPuller(t, c, peerIndex) }) })
		}
	}
}

// runAfterSync calls work once the first writeCount writes of the process are durable.
func (s *storeProcess) runAfterSync(writeCount uint64, work func()) {
	n := s.node
	length, isRecovered := s.startLength+int(writeCount), s.acceptor.IsRecovered() && writeCount == s.acceptor.GetWriteCount()
	finish := func() {
		n.syncedLength, n.hasLostDisk = max(n.syncedLength, length), n.hasLostDisk && !isRecovered
		work()
	}
	if length <= n.syncedLength {
		finish()
	} else {
		s.runAfter(s.drawSyncTime(), finish)
	}
}

func (h *host) drawSyncTime() time.Duration {
	return time.Millisecond + h.drawDuration(2*time.Millisecond) + h.extraSyncTime
}

func (s *storeProcess) serveRequest(payload []byte, respond func([]byte)) {
	request := require.Value(protocol.ParseRequest(payload))
	reply, writeCount := s.acceptor.HandleRequest(request, acceptor.AllowEveryWrite)
	encoded := protocol.AppendReply(nil, reply)
	s.traceBytes(encoded)
	s.runAfterSync(writeCount, func() { respond(encoded) })
}

func (s *storeProcess) runPuller(t *task, c *conn, peerIndex int) {
	for !c.isClosed {
		isAtHead, err := s.copyPage(t, c, peerIndex)
		if err != nil && !errors.Is(err, errTimeout) && !errors.Is(err, acceptor.ErrPageOutdated) {
			s.reportViolation("protocol", "%s cannot copy the log of %s: %v", s.Name, c.peer.Name, err)
		}
		if isAtHead && s.acceptor.IsRecovered() {
			t.sleep(500 * time.Millisecond)
		} else {
			t.sleep(10 * time.Millisecond)
		}
	}
	s.acceptor.DropRefillSource(s.acceptor.GetMembership().Members[peerIndex])
}

func (s *storeProcess) copyPage(t *task, c *conn, peerIndex int) (isAtHead bool, err error) {
	request := s.acceptor.NewPullRequest(s.acceptor.GetMembership().Members[peerIndex])
	reply, err := awaitCall(t, c, never, func(server *conn, respond func(*acceptor.PullReply)) {
		peer := server.service.(*storeProcess)
		reply, writeCount, err := peer.acceptor.HandlePull(request)
		peer.runAfterSync(require.Value(writeCount, err), func() { respond(reply) })
	})
	if err != nil || s.isDead {
		return false, err
	}
	page, err := s.acceptor.OpenPage(request, reply)
	if err != nil {
		return false, err
	}
	for fetch := page.NewFetchRequest(0); fetch != nil; fetch = page.NewFetchRequest(0) {
		records, err := awaitCall(t, c, never, func(server *conn, respond func(*acceptor.FetchReply)) {
			respond(server.service.(*storeProcess).acceptor.HandleFetch(fetch))
		})
		if err != nil || s.isDead {
			return false, err
		}
		if err := page.ApplyFetch(records); err != nil {
			return false, err
		}
	}
	page.Finish()
	s.runAfterSync(s.acceptor.GetWriteCount(), func() {})
	return reply.IsAtHead(), nil
}
