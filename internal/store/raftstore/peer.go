package raftstore

import (
	"bytes"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tolvera.example/oncopool/internal/transport"
	"tolvera.example/oncopool/internal/wire"
)

// The messages and calls between store nodes.
const (
	kindRaft           transport.Kind = iota + 100 // raftpb.Message
	kindProbe                                      // probe
	kindReport                                     // report
	kindAdmission                                  // position of the committed marker
	kindSnapshotBegin                              // call: transfer id
	kindSnapshotBlock                              // call: transfer id, Pebble batch
	kindSnapshotFinish                             // call: transfer id, MsgSnap
)

var errPeerReconnected = errors.New("the peer opened a newer connection")

// peer is one connection to another store node. A restart of that node implies a
// new connection, so what was learned on an older one is never trusted.
type peer struct {
	id   uint64
	conn *transport.Conn
	// isSendingSnapshot is used by the consensus goroutine only.
	isSendingSnapshot bool
}

func (n *Node) acceptPeer(conn *transport.Conn) (transport.Handler, error) {
	identity := conn.Peer()
	p := &peer{id: n.findMemberID(identity.Name), conn: conn}
	if identity.Role != transport.RoleStore || p.id == 0 || p.id == n.id {
		return transport.Handler{}, fmt.Errorf("%s %q is not another member of the store", identity.Role, identity.Name)
	}
	conn.SetQueueLimit(2 * maxInflightBytes)
	c := n.consensus
	c.post(func() { c.attachPeer(p) })
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			event, err := c.decodePeerMessage(p, kind, payload)
			if err == nil {
				// A full queue stops the reading, which is the backpressure on this peer.
				c.postFromPeer(p, event)
			}
			return err
		},
		OnCall: func(call transport.Call, payload []byte) {
			payload = bytes.Clone(payload)
			n.tasks.Go(func() {
				if err := n.receiveSnapshot(p, call.Kind, payload); err != nil {
					call.Fail(err)
				} else {
					call.Respond(nil)
				}
			})
		},
		OnClose: func(error) {
			c.postFromPeer(p, func() { c.detachPeer(p) })
			n.receiver.abort(p)
		},
	}, nil
}

// postFromPeer runs event unless a newer connection has replaced p by then.
func (c *consensus) postFromPeer(p *peer, event func()) {
	c.post(func() {
		if c.peers[p.id] == p {
			event()
		}
	})
}

func (c *consensus) decodePeerMessage(p *peer, kind transport.Kind, payload []byte) (func(), error) {
	switch kind {
	case kindRaft:
		message := &raftpb.Message{}
		err := proto.Unmarshal(payload, message)
		if message.GetType() == raftpb.MsgSnap {
			err = errors.New("MsgSnap arrived outside a snapshot transfer")
		}
		return func() { c.step(message) }, err
	case kindProbe:
		return decodeEvent(payload, func(received probe) { c.answerProbe(p, received) })
	case kindReport:
		return decodeEvent(payload, func(received report) { c.recordReport(p, received) })
	case kindAdmission:
		return decodeEvent(payload, c.acceptAdmission)
	}
	return nil, fmt.Errorf("unexpected message of kind %d", kind)
}

func decodeEvent[Message any](payload []byte, handle func(Message)) (func(), error) {
	var message Message
	err := wire.Unmarshal(payload, &message)
	return func() { handle(message) }, err
}

func (c *consensus) attachPeer(p *peer) {
	// Messages that rest on the old progress of the peer must not use the new connection.
	c.processReady()
	if previous := c.peers[p.id]; previous != nil {
		previous.conn.Close(errPeerReconnected)
	}
	c.peers[p.id] = p
	if c.node.IsLeader() {
		// The peer may have restarted with an older disk, but Raft never lowers a
		// match index. Removing and adding the peer locally resets it. In between,
		// a commit needs a majority of the others, which is a majority of all.
		for _, change := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddNode} {
			c.raft.ApplyConfChange(&raftpb.ConfChange{Type: change.Enum(), NodeId: &p.id})
		}
	}
	c.startRecoveryRound()
}

func (c *consensus) detachPeer(p *peer) {
	delete(c.peers, p.id)
	if c.raft.BasicStatus().Lead == p.id {
		c.suspectLeader()
	}
	c.startRecoveryRound()
}

func (c *consensus) sendRaftMessage(message *raftpb.Message) {
	id := message.GetTo()
	p := c.peers[id]
	if message.GetType() == raftpb.MsgSnap {
		c.startSnapshotTransfer(p, message)
		return
	}
	if p == nil {
		c.raft.ReportUnreachable(id)
		return
	}
	encoded, err := proto.Marshal(message)
	if err != nil || p.conn.Send(kindRaft, encoded) != nil {
		c.raft.ReportUnreachable(id)
	}
}
