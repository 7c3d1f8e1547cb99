package mesh

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// roundTripTolerance is the difference below which two entries count as equally near.
	roundTripTolerance = 10 * time.Millisecond
	// maxClockDrift is the most by which an entry's clock falls behind between two of its statuses.
	maxClockDrift = time.Millisecond
	// A query waits about wakeUpsPerQuery times for its entry's processor. A wake-up within usualWakeUpDelay shows no lack of one.
	wakeUpsPerQuery, usualWakeUpDelay = 8, 2 * time.Millisecond
)

// entryTable holds the connections on which a coordinator forwards requests, and those requests.
type entryTable struct {
	mutex sync.Mutex
	// conns is in the order of their opening.
	conns         []*entryConn
	lastRequestID uint64
	cutOffCheck
}

func (t *entryTable) recordMessage(source *entryConn, now time.Duration) {
	source.dueAt, t.heardAt = now+source.getSilenceTimeout(), now
}

// entryConn is a connection from an entry.
type entryConn struct {
	Conn
	name   string
	status entryStatus
	// clockOffset is at most the entry's time less the local one. It is valid once dueAt is set.
	clockOffset time.Duration
	// dueAt is when the entry is silent unless a message arrives. It is 0 before the first status.
	dueAt time.Duration
	// open holds the requests that the entry has not responded to, by id.
	open     map[uint64]*forwardedRequest
	isClosed bool
}

func (c *entryConn) isResponding(now time.Duration) bool { return !c.isClosed && now < c.dueAt }

// getSilenceTimeout returns the longest time between two messages of a working entry.
func (c *entryConn) getSilenceTimeout() time.Duration {
	timeout := busyStatusInterval + c.RoundTrip() + silenceMargin
	if len(c.open) == 0 && !c.status.IsSentAtEachPoll {
		timeout += idleStatusInterval
	}
	return timeout
}

// getCondition is 0 for an entry in good health, and higher for each that should be used only without a better one.
func (c *entryConn) getCondition() int {
	switch {
	case !c.status.IsReady:
		return 3
	case !c.status.IsEntry:
		return 2
	case c.status.IsOverloaded, c.status.IsRecovering:
		return 1
	}
	return 0
}

// getPriority is lowest for the preferred entries. A failed path fails only the queries that need its region, so it decides only within a condition.
func (c *entryConn) getPriority() int {
	if c.status.HasFailedPath {
		return 2*c.getCondition() + 1
	}
	return 2 * c.getCondition()
}

func (n *Node) addEntryConn(name string, conn Conn) transport.Handler {
	table, added := &n.entries, &entryConn{Conn: conn, name: name, open: map[uint64]*forwardedRequest{}}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	// One connection for each name keeps a coordinator from counting as several entries.
	if index := slices.IndexFunc(table.conns, func(other *entryConn) bool { return other.name == name }); index >= 0 {
		table.conns[index].Close(errReplaced)
		n.removeEntryConn(table.conns[index])
	}
	table.conns = append(table.conns, added)
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			switch kind {
			case kindEntryStatus:
				return n.receiveStatus(added, payload)
			case kindResponse:
				return n.receiveResponse(added, payload)
			}
			return nil
		},
		OnClose: func(error) {
			table.mutex.Lock()
			defer table.mutex.Unlock()
			n.removeEntryConn(added)
		},
	}
}

func (n *Node) receiveStatus(source *entryConn, payload []byte) error {
	var status entryStatus
	if err := wire.Unmarshal(payload, &status); err != nil {
		return err
	}
	n.entries.mutex.Lock()
	defer n.entries.mutex.Unlock()
	now := n.GetTime()
	// The status with the least delay gives the largest offset.
	offset := status.Clock - now
	if source.dueAt != 0 {
		offset = max(offset, source.clockOffset-maxClockDrift)
	}
	source.status, source.clockOffset = status, offset
	n.entries.recordMessage(source, now)
	return nil
}

// listReadyBelowRank returns the responding, ready entries whose rank is lower than rank.
func (t *entryTable) listReadyBelowRank(topology *Topology, rank int, now time.Duration) (names []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, conn := range t.conns {
		if conn.isResponding(now) && conn.status.IsEntry && conn.status.IsReady && topology.getRank(conn.name) < rank {
			names = append(names, conn.name)
		}
	}
	return names
}

