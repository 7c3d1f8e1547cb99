package storeclient

import (
	"context"
	"math"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/store/protocol"
)

// listRetryInterval is the pause before a node that has failed is asked for its page again.
const listRetryInterval = 100 * time.Millisecond

// ListRegisters implements kv.Client.
func (c *Client) ListRegisters(ctx context.Context, prefix string) ([]string, error) {
	return c.listNames(ctx, protocol.Request{Operation: protocol.OperationListRegisters, Key: protocol.NewKey(protocol.SpaceRegister, prefix)}, math.MaxInt)
}

// ListIndex implements kv.Client.
func (c *Client) ListIndex(ctx context.Context, prefix string, maxCount int) ([]string, error) {
	request := protocol.Request{Operation: protocol.OperationListIndex, Key: protocol.NewKey(protocol.SpaceValue, prefix), Position: protocol.Position{Index: uint64(maxCount)}}
	return c.listNames(ctx, request, maxCount)
}

// listNames returns the first maxCount names that start with that of request.Key. Each written one is on a quorum, which shares a node with the one that lists.
func (c *Client) listNames(ctx context.Context, request protocol.Request, maxCount int) ([]string, error) {
	request.Value.Body = []byte(request.Key.Name())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	calls, results := &callGroup{}, make(chan []string, protocol.MaxNodeCount)
	defer calls.cancel()
	for nodeIndex := range protocol.MaxNodeCount {
		go func() {
			if names, isComplete := c.listNodeNames(ctx, calls, nodeIndex, request, maxCount); isComplete {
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
	names = slices.Compact(names)
	return names[:min(len(names), maxCount)], nil
}

// listNodeNames requests the pages of one node until it has the last one or maxCount names, or ctx is done.
func (c *Client) listNodeNames(ctx context.Context, calls *callGroup, nodeIndex int, request protocol.Request, maxCount int) (names []string, isComplete bool) {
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
		// A page starts with the last name of the previous one.
		names = slices.Compact(names)
		if err != nil || !reply.IsTruncated || len(names) >= maxCount {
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
