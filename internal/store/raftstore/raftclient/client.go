// Package raftclient implements kv.Client for the Raft store. It keeps a
// connection to every node and sends calls to the announced leader.
package raftclient

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/raftstore/protocol"
	"tolvera.example/oncopool/internal/transport"
	"tolvera.example/oncopool/internal/wire"
)

const storedChunkCapacity = 1 << 15

// Client implements kv.Client.
type Client struct {
	links  []*transport.Link
	route  atomic.Pointer[route]
	mirror mirror
	// storedChunks holds hashes of chunks that this client has saved, which later
	// writes name without sending.
	storedChunks *lru.Cache[protocol.Hash, struct{}]

	mutex            sync.Mutex
	announcedLeaders map[string]protocol.Leader
}

// New returns a client of the store that consists of nodes. It connects in the
// background, and closes its connections when ctx is done.
func New(ctx context.Context, endpoint *transport.Endpoint, nodes []transport.Peer) *Client {
	storedChunks, _ := lru.New[protocol.Hash, struct{}](storedChunkCapacity) // It fails only for a capacity below 1.
	c := &Client{storedChunks: storedChunks, announcedLeaders: map[string]protocol.Leader{}}
	c.route.Store(&route{replaced: make(chan struct{})})
	c.mirror.initialize(ctx, c)
	for _, node := range nodes {
		c.links = append(c.links, endpoint.StartLink(ctx, node, c.acceptNode))
	}
	return c
}

// Begin implements kv.Client.
func (c *Client) Begin(ctx context.Context, key string) kv.Write {
	w := &write{client: c, key: key, peeked: make(chan struct{})}
	go func() {
		w.existing, w.peekErr = c.readValue(ctx, protocol.KindPeek, key)
		close(w.peeked)
	}()
	return w
}

// Get implements kv.Client.
func (c *Client) Get(ctx context.Context, key string) (kv.Value, error) {
	return c.readValue(ctx, protocol.KindGet, key)
}

func (c *Client) readValue(ctx context.Context, kind transport.Kind, key string) (kv.Value, error) {
	if err := protocol.CheckSize(key, 0); err != nil {
		return kv.Value{}, err
	}
	switch received := c.call(ctx, kind, []byte(key)); {
	case received.err != nil:
		return kv.Value{}, received.err
	case received.status == protocol.StatusNotFound:
		return kv.Value{}, kv.ErrNotFound
	default:
		return protocol.ParseValue(received.payload)
	}
}

// ReadRegister implements kv.Client.
func (c *Client) ReadRegister(ctx context.Context, key string) (kv.Register, error) {
	if err := protocol.CheckSize(key, 0); err != nil {
		return kv.Register{}, err
	}
	return decodeResult[kv.Register](c.call(ctx, protocol.KindReadRegister, []byte(key)))
}

// CompareAndSwap implements kv.Client.
func (c *Client) CompareAndSwap(ctx context.Context, key string, expectedVersion uint64, data []byte) (kv.Register, bool, error) {
	if err := protocol.CheckSize(key, len(data)); err != nil {
		return kv.Register{}, false, err
	}
	swap := protocol.Swap{Key: key, ExpectedVersion: expectedVersion, Data: data}
	_, _ = rand.Read(swap.ID[:]) // It never fails.
	received := c.call(ctx, protocol.KindSwap, swap.Append(nil))
	if received.err == nil && received.status == protocol.StatusOK {
		return kv.Register{Version: expectedVersion + 1, Data: data}, true, nil
	}
	current, err := decodeResult[kv.Register](received)
	return current, false, err
}

func decodeResult[Message any](received result) (Message, error) {
	var message Message
	if received.err != nil {
		return message, received.err
	}
	err := wire.Unmarshal(received.payload, &message)
	return message, err
}

// GetNodeStatus implements kv.Client.
func (c *Client) GetNodeStatus() []kv.NodeStatus {
	var statuses []kv.NodeStatus
	for _, link := range c.links {
		statuses = append(statuses, kv.NodeStatus{Name: link.Peer().Name, IsReachable: link.Conn() != nil})
	}
	return statuses
}

type write struct {
	client *Client
	key    string
	// peeked is closed after existing and peekErr are set.
	peeked   chan struct{}
	existing kv.Value
	peekErr  error
}

func (w *write) AwaitExisting(ctx context.Context) (kv.Value, error) {
	select {
	case <-w.peeked:
		return w.existing, w.peekErr
	case <-ctx.Done():
		return kv.Value{}, ctx.Err()
	}
}

func (w *write) Commit(ctx context.Context, value kv.Value) (kv.Value, error) {
	c := w.client
	put := protocol.Put{Key: w.key, Body: value.Body, Chunks: make([]protocol.Chunk, len(value.Chunks))}
	for index, data := range value.Chunks {
		hash := sha256.Sum256(data)
		_, isStored := c.storedChunks.Get(hash)
		put.Chunks[index] = protocol.Chunk{Hash: hash, Data: data, IsOmitted: isStored}
	}
	if err := put.CheckSize(); err != nil {
		return kv.Value{}, err
	}
	received := c.call(ctx, protocol.KindPut, put.Append(nil))
	if received.status == protocol.StatusUnknownChunk {
		// The node has not yet applied a write that another node confirmed.
		for index := range put.Chunks {
			put.Chunks[index].IsOmitted = false
		}
		received = c.call(ctx, protocol.KindPut, put.Append(nil))
	}
	if received.err != nil {
		return kv.Value{}, received.err
	}
	if received.status != protocol.StatusOK {
		return protocol.ParseValue(received.payload)
	}
	for _, chunk := range put.Chunks {
		if !chunk.IsOmitted {
			c.storedChunks.Add(chunk.Hash, struct{}{})
		}
	}
	return value, nil
}
