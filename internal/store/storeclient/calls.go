package storeclient

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/protocol"
)

// callGroup holds the calls of one operation or directory round. A call's callback retains its request with
// every chunk, and a node with a stalled disk keeps its connection open, so unanswered calls must be canceled.
type callGroup struct {
	mutex sync.Mutex
	calls []transport.PendingCall
	// isCanceled also cancels the calls that are added afterwards.
	isCanceled bool
}

func (g *callGroup) add(call transport.PendingCall) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isCanceled {
		call.Cancel()
	} else {
		g.calls = append(g.calls, call)
	}
}

func (g *callGroup) cancel() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, call := range g.calls {
		call.Cancel()
	}
	g.calls, g.isCanceled = nil, true
}

// connSet holds the connection to each node, or nil.
type connSet [protocol.MaxNodeCount]*transport.Conn

func getConns(links []*transport.Link) (conns connSet) {
	for index, link := range links[:min(len(links), len(conns))] {
		conns[index] = link.Conn()
	}
	return conns
}

func (s *connSet) isSubsetOf(other *connSet) bool {
	for index, conn := range s {
		if conn != nil && conn != other[index] {
			return false
		}
	}
	return true
}

// call sends request to one node over conn, which may be nil. It returns false if it cannot. Otherwise onReply runs
// once on another goroutine, with StatusUnavailable if the call fails, unless group is canceled first.
func (c *Client) call(group *callGroup, conn *transport.Conn, nodeIndex int, request *protocol.Request, onReply func(*protocol.Reply)) bool {
	if conn == nil {
		return false
	}
	c.chosen.send(conn, nodeIndex, 0)
	buffer := c.bufferPool.Get().(*[]byte)
	defer c.bufferPool.Put(buffer)
	*buffer = protocol.AppendRequest((*buffer)[:0], request)
	c.unansweredSince[nodeIndex].CompareAndSwap(0, int64(time.Since(c.createdAt)))
	isDirectoryRead := request.Operation == protocol.OperationSyncDirectory
	pending, err := conn.StartCall(protocol.KindRequest, *buffer, func(payload []byte, err error) {
		c.unansweredSince[nodeIndex].Store(0)
		var reply *protocol.Reply
		if err == nil {
			reply, err = protocol.ParseReply(bytes.Clone(payload))
		}
		if err == nil && reply.Status == protocol.StatusUnavailable {
			err = errRecovering
		}
		if err != nil {
			c.failures[nodeIndex].Store(new(err))
			if isDirectoryRead && errors.Is(err, errRecovering) {
				_ = conn.Send(protocol.KindClientReport, wire.Marshal(c.reporter.newReport())) // The next round repeats it.
			}
			reply = &protocol.Reply{Status: protocol.StatusUnavailable}
		} else {
			c.failures[nodeIndex].Store(nil)
			c.observeLoad(conn, reply.AcceptRate)
		}
		if reply.Status == protocol.StatusStaleVector {
			c.mergeMembership(reply.Membership)
			c.mergeVector(reply.Vector)
		}
		onReply(reply)
	})
	if err == nil {
		group.add(pending)
	}
	return err == nil
}
