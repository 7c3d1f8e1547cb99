package storeclient

import (
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/protocol"
)

// learnDelay is how long chosen entries wait for a request to share a write with.
const learnDelay = 100 * time.Millisecond

// announceChosen queues entry for the nodes.
func (c *Client) announceChosen(entry protocol.Entry) {
	c.latestChosen.Store(&entry)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.chosenEntries == nil {
		time.AfterFunc(learnDelay, c.flushChosen)
	}
	c.chosenEntries = protocol.AppendEntry(c.chosenEntries, entry)
}

func (c *Client) flushChosen() {
	entries := c.takeChosen()
	for _, link := range c.ListLinks() {
		sendChosen(link.Conn(), entries)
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
func sendChosen(conn *transport.Conn, entries []byte) {
	if conn != nil && entries != nil {
		_ = conn.Send(protocol.KindLearn, entries)
	}
}