// listUsable returns the responding entries, except for any that the election does not need. A coordinator therefore
// cannot attract requests by calling itself an entry. The caller holds the mutex.
func (t *entryTable) listUsable(topology *Topology, now time.Duration) []*entryConn {
	usable := slices.DeleteFunc(slices.Clone(t.conns), func(conn *entryConn) bool { return !conn.isResponding(now) })
	slices.SortStableFunc(usable, func(a, b *entryConn) int { return topology.getRank(a.name) - topology.getRank(b.name) })
	readyCount := 0
	for index, conn := range usable {
		if conn.status.IsEntry && conn.status.IsReady {
			readyCount++
		}
		if readyCount == topology.entryCount {
			return usable[:index+1]
		}
	}
	return usable
}

// chooseEntry returns the nearest of candidates in the best condition. Among equally near ones, a hash of affinity decides.
//
// A slow entry counts as more distant. All coordinators see the same delays, and would all move to one entry at
// once, so affinity also weights the delays by 0.25 to 1.75.
func chooseEntry(candidates []*entryConn, affinity string) *entryConn {
	weight := 0.25 + 1.5*float64(xxhash.Sum64String(affinity))/math.MaxUint64
	getDistance := func(conn *entryConn) time.Duration {
		return conn.RoundTrip() + time.Duration(weight*wakeUpsPerQuery*float64(max(conn.status.WakeUpDelay-usualWakeUpDelay, 0)))
	}
	nearest := slices.MinFunc(candidates, func(a, b *entryConn) int {
		return cmp.Or(a.getPriority()-b.getPriority(), cmp.Compare(getDistance(a), getDistance(b)))
	})
	chosen := nearest
	for _, conn := range candidates {
		isEqual := conn.getPriority() == nearest.getPriority() && getDistance(conn) <= getDistance(nearest)+roundTripTolerance
		if isEqual && xxhash.Sum64String(affinity+" "+conn.name) > xxhash.Sum64String(affinity+" "+chosen.name) {
			chosen = conn
		}
	}
	return chosen
}

// ListEntries returns the names of the connected coordinators that are entries, which may include this one.
func (n *Node) ListEntries() (names []string) {
	topology := n.topology.Load()
	if !topology.hasTier() {
		for name := range n.MapRoundTrips() {
			names = append(names, name)
		}
		return names
	}
	n.entries.mutex.Lock()
	defer n.entries.mutex.Unlock()
	for _, conn := range n.entries.listUsable(topology, n.GetTime()) {
		if conn.status.IsEntry {
			names = append(names, conn.name)
		}
	}
	return names
}

var errNoReadyEntry = errors.New("no entry that is ready responds to this coordinator")

// CheckEntries returns an error unless a ready entry responds.
func (n *Node) CheckEntries() error {
	n.entries.mutex.Lock()
	defer n.entries.mutex.Unlock()
	now := n.GetTime()
	if slices.ContainsFunc(n.entries.conns, func(conn *entryConn) bool { return conn.isResponding(now) && conn.status.IsReady }) {
		return nil
	}
	return errNoReadyEntry
}

// HasAllEntries reports whether as many entries respond as the topology has.
func (n *Node) HasAllEntries() bool { return len(n.ListEntries()) >= n.topology.Load().entryCount }

// AreEntriesOverloaded reports whether every usable entry is overloaded, or at least half have many slow queries.
func (n *Node) AreEntriesOverloaded() bool {
	n.entries.mutex.Lock()
	defer n.entries.mutex.Unlock()
	usable := n.entries.listUsable(n.topology.Load(), n.GetTime())
	slowCount := 0
	for _, conn := range usable {
		if conn.status.HasManySlowQueries {
			slowCount++
		}
	}
	areAllOverloaded := !slices.ContainsFunc(usable, func(conn *entryConn) bool { return !conn.status.IsOverloaded })
	return len(usable) > 0 && (areAllOverloaded || 2*slowCount >= len(usable))
}

// ShouldForward reports whether a request that needs an entry must go through Forward.
func (n *Node) ShouldForward() bool {
	health := n.health.Load()
	switch {
	case n.IsEntry() && health.IsReady && !health.IsRecovering:
		return false
	case n.CheckEntries() == nil:
		return true
	}
	return n.topology.Load().hasTier() && (!n.HasRelayLinks() || !health.IsReady)
}
