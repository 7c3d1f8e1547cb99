package storeclient

import (
	"time"

	"tolvera.example/oncopool/internal/store/protocol"
)

// learnDelay is how long chosen entries wait for a request to share a write with.
const learnDelay = 100 * time.Millisecond

// announceChosen queues entry for the nodes.
func (c *Client) announceChosen(entry protocol.Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.chosenEntries == nil {
		time.AfterFunc(learnDelay, c.flushChosen)
	}
	c.chosenEntries = protocol.AppendEntry(c.chosenEntries, entry)
}

func (c *Client) flushChosen() {
	entries := c.takeChosen()
	for nodeIndex := range c.links {
		c.sendChosen(nodeIndex, entries)
	}
}

func (c *Client) takeChosen() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entries := c.chosenEntries
	c.chosenEntries = nil
	return entries
}

// sendChosen ignores failures: a read of an unmarked record counts votes instead.
func (c *Client) sendChosen(nodeIndex int, entries []byte) {
	if conn := c.links[nodeIndex].Conn(); conn != nil && entries != nil {
		_ = conn.Send(protocol.KindLearn, entries)
	}
}
