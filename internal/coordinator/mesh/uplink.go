package mesh

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// roundTripTolerance is the difference below which two round trips count as equal.
	roundTripTolerance = 5 * time.Millisecond
	// movePollCount is for how many polls another forwarder must be better before the relay leaves one that works.
	movePollCount = 8
	// requestPollCount is the number of polls between an entry's requests for a missing channel. A relay that moves is faster.
	requestPollCount = 4
)

// uplinkSet holds a node's connections to the forwarders. Its entry uses all of them, and its relay only home. So the
// gathers of all entries share the writes to a relay, and the responses of nearby relays share the writes to an entry.
// An entry that cannot reach a relay's home asks for a channel through another forwarder.
type uplinkSet struct {
	uplinks []*uplink
	home    *uplink
	// inferiorPollCount counts the consecutive polls at which home was not the best choice.
	inferiorPollCount int
	// missingPollCounts counts the consecutive polls at which the entry had no working channel, by the relay's name.
	missingPollCounts map[string]int
}

// uplink is a connection to a forwarder.
type uplink struct {
	node             *Node
	forwarderName    string
	conn             Conn
	isSilent, isHome atomic.Bool
	// minRoundTrip never grows, so load does not move a relay. Node.mutex guards it.
	minRoundTrip time.Duration

	// mutex is held while a channel's handler runs.
	mutex         sync.Mutex
	members       map[uint32]*remoteMember
	lastChannelID uint32

	sendMutex sync.Mutex
	message   prefixedMessage
	// hasClosedChannel asks the next poll to call updateChannels.
	hasClosedChannel atomic.Bool
}

func (n *Node) addUplink(forwarderName string, conn Conn) transport.Handler {
	conn.SetPacing(transport.Pacing{Interval: n.WriteInterval})
	added := &uplink{node: n, forwarderName: forwarderName, conn: conn, members: map[uint32]*remoteMember{}}
	n.uplinks = append(n.uplinks, added)
	return transport.Handler{OnMessage: added.receiveMessage, OnClose: func(error) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		added.visitMembers(added.removeMember)
		if n.uplinks = slices.DeleteFunc(n.uplinks, func(other *uplink) bool { return other == added }); n.home == added {
			n.setHome(n.chooseHome())
		}
	}}
}

func (n *Node) pollUplinks() {
	for _, u := range n.uplinks {
		liveness := u.conn.CheckLiveness()
		u.isSilent.Store(liveness.IsSilent)
		if u.minRoundTrip = minKnown(u.minRoundTrip, liveness.RoundTrip); u.hasClosedChannel.Swap(false) {
			u.visitMembers(u.updateChannels)
		}
	}
	if best := n.chooseHome(); best == nil || best == n.home {
		n.inferiorPollCount = 0
	} else if n.inferiorPollCount++; n.home == nil || n.home.isSilent.Load() || n.inferiorPollCount >= movePollCount {
		n.setHome(best)
	}
	n.requestMissingChannels()
}

// requestMissingChannels tries the forwarders in turn that reach both the entry and a relay without a working channel.
func (n *Node) requestMissingChannels() {
	topology, previousCounts := n.topology.Load(), n.missingPollCounts
	n.missingPollCounts = map[string]int{}
	for _, peer := range topology.peers {
		if topology.isDirect(n.Name, peer.Name) || n.relays.hasWorkingConn(peer.Name) {
			continue
		}
		pollCount := previousCounts[peer.Name] + 1
		if n.missingPollCounts[peer.Name] = pollCount; pollCount%requestPollCount != 0 {
			continue
		}
		var candidates []*channel
		for _, u := range n.uplinks {
			u.visitMembers(func(remote *remoteMember) {
				if state := remote.state.Load(); state.Name == peer.Name && !state.IsSilent && !u.isSilent.Load() {
					candidates = append(candidates, &channel{uplink: u, remote: remote, direction: kindToRelay})
				}
			})
		}
		if len(candidates) > 0 {
			_ = candidates[pollCount/requestPollCount%len(candidates)].sendMessage(kindRequestOpen, nil)
		}
	}
}

// chooseHome returns the nearest working uplink of the best rank, or nil. A hash spreads the relays over equally near ones.
func (n *Node) chooseHome() *uplink {
	candidates := slices.DeleteFunc(slices.Clone(n.uplinks), func(u *uplink) bool { return u.minRoundTrip == 0 || u.isSilent.Load() })
	if len(candidates) == 0 {
		return nil
	}
	getRank := func(u *uplink) int { return n.topology.Load().rankForwarder(n.Name, u.forwarderName) }
	nearest := slices.MinFunc(candidates, func(a, b *uplink) int {
		return cmp.Or(getRank(a)-getRank(b), cmp.Compare(a.minRoundTrip, b.minRoundTrip))
	})
	candidates = slices.DeleteFunc(candidates, func(u *uplink) bool {
		return u.minRoundTrip > nearest.minRoundTrip+roundTripTolerance || getRank(u) > getRank(nearest)
	})
	return slices.MinFunc(candidates, func(a, b *uplink) int {
		return cmp.Compare(xxhash.Sum64String(n.Name+a.forwarderName), xxhash.Sum64String(n.Name+b.forwarderName))
	})
}

