package mesh

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// silenceMargin plus the round trip is how long CallUnlessSilent waits for any message. It allows for one TCP retransmission.
const silenceMargin = 300 * time.Millisecond

// ErrSilent is the error of CallUnlessSilent for a coordinator that sends nothing.
var ErrSilent = errors.New("the coordinator is silent")

// callMessage is a call or its result.
type callMessage struct {
	_       struct{} `cbor:",toarray"`
	ID      uint64
	Kind    transport.Kind
	Payload []byte
	Failure string
}

// relayTable holds the entry's one open Conn to each relay, by name. No handler runs under its mutex.
type relayTable struct {
	mutex      sync.Mutex
	byName     map[string]*relayConn
	lastCallID uint64
}

type relayConn struct {
	Conn
	// results holds the pending calls. relayTable.mutex guards it.
	results map[uint64]chan callMessage
	// mutex is held while handler runs. done is closed after its OnClose.
	mutex   sync.Mutex
	handler transport.Handler
	done    chan struct{}
	// isSilent is the result of the entry's latest CheckLiveness.
	isSilent atomic.Bool
	// unansweredSince is the time of the first CallUnlessSilent after the latest message, or nil.
	unansweredSince atomic.Pointer[time.Time]
}

// CheckLiveness implements Conn. It records the result, because only the entry may poll the connection.
func (r *relayConn) CheckLiveness() transport.Liveness {
	liveness := r.Conn.CheckLiveness()
	r.isSilent.Store(liveness.IsSilent)
	return liveness
}

// addRelay gives the entry conn, after ending its previous Conn to the relay.
func (n *Node) addRelay(name string, conn Conn) transport.Handler {
	added := &relayConn{Conn: conn, results: map[uint64]chan callMessage{}, done: make(chan struct{})}
	added.mutex.Lock()
	defer added.mutex.Unlock()
	table := &n.relays
	table.mutex.Lock()
	previous := table.byName[name]
	table.byName[name] = added
	table.mutex.Unlock()
	if previous != nil {
		previous.Close(errReplaced)
		previous.closeHandler(errReplaced)
	}
	added.handler = n.AcceptRelay(name, added)
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			added.unansweredSince.Store(nil)
			if kind == kindResult {
				return table.completeCall(added, payload)
			}
			added.mutex.Lock()
			defer added.mutex.Unlock()
			if added.handler.OnMessage == nil {
				return nil
			}
			return added.handler.OnMessage(kind, payload)
		},
		OnClose: func(cause error) {
			added.closeHandler(cause)
			table.mutex.Lock()
			defer table.mutex.Unlock()
			if table.byName[name] == added {
				delete(table.byName, name)
			}
		},
	}
}

// closeHandler runs the handler's OnClose unless it has run.
func (r *relayConn) closeHandler(cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.handler.OnClose != nil {
		r.handler.OnClose(cause)
		r.handler = transport.Handler{}
		close(r.done)
	}
}

func (t *relayTable) closeUnlisted(topology *Topology) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(t.byName)) {
		if !topology.hasPeer(name) {
			t.byName[name].Close(fmt.Errorf("%s has left the network", name))
		}
	}
}

func (t *relayTable) completeCall(source *relayConn, payload []byte) error {
	var result callMessage
	if err := wire.Unmarshal(payload, &result); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	select {
	case source.results[result.ID] <- result:
	default: // The call has ended.
	}
	return nil
}

// addEntry gives the relay conn, and serves the calls on it.
func (n *Node) addEntry(conn Conn) transport.Handler {
	handler := n.AcceptEntry(conn)
	return transport.Handler{OnClose: handler.OnClose, OnMessage: func(kind transport.Kind, payload []byte) error {
		if kind != kindCall {
			return handler.OnMessage(kind, payload)
		}
		var call callMessage
		if err := wire.Unmarshal(payload, &call); err != nil {
			return err
		}
		result, err := n.ServeCall(call.Kind, call.Payload)
		call.Payload = wire.Marshal(result)
		if err != nil {
			call.Failure = err.Error()
		}
		wire.SendOrClose(conn, kindResult, wire.Marshal(call))
		return nil
	}}
}

// Call sends request to the ServeCall of the named coordinator, and decodes what that returns into result.
func (n *Node) Call(ctx context.Context, name string, kind transport.Kind, request, result any) error {
	table, results := &n.relays, make(chan callMessage, 1)
	table.mutex.Lock()
	table.lastCallID++
	conn, callID := table.byName[name], table.lastCallID
	if conn == nil {
		table.mutex.Unlock()
		return fmt.Errorf("%s is not connected", name)
	}
	conn.results[callID] = results
	table.mutex.Unlock()
	defer func() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		delete(conn.results, callID)
	}()
	wire.SendOrClose(conn, kindCall, wire.Marshal(callMessage{ID: callID, Kind: kind, Payload: wire.Marshal(request)}))
	select {
	case received := <-results:
		if received.Failure != "" {
			return errors.New(received.Failure)
		}
		return wire.Unmarshal(received.Payload, result)
	case <-conn.done:
		return transport.ErrClosed
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// CallUnlessSilent is Call for a request that another coordinator can serve too. It returns ErrSilent if the heartbeats
// show silence, or once no message has followed this call or an earlier one for the round trip plus silenceMargin.
func (n *Node) CallUnlessSilent(ctx context.Context, name string, kind transport.Kind, request, result any) error {
	n.relays.mutex.Lock()
	conn := n.relays.byName[name]
	n.relays.mutex.Unlock()
	if conn == nil || conn.isSilent.Load() {
		return ErrSilent
	}
	isFirst := conn.unansweredSince.CompareAndSwap(nil, new(time.Now()))
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if since := conn.unansweredSince.Load(); since != nil {
		timeout := conn.RoundTrip() + silenceMargin - time.Since(*since)
		// The first call is always sent, because its result ends the silence.
		if timeout <= 0 && !isFirst {
			return ErrSilent
		}
		timer := time.AfterFunc(timeout, func() {
			if conn.unansweredSince.Load() == since {
				cancel(ErrSilent)
			}
		})
		defer timer.Stop()
	}
	return n.Call(ctx, name, kind, request, result)
}

// MapRoundTrips returns the round trip to each connected coordinator, by name.
func (n *Node) MapRoundTrips() map[string]time.Duration {
	n.relays.mutex.Lock()
	defer n.relays.mutex.Unlock()
	roundTrips := map[string]time.Duration{}
	for name, conn := range n.relays.byName {
		roundTrips[name] = conn.RoundTrip()
	}
	return roundTrips
}
