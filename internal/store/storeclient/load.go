package storeclient

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
)

// A client's own rate says little about the load of the store, so the nodes report theirs in every reply.
// journal/store-latency.md has the figures.
const (
	// maxCopyAcceptRate is the protocol.Reply.AcceptRate up to which accepts are sent twice.
	maxCopyAcceptRate = 700
	// maxCopyBytes excludes the first answer of a widely held profile, whose copies would be a third of the bytes to the store.
	maxCopyBytes = 6 << 10
	// copyDelay keeps a copy out of the burst of losses that hit the original.
	copyDelay = 5 * time.Millisecond
	// pacingBurst is how many writes of a paced connection may follow one without waiting.
	pacingBurst = 4
)

// observeLoad takes the AcceptRate of a reply that arrived over conn.
func (c *Client) observeLoad(conn *transport.Conn, acceptRate uint64) {
	c.acceptRate.Store(acceptRate)
	conn.SetPacing(transport.Pacing{Interval: protocol.GetBatchInterval(acceptRate), Burst: pacingBurst})
}

// scheduleCopies repeats an accept over the second connections to the nearest quorum. A lost segment would
// otherwise cost a round trip, or the wait for a more distant node. The caller holds the mutex.
func (o *operation) scheduleCopies(request *protocol.Request, holders []protocol.NodeSet) {
	c, sentAt := o.client, o.sentAt
	if request.Operation != protocol.OperationAccept || request.Key.Space() != protocol.SpaceValue ||
		c.acceptRate.Load() > maxCopyAcceptRate || o.proposal.GetRetryCount() > 0 {
		return
	}
	hasRecentLoss := c.losses.hasRecentLoss(&o.conns)
	time.AfterFunc(copyDelay, func() {
		o.advance(func(proposal *proposer.Proposal) proposer.Step {
			// An index can have led to another node when the operation began.
			nodeCount, copyConns := request.Vector.GetNodeCount(), c.getCopyConns()
			for _, nodeIndex := range o.conns.listNearest(protocol.GetQuorumSize(nodeCount)) {
				if !o.sentAt.Equal(sentAt) || nodeIndex >= nodeCount || copyConns[nodeIndex] != o.copyConns[nodeIndex] || proposal.HasReport(nodeIndex) {
					continue
				}
				variant := *request
				variant.Value.Chunks = omitHeldChunks(request.Value.Chunks, holders, nodeIndex)
				valueBytes := countValueBytes(&variant.Value)
				mayBeLost := hasRecentLoss && valueBytes <= maxCopyBytes
				if !mayBeLost && !fitsOnlyCopyWindow(valueBytes, o.conns[nodeIndex], o.copyConns[nodeIndex]) {
					continue
				}
				c.call(o.calls, o.copyConns[nodeIndex], nodeIndex, &variant, func(reply *protocol.Reply) {
					if reply.Status == protocol.StatusOK { // the original's reply decides every other case
						o.receive(request, holders, nodeIndex, reply)
					}
				})
			}
			return proposer.Step{}
		})
	})
}

// fitsOnlyCopyWindow reports whether valueBytes fit the congestion window of copyConn, but not that of original. BBR
// shrinks a window to 4 segments for 200 ms of every 10 s. On a congested link both windows are small.
func fitsOnlyCopyWindow(valueBytes int, original, copyConn *transport.Conn) bool {
	return getWindow(original) < valueBytes && valueBytes <= getWindow(copyConn)
}

func getWindow(conn *transport.Conn) int {
	if conn == nil {
		return 0
	}
	return conn.GetCongestionWindow()
}

func countValueBytes(value *protocol.Value) int {
	byteCount := len(value.Body)
	for _, chunk := range value.Chunks {
		byteCount += len(chunk)
	}
	return byteCount
}

// listNearest returns the indexes of at most count connected nodes, by ascending round trip.
func (s *connSet) listNearest(count int) []int {
	nodeIndexes := make([]int, 0, len(s))
	for index, conn := range s {
		if conn != nil {
			nodeIndexes = append(nodeIndexes, index)
		}
	}
	slices.SortStableFunc(nodeIndexes, func(left, right int) int { return int(s[left].RoundTrip() - s[right].RoundTrip()) })
	return nodeIndexes[:min(count, len(nodeIndexes))]
}