// setHome opens a channel to every entry through next, which may be nil. An entry then closes the earlier channel.
func (n *Node) setHome(next *uplink) {
	if n.home != nil {
		n.home.isHome.Store(false)
	}
	if n.home, n.inferiorPollCount = next, 0; next != nil {
		next.isHome.Store(true)
		next.visitMembers(next.updateChannels)
	}
}

// visitMembers holds the mutex, and follows the order of the addresses.
func (u *uplink) visitMembers(visit func(*remoteMember)) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, address := range slices.Sorted(maps.Keys(u.members)) {
		visit(u.members[address])
	}
}

func (u *uplink) removeMember(remote *remoteMember) {
	removeChannel(&remote.toEntry)
	removeChannel(&remote.toRelay)
	delete(u.members, remote.state.Load().Address)
}

// updateChannels removes the closed channels to remote, and opens the one to its entry if that is due.
func (u *uplink) updateChannels(remote *remoteMember) {
	for _, slot := range [...]**channel{&remote.toEntry, &remote.toRelay} {
		if *slot != nil && (*slot).isClosed.Load() {
			removeChannel(slot)
		}
	}
	if u.isHome.Load() && remote.toEntry == nil {
		u.openChannel(remote)
	}
}

// openChannel replaces the channel to the entry of remote, unless that one dials the relay.
func (u *uplink) openChannel(remote *remoteMember) {
	if !u.node.topology.Load().isSameRegion(remote.state.Load().Name, u.node.Name) {
		removeChannel(&remote.toEntry)
		u.lastChannelID++
		opened := &channel{uplink: u, remote: remote, direction: kindToEntry, id: u.lastChannelID}
		_ = opened.sendMessage(kindOpen, nil)
		opened.handler, remote.toEntry = u.node.addEntry(opened), opened
	}
}

func (u *uplink) receiveMessage(kind transport.Kind, payload []byte) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	switch kind {
	case kindMember:
		return u.updateMember(payload)
	case kindToEntry, kindToRelay:
		if len(payload) < channelHeaderBytes {
			return fmt.Errorf("%s forwarded a message of %d bytes, which is shorter than its header", u.forwarderName, len(payload))
		}
		if remote := u.members[binary.BigEndian.Uint32(payload)]; remote != nil {
			u.deliverMessage(remote, kind, binary.BigEndian.Uint32(payload[4:]), transport.Kind(payload[channelHeaderBytes-1]), payload[channelHeaderBytes:])
		}
	}
	return nil
}

func (u *uplink) updateMember(payload []byte) error {
	state := new(memberState)
	if err := wire.Unmarshal(payload, state); err != nil {
		return err
	}
	remote := cmp.Or(u.members[state.Address], new(remoteMember))
	remote.state.Store(state)
	if u.members[state.Address] = remote; state.HasLeft {
		u.removeMember(remote)
	} else {
		u.updateChannels(remote)
	}
	return nil
}

// deliverMessage closes only the channel after a handler's error, because the other channels' peers did not cause it.
func (u *uplink) deliverMessage(remote *remoteMember, direction transport.Kind, channelID uint32, kind transport.Kind, payload []byte) {
	slot := &remote.toRelay
	if direction == kindToRelay {
		slot = &remote.toEntry
	}
	switch current := *slot; {
	case kind == kindOpen && direction == kindToEntry:
		removeChannel(slot)
		opened := &channel{uplink: u, remote: remote, direction: kindToRelay, id: channelID}
		// A forwarder cannot speak for an unknown coordinator, or for one that this entry dials.
		if topology, name := u.node.topology.Load(), remote.state.Load().Name; !topology.hasPeer(name) || topology.isDirect(u.node.Name, name) {
			opened.Close(nil)
		} else {
			opened.handler, *slot = u.node.addRelay(name, opened), opened
		}
	case kind == kindRequestOpen && direction == kindToRelay:
		u.openChannel(remote)
	case current == nil || current.id != channelID || current.isClosed.Load():
	case kind == kindClose || current.handler.OnMessage(kind, payload) != nil:
		current.Close(nil)
		removeChannel(slot)
	}
}
