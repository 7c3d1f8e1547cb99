package storeclient

import (
	"context"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/store/protocol"
)

// listRetryInterval is the pause before a node that has failed is asked for its page again.
const listRetryInterval = 100 * time.Millisecond

// ListRegisters implements kv.Client. Each written register is on a quorum, which shares a node with the one that lists.
func (c *Client) ListRegisters(ctx context.Context, prefix string) ([]string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	calls, results := &callGroup{}, make(chan []string, protocol.MaxNodeCount)
	defer calls.cancel()
	for nodeIndex := range protocol.MaxNodeCount {
		go func() {
			if names, isComplete := c.listNodeRegisters(ctx, calls, nodeIndex, prefix); isComplete {
				results <- names
			}
		}()
	}
	var names []string
	// A node's reply can show that the store has grown.
	for nodeCount := 0; nodeCount < protocol.GetQuorumSize(c.getVector().GetNodeCount()); {
		select {
		case nodeNames := <-results:
			names, nodeCount = append(names, nodeNames...), nodeCount+1
		case <-ctx.Done():
			return nil, c.explain(ctx)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// listNodeRegisters requests the pages of one node until it has the last one or ctx is done.
func (c *Client) listNodeRegisters(ctx context.Context, calls *callGroup, nodeIndex int, prefix string) (names []string, isComplete bool) {
	request := protocol.Request{Operation: protocol.OperationListRegisters, Key: protocol.NewKey(protocol.SpaceRegister, prefix), Value: protocol.Value{Body: []byte(prefix)}}
	for ctx.Err() == nil {
		request.Vector = c.getVector()
		reply := c.callNode(ctx, calls, nodeIndex, &request)
		if reply.Value == nil {
			select {
			case <-time.After(listRetryInterval):
			case <-ctx.Done():
			}
			continue
		}
		entries, err := protocol.ParseEntries(reply.Value.Body)
		for _, entry := range entries {
			names, request.Key = append(names, entry.Key.Name()), entry.Key
		}
		if err != nil || !reply.IsTruncated {
			return names, err == nil
		}
	}
	return nil, false
}

// callNode returns the reply of one node, which has StatusUnavailable if the call fails or ctx is done.
func (c *Client) callNode(ctx context.Context, calls *callGroup, nodeIndex int, request *protocol.Request) *protocol.Reply {
	replies := make(chan *protocol.Reply, 1)
	if c.call(calls, getConns(c.ListLinks())[nodeIndex], nodeIndex, request, func(reply *protocol.Reply) { replies <- reply }) {
		select {
		case reply := <-replies:
			return reply
		case <-ctx.Done():
		}
	}
	return &protocol.Reply{Status: protocol.StatusUnavailable}
}
