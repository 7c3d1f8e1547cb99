package mesh

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// uplinkTable holds a relay's connections to the forwarders of network version 3. The relay opens a channel to every
// entry through home, and through another uplink on request. An entry of this release ignores its channels.
type uplinkTable struct {
	// mutex is held while a channel's handler runs.
	mutex         sync.Mutex
	uplinks       []*uplink
	home          *uplink
	lastChannelID uint32
}

// uplink is a connection to a forwarder.
type uplink struct {
	Conn
	name string
	// memberNames and channels are by address.
	memberNames map[uint32]string
	channels    map[uint32]*channel
}

// channel is the relay's end of a Conn through a forwarder.
type channel struct {
	Conn
	address, id uint32
	handler     transport.Handler
	isClosed    atomic.Bool
}

// Send implements Conn. The header joins the first part, because the connection deduplicates the later ones.
func (c *channel) Send(kind transport.Kind, parts ...[]byte) error {
	if c.isClosed.Load() && kind != kindClose {
		return transport.ErrClosed
	}
	first := append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, c.address), c.id), byte(kind))
	if len(parts) > 0 {
		first, parts = append(first, parts[0]...), parts[1:]
	}
	err := c.Conn.Send(kindToEntry, append([][]byte{first}, parts...)...)
	if err != nil {
		c.Conn.Close(err) // It could not carry kindClose either.
	}
	return err
}

// SetPacing has no effect, because the channels of an uplink share its writes.
func (*channel) SetPacing(transport.Pacing) {}

// Close implements Conn. The next Poll runs the handler's OnClose.
func (c *channel) Close(error) {
	if !c.isClosed.Swap(true) {
		_ = c.Send(kindClose)
	}
}

func (n *Node) addUplink(name string, conn Conn) transport.Handler {
	conn.SetPacing(transport.Pacing{Interval: joinWriteInterval})
	table, added := &n.uplinks, &uplink{Conn: conn, name: name, memberNames: map[uint32]string{}, channels: map[uint32]*channel{}}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.uplinks = append(table.uplinks, added)
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			table.mutex.Lock()
			defer table.mutex.Unlock()
			return n.receiveFromForwarder(added, kind, payload)
		},
		OnClose: func(error) {
			table.mutex.Lock()
			defer table.mutex.Unlock()
			for address := range added.channels {
				added.removeChannel(address)
			}
			table.uplinks = slices.DeleteFunc(table.uplinks, func(other *uplink) bool { return other == added })
			if table.home == added {
				n.setHome(n.chooseHome(table.uplinks))
			}
		},
	}
}

func (n *Node) receiveFromForwarder(source *uplink, kind transport.Kind, payload []byte) error {
	switch kind {
	case kindMember:
		var state memberState
		if err := wire.Unmarshal(payload, &state); err != nil {
			return err
		}
		source.memberNames[state.Address] = state.Name
		if state.HasLeft {
			source.removeChannel(state.Address)
			delete(source.memberNames, state.Address)
		} else if source == n.uplinks.home && source.channels[state.Address] == nil {
			n.openChannel(source, state.Address)
		}
	case kindToRelay:
		if err := checkChannelMessage(source.name, payload); err != nil {
			return err
		}
		n.deliverMessage(source, binary.BigEndian.Uint32(payload), binary.BigEndian.Uint32(payload[4:]), transport.Kind(payload[8]), payload[channelHeaderBytes:])
	}
	return nil
}

// deliverMessage closes only the channel after a handler's error, because the other members did not cause it.
func (n *Node) deliverMessage(source *uplink, address, channelID uint32, kind transport.Kind, payload []byte) {
	switch current := source.channels[address]; {
	case kind == kindRequestOpen:
		n.openChannel(source, address)
	case current == nil || current.id != channelID || current.isClosed.Load():
	case kind == kindClose:
		source.removeChannel(address)
	default:
		if err := current.handler.OnMessage(kind, payload); err != nil {
			current.Close(err)
		}
	}
}

// openChannel replaces the channel to a member, unless that is of the relay's own region and so dials it.
func (n *Node) openChannel(u *uplink, address uint32) {
	name, isMember := u.memberNames[address]
	if !isMember || n.topology.Load().isSameRegion(name, n.Name) {
		return
	}
	u.removeChannel(address)
	n.uplinks.lastChannelID++
	opened := &channel{Conn: u.Conn, address: address, id: n.uplinks.lastChannelID}
	_ = opened.Send(kindOpen) // An error closes the uplink.
	opened.handler, u.channels[address] = n.addEntry(opened), opened
}

func (u *uplink) removeChannel(address uint32) {
	if removed := u.channels[address]; removed != nil {
		delete(u.channels, address)
		removed.isClosed.Store(true)
		removed.handler.OnClose(transport.ErrClosed)
	}
}

// pollUplinks removes the closed channels, and keeps one to each entry through the best forwarder that responds.
func (n *Node) pollUplinks() {
	table := &n.uplinks
	table.mutex.Lock()
	defer table.mutex.Unlock()
	var responding []*uplink
	for _, u := range table.uplinks {
		if !u.CheckLiveness().IsSilent {
			responding = append(responding, u)
		}
		for address, polled := range u.channels {
			if polled.isClosed.Load() {
				u.removeChannel(address)
			}
		}
	}
	n.setHome(n.chooseHome(responding))
}

// setHome opens the missing channels through home, which may be nil. An entry closes the channel that a new one replaces.
func (n *Node) setHome(home *uplink) {
	n.uplinks.home = home
	if home == nil {
		return
	}
	for address := range home.memberNames {
		if home.channels[address] == nil {
			n.openChannel(home, address)
		}
	}
}

// chooseHome keeps the current home unless one of candidates has a better rank. It otherwise takes one of the nearest, by hash.
func (n *Node) chooseHome(candidates []*uplink) *uplink {
	if len(candidates) == 0 {
		return nil
	}
	getRank := func(u *uplink) int { return n.topology.Load().rankForwarder(n.Name, u.name) }
	getDistance := func(u *uplink) time.Duration { return cmp.Or(u.RoundTrip(), time.Hour) / (2 * roundTripTolerance) }
	best := slices.MinFunc(candidates, func(a, b *uplink) int {
		return cmp.Or(getRank(a)-getRank(b), cmp.Compare(getDistance(a), getDistance(b)),
			cmp.Compare(xxhash.Sum64String(n.Name+a.name), xxhash.Sum64String(n.Name+b.name)))
	})
	if home := n.uplinks.home; slices.Contains(candidates, home) && getRank(home) <= getRank(best) {
		return home
	}
	return best
}
