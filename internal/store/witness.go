package store

import (
	"errors"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/liveness"
)

// coordinatorWitness connects a liveness.Witness to the coordinators' connections. The zero value is ready for use.
type coordinatorWitness struct {
	mutex       sync.Mutex
	witness     liveness.Witness
	connsByName map[string][]*transport.Conn
}

// wrapHandler returns the handler of a coordinator's connection, extended by liveness.KindAsk.
// That call needs neither the disk nor a recovered node.
func (w *coordinatorWitness) wrapHandler(conn *transport.Conn, inner transport.Handler, getUptime func() time.Duration) transport.Handler {
	w.addConn(conn)
	wrapped := inner
	wrapped.OnCall = func(call transport.Call, payload []byte) {
		if call.Kind != liveness.KindAsk {
			inner.OnCall(call, payload)
			return
		}
		var names []string
		if err := wire.Unmarshal(payload, &names); err != nil {
			call.Fail(err)
			return
		}
		call.Respond(wire.Marshal(w.listSilent(names, getUptime())))
	}
	return wrapped
}

// addConn also forgets the closed connections of the same coordinator.
func (w *coordinatorWitness) addConn(conn *transport.Conn) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.connsByName == nil {
		w.connsByName = map[string][]*transport.Conn{}
	}
	name := conn.Peer().Name
	open := slices.DeleteFunc(w.connsByName[name], func(other *transport.Conn) bool { return other.Err() != nil })
	w.connsByName[name] = append(open, conn)
	w.witness.RecordConnection(name)
}

func (w *coordinatorWitness) listSilent(names []string, now time.Duration) []string {
	var probed []*transport.Conn
	w.mutex.Lock()
	silentNames := w.witness.ListSilent(names, now, func(name string) (roundTrip time.Duration) {
		for _, conn := range w.connsByName[name] {
			probed, roundTrip = append(probed, conn), conn.RoundTrip()
		}
		return roundTrip
	})
	w.mutex.Unlock()
	for _, conn := range probed {
		w.sendProbe(conn)
	}
	return silentNames
}

func (w *coordinatorWitness) sendProbe(conn *transport.Conn) {
	// A probe that cannot be sent stays unanswered.
	_, _ = conn.StartCall(liveness.KindProbe, nil, func(_ []byte, err error) {
		var remoteError *transport.RemoteError
		if err == nil || errors.As(err, &remoteError) {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.witness.RecordResponse(conn.Peer().Name, err == nil)
		}
	})
}
