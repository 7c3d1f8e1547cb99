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
	// learnDelay is how long a value's entry waits for a request to the nearest node, from which this client reads.
	learnDelay = 100 * time.Millisecond
	// maxChosenBytes bounds the entries that wait for an unreachable node.
	maxChosenBytes = 64 << 10
)

// chosenQueue holds the payload of the next protocol.KindLearn message to each node.
type chosenQueue struct {
	mutex        sync.Mutex
	payloads     [protocol.MaxNodeCount][]byte
	isFlushArmed bool
}

// announceChosen queues entry for the nodes.
func (c *Client) announceChosen(entry protocol.Entry) {
	c.latestChosen.Store(&entry)
	queue := &c.chosen
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for nodeIndex, payload := range queue.payloads {
		if len(payload) >= maxChosenBytes {
			payload = payload[:0]
		}
		queue.payloads[nodeIndex] = protocol.AppendEntry(payload, entry)
	}
	if entry.Key.Space() == protocol.SpaceValue && !queue.isFlushArmed {
		queue.isFlushArmed = true
		time.AfterFunc(learnDelay, c.flushChosen)
	}
}

func (c *Client) flushChosen() {
	c.chosen.mutex.Lock()
	c.chosen.isFlushArmed = false
	c.chosen.mutex.Unlock()
	nodeIndex := int(c.nearestNode.Load())
	if conn := getConns(c.ListLinks())[nodeIndex]; conn != nil {
		c.chosen.send(conn, nodeIndex)
	}
}

// send sends the entries of the node at nodeIndex. It ignores failures: a read of an unmarked record counts votes instead.
func (q *chosenQueue) send(conn *transport.Conn, nodeIndex int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// Until the client knows the members, it also calls the further configured nodes.
	if nodeIndex < len(q.payloads) && len(q.payloads[nodeIndex]) > 0 {
		_ = conn.Send(protocol.KindLearn, q.payloads[nodeIndex])
		q.payloads[nodeIndex] = q.payloads[nodeIndex][:0]
	}
}
