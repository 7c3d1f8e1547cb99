package storeclient

import (
	"context"
	"errors"
	"slices"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
)

// Begin implements kv.Client. It sends the prepare, so that Commit takes one round trip.
func (c *Client) Begin(ctx context.Context, key string) kv.Write {
	o := c.newOperation(ctx, proposer.NewWrite(key, c.newOptions()))
	if err := protocol.CheckLimits(key, nil, nil); err != nil {
		o.abort(err)
	} else {
		o.start()
	}
	return &write{operation: o, key: key, stopWatching: context.AfterFunc(ctx, func() { o.abort(c.explain(ctx)) })}
}

type write struct {
	operation    *operation
	key          string
	indexNames   []string
	stopWatching func() bool
}

func (w *write) AwaitExisting(ctx context.Context) (kv.Value, error) {
	o := w.operation
	select {
	case <-o.idle:
	case <-o.done:
	case <-ctx.Done():
		return kv.Value{}, o.client.explain(ctx)
	}
	select {
	case <-o.done:
		return o.client.releaseValue(ctx, o.result)
	default:
		return o.client.releaseValue(ctx, &proposer.Result{})
	}
}

func (w *write) SetIndexNames(indexNames ...string) { w.indexNames = indexNames }

func (w *write) Commit(ctx context.Context, value kv.Value) (kv.Value, error) {
	defer w.stopWatching()
	c := w.operation.client
	if err := errors.Join(protocol.CheckLimits(w.key, value.Body, value.Chunks), c.guard.getError()); err != nil {
		w.operation.abort(err)
		return kv.Value{}, err
	}
	proposed := &protocol.Value{Body: value.Body, Hashes: make([]protocol.Hash, len(value.Chunks)), Chunks: slices.Clone(value.Chunks), IndexNames: w.indexNames}
	for index, chunk := range value.Chunks {
		proposed.Hashes[index] = c.bases.addChunk(chunk)
		if chunk == nil {
			// On the wire, nil stands for an omitted chunk.
			proposed.Chunks[index] = []byte{}
		}
	}
	w.operation.propose(ctx, proposed)
	result := w.operation.wait(ctx)
	saved, err := c.releaseValue(ctx, result)
	if err == nil && result.Value == proposed {
		c.guard.recordWrite(w.key, saved)
	}
	return saved, err
}
