package mesh

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// An entry sends its status at each poll while it serves a request of the receiver or that is its successor, and otherwise after idleStatusInterval.
	busyStatusInterval = 250 * time.Millisecond
	idleStatusInterval = 1500 * time.Millisecond
	// maxQueuedResponseBytes holds a burst of consultations for one coordinator.
	maxQueuedResponseBytes = 64 << 20
)

// Health is what a coordinator tells those that may forward requests to it.
type Health struct {
	IsReady, IsOverloaded bool
	// HasManySlowQueries is set while a hedge for each of its slow queries would overload the network.
	HasManySlowQueries bool `cbor:",omitempty"`
	// IsRecovering is set while its queries may wait or fail, because it lacks the store or cannot tell yet which sites are offline.
	IsRecovering bool
	// HasFailedPath is set while it cannot reach a region that another entry may reach.
	HasFailedPath bool `cbor:",omitempty"`
	// WakeUpDelay is the mean time for which its queries have recently waited for a processor at each step, or 0 if that is unknown.
	WakeUpDelay time.Duration `cbor:",omitempty"`
}

// entryStatus is the payload of kindEntryStatus.
type entryStatus struct {
	// IsEntry is false while a former entry keeps its links.
	IsEntry bool
	Health
	// IsSentAtEachPoll is set for a receiver that would replace the sender if all entries failed.
	IsSentAtEachPoll bool
	// Clock is the sender's Options.GetTime.
	Clock time.Duration
}

// requestMessage is the payload of kindRequest. kindCancel has only the ID.
type requestMessage struct {
	ID uint64
	// StartedAt is on the entry's clock, so a request that waited in a socket does not outlive its timeout.
	StartedAt time.Duration
	Payload   []byte
}

// Response is the result of a forwarded request.
type Response struct {
	Payload []byte
	// IsRetryable marks a failure that another entry may not have.
	IsRetryable bool
}

// responseMessage is the payload of kindResponse.
type responseMessage struct {
	ID uint64
	Response
}

// servedTable holds the connections on which an entry takes requests.
type servedTable struct {
	mutex  sync.Mutex
	conns  []*servedConn
	status entryStatus
}

type servedConn struct {
	Conn
	name string
	// cancelByID holds the open requests.
	cancelByID   map[uint64]func()
	statusSentAt time.Duration
}

func (n *Node) addServedConn(name string, conn Conn) transport.Handler {
	conn.SetQueueLimit(maxQueuedResponseBytes)
	table, added := &n.served, &servedConn{Conn: conn, name: name, cancelByID: map[uint64]func(){}}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.conns = append(table.conns, added)
	added.sendStatus(table.status, n.GetTime())
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			var request requestMessage
			if kind != kindRequest && kind != kindCancel {
				return nil
			} else if err := wire.Unmarshal(payload, &request); err != nil {
				return err
			}
			if kind == kindRequest {
				n.startServing(added, request)
				return nil
			}
			table.mutex.Lock()
			defer table.mutex.Unlock()
			if cancel := added.cancelByID[request.ID]; cancel != nil {
				cancel()
			}
			return nil
		},
		OnClose: func(error) {
			table.mutex.Lock()
			defer table.mutex.Unlock()
			table.conns = slices.DeleteFunc(table.conns, func(other *servedConn) bool { return other == added })
			for _, id := range slices.Sorted(maps.Keys(added.cancelByID)) {
				added.cancelByID[id]()
			}
		},
	}
}

func (n *Node) startServing(source *servedConn, request requestMessage) {
	table, hasResponded := &n.served, false
	cancel := n.ServeRequest(request.Payload, min(request.StartedAt, n.GetTime()), func(response Response) {
		wire.SendOrClose(source, kindResponse, wire.Marshal(responseMessage{request.ID, response}))
		table.mutex.Lock()
		defer table.mutex.Unlock()
		hasResponded = true
		delete(source.cancelByID, request.ID)
	})
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if !hasResponded {
		source.cancelByID[request.ID] = cancel
	}
}

// sendStatus sends a changed status to every coordinator, and an unchanged one where it is due.
func (t *servedTable) sendStatus(status entryStatus, topology *Topology, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.status.WakeUpDelay = status.WakeUpDelay // It changes at each poll, and is not urgent.
	isChanged := status != t.status
	t.status = status
	for _, conn := range t.conns {
		status.IsSentAtEachPoll = topology.isSuccessor(conn.name)
		if isChanged || status.IsSentAtEachPoll || len(conn.cancelByID) > 0 || now-conn.statusSentAt >= idleStatusInterval {
			conn.sendStatus(status, now)
		}
	}
}

func (c *servedConn) sendStatus(status entryStatus, now time.Duration) {
	status.Clock, c.statusSentAt = now, now
	wire.SendOrClose(c, kindEntryStatus, wire.Marshal(status))
}

// IsDrained reports whether no forwarded request is open, and no other coordinator has been told that this one is ready.
func (n *Node) IsDrained() bool {
	n.served.mutex.Lock()
	defer n.served.mutex.Unlock()
	return !slices.ContainsFunc(n.served.conns, func(conn *servedConn) bool { return n.served.status.IsReady || len(conn.cancelByID) > 0 })
}
