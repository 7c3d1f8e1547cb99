package storeclient

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
)

// peekTimeout lets the caller turn to a quorum if the nearest node is paused.
const peekTimeout = 5 * time.Second

// PeekRegister implements kv.Client. It asks the nearest node that has not been silent for attemptTimeout, or else the nearest one.
func (c *Client) PeekRegister(ctx context.Context, key string) (kv.Register, error) {
	if err := protocol.CheckLimits(key, nil, nil); err != nil {
		return kv.Register{}, err
	}
	calls, conns := &callGroup{}, getConns(c.ListLinks())
	defer calls.cancel()
	callContext, cancel := context.WithTimeout(ctx, peekTimeout)
	defer cancel()
	request := &protocol.Request{Operation: protocol.OperationRead, Key: protocol.NewKey(protocol.SpaceRegister, key), Vector: c.getVector(), IsValueRequested: true}
	if nearest := conns.listNearest(len(conns)); len(nearest) > 0 {
		rank := max(0, slices.IndexFunc(nearest, func(nodeIndex int) bool { return !c.isSilentFor(nodeIndex, attemptTimeout) }))
		if reply := c.callNode(callContext, calls, nearest[rank], request); reply.Value != nil {
			return proposer.DecodeRegister(reply.Value)
		}
	}
	if ctx.Err() != nil {
		return kv.Register{}, ctx.Err()
	}
	return kv.Register{}, fmt.Errorf("the nearest store node returned no copy of register %q", key)
}
