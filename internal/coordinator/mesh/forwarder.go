package mesh

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// In a large network of version 3, an entry of the earlier release reaches other regions only through forwarders, and
// cannot change that without failing queries. Until the version is raised, this release therefore acts as a forwarder and
// lets its relay be reached through one. Its own entry dials every relay. See journal/upgrade-with-forwarders.md.

// The kinds of a connection that began with kindJoin, as network version 3 defines them.
const (
	// kindMember is a memberState from the forwarder.
	kindMember transport.Kind = iota + 100
	// kindToEntry and kindToRelay carry one message of a channel.
	kindToEntry
	kindToRelay
	// A relay sends kindOpen before a channel's first message, and either end sends kindClose after the last.
	kindOpen
	kindClose
	// kindRequestOpen is an entry's request for a channel.
	kindRequestOpen transport.Kind = 107
)

const (
	// A channel's message starts with the other member's address (4 bytes), the channel's id (4 bytes) and the kind.
	channelHeaderBytes = 9
	// joinWriteInterval lets the channels of one connection share its writes.
	joinWriteInterval = 5 * time.Millisecond
)

// memberState describes one connection to a forwarder.
type memberState struct {
	_ struct{} `cbor:",toarray"`
	// Address is never reused.
	Address           uint32
	Name              string
	RoundTrip         time.Duration
	IsSilent, HasLeft bool
}

type member struct {
	memberState
	conn Conn
}

// forwarder passes messages between its members.
type forwarder struct {
	mutex       sync.Mutex
	byAddress   map[uint32]*member
	lastAddress uint32
}

func checkChannelMessage(senderName string, payload []byte) error {
	if len(payload) < channelHeaderBytes {
		return fmt.Errorf("%s sent a channel's message of %d bytes, expected at least %d", senderName, len(payload), channelHeaderBytes)
	}
	return nil
}

func (f *forwarder) addMember(name string, conn Conn) transport.Handler {
	conn.SetPacing(transport.Pacing{Interval: joinWriteInterval})
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, address := range slices.Sorted(maps.Keys(f.byAddress)) {
		wire.SendOrClose(conn, kindMember, wire.Marshal(f.byAddress[address].memberState))
	}
	f.lastAddress++
	added := &member{memberState{Address: f.lastAddress, Name: name, RoundTrip: conn.RoundTrip()}, conn}
	f.byAddress[added.Address] = added
	f.announceMember(added)
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error { return f.forwardMessage(added, kind, payload) },
		OnClose: func(error) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			delete(f.byAddress, added.Address)
			added.HasLeft = true
			f.announceMember(added)
		},
	}
}

func (f *forwarder) announceMember(changed *member) {
	payload := wire.Marshal(changed.memberState)
	for _, receiver := range f.byAddress {
		wire.SendOrClose(receiver.conn, kindMember, payload)
	}
}

// forwardMessage replaces the receiver's address in payload with that of source.
func (f *forwarder) forwardMessage(source *member, kind transport.Kind, payload []byte) error {
	if kind != kindToEntry && kind != kindToRelay {
		return nil
	}
	if err := checkChannelMessage(source.Name, payload); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if receiver := f.byAddress[binary.BigEndian.Uint32(payload)]; receiver != nil {
		binary.BigEndian.PutUint32(payload, source.Address)
		wire.SendOrClose(receiver.conn, kind, payload)
	}
	return nil
}

// pollMembers announces a member's silence, its first round trip and one that has halved.
func (f *forwarder) pollMembers() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, polled := range f.byAddress {
		liveness := polled.conn.CheckLiveness()
		isRoundTripOutdated := liveness.RoundTrip > 0 && (polled.RoundTrip == 0 || 2*liveness.RoundTrip < polled.RoundTrip)
		if isRoundTripOutdated {
			polled.RoundTrip = liveness.RoundTrip
		}
		if isRoundTripOutdated || liveness.IsSilent != polled.IsSilent {
			polled.IsSilent = liveness.IsSilent
			f.announceMember(polled)
		}
	}
}
