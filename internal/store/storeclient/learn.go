package storeclient

import (
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/protocol"
)

// A node that knows a ballot to be chosen can answer a read by itself. A message costs a node as much as a request, so the
// chosen entries travel with the next request to each node, which a coordinator sends within a second.
const (
	// learnDelay is how long an entry waits for a request. It waits only nearestLearnDelay for one to
	// the nearest node, from which this client reads.
	learnDelay        = 1250 * time.Millisecond
	nearestLearnDelay = 100 * time.Millisecond
	// maxChosenBytes bounds the entries that wait for an unreachable node.
	maxChosenBytes = 64 << 10
)

// chosenQueue holds the payload of the next protocol.KindLearn message to each node.
type chosenQueue struct {
	mutex    sync.Mutex
	payloads [protocol.MaxNodeCount][]byte
	// queuedAt holds when each payload got its first entry.
	queuedAt [protocol.MaxNodeCount]time.Time
}

// announceChosen queues entry for the nodes.
func (c *Client) announceChosen(entry protocol.Entry) {
	c.reporter.recordOwnWrite(entry)
	queue := &c.chosen
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	startsPayload := false
	for nodeIndex, payload := range queue.payloads {
		if len(payload) == 0 || len(payload) >= maxChosenBytes {
			payload, queue.queuedAt[nodeIndex], startsPayload = payload[:0], time.Now(), true
		}
		queue.payloads[nodeIndex] = protocol.AppendEntry(payload, entry)
	}
	if startsPayload {
		time.AfterFunc(nearestLearnDelay, c.flushChosen)
		time.AfterFunc(learnDelay, c.flushChosen)
	}
}

// flushChosen sends the payloads that have waited for their delay.
func (c *Client) flushChosen() {
	for nodeIndex, conn := range getConns(c.ListLinks()) {
		delay := learnDelay
		if nodeIndex == int(c.nearestNode.Load()) {
			delay = nearestLearnDelay
		}
		if conn != nil {
			c.chosen.send(conn, nodeIndex, delay)
		}
	}
}

// send sends the entries of the node at nodeIndex, if the first has waited for minDelay.
// It ignores failures: a read of an unmarked record counts votes instead.
func (q *chosenQueue) send(conn *transport.Conn, nodeIndex int, minDelay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// Until the client knows the members, it also calls the further configured nodes.
	if nodeIndex < len(q.payloads) && len(q.payloads[nodeIndex]) > 0 && time.Since(q.queuedAt[nodeIndex]) >= minDelay {
		_ = conn.Send(protocol.KindLearn, q.payloads[nodeIndex])
		q.payloads[nodeIndex] = q.payloads[nodeIndex][:0]
	}
}
