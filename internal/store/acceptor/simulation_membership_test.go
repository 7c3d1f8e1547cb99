package acceptor_test

import (
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (s *simulation) findNode(name string) *node { return s.nodes[slices.Index(s.members, name)] }

// operator changes the members. Unlike package reconfigure, it does not wait until the new nodes have
// caught up or the others run. It only keeps the lost disks, the new ones included, in a minority.
type operator struct {
	*client
	remaining []protocol.Membership
}

// addMembershipChanges plans a growth, a replacement, or a growth and then a replacement. A replaced node keeps running.
func (s *simulation) addMembershipChanges(uint64) {
	o := &operator{}
	membership := s.memberships[0]
	addChange := func(names ...string) {
		membership = require.Value(membership.WithMembers(names))
		o.remaining = append(o.remaining, membership)
	}
	if len(s.nodes) == protocol.MinNodeCount && s.random.IntN(3) > 0 {
		addChange(append(slices.Clone(membership.Members), s.addEmptyNode(), s.addEmptyNode())...)
	}
	if len(o.remaining) == 0 || s.random.IntN(2) == 0 {
		names := slices.Clone(membership.Members)
		names[s.random.IntN(len(names))] = s.addEmptyNode()
		addChange(names...)
	}
	s.clients = nil
	s.addClients(5)
	o.client, s.clients, s.isChangingMembers = s.clients[0], s.clients[1:], true
	s.schedule(clientStartTime+s.random.Int64N(600), o.startChange)
}

// addEmptyNode returns the name of a new node. It sorts before the founding ones, so the node assumes wrong indexes.
func (s *simulation) addEmptyNode() string {
	name := fmt.Sprint("added-", len(s.nodes))
	s.members = append(slices.Clone(s.members), name)
	n := newNode(s, len(s.nodes))
	n.disk, n.syncedLength, n.hasLostDisk = acceptortest.NewDisk(nil), 0, true
	n.assumedMembers = slices.Sorted(slices.Values(s.members))[:len(s.members)-1|1]
	s.nodes = append(s.nodes, n)
	return name
}

func (o *operator) startChange() {
	next := o.remaining[0]
	if !o.hasIntactQuorum(next, nil) {
		o.scrubDisks()
		o.schedule(10, o.startChange)
		return
	}
	o.memberships = append(o.memberships, next)
	proposal := proposer.NewSwap(protocol.MembershipKey, next.Version-1, wire.Marshal(next), proposer.Options{ID: o.random.Uint64() | 1, Vector: o.vector})
	swap := &operation{client: o.client, proposal: proposal, onResult: o.finishChange}
	swap.execute(proposal.Start())
}

// scrubDisks finds the corrupt keys that no request reads.
func (o *operator) scrubDisks() {
	for _, n := range o.nodes {
		if n.unreadableKey != nil && n.acceptor != nil {
			n.acceptor.MarkDamaged(fmt.Errorf("key %q is unreadable", n.unreadableKey))
		}
	}
}

// finishChange waits until a new node has recovered. From then on, a majority of the earlier members may lose their disks.
func (o *operator) finishChange() {
	added := o.memberships[0].ListAdded(o.remaining[0].Members)
	if !slices.ContainsFunc(added, func(name string) bool { return !o.findNode(name).hasLostDisk }) {
		o.schedule(5, o.finishChange)
		return
	}
	o.memberships, o.remaining = o.memberships[1:], o.remaining[1:]
	o.isChangingMembers = len(o.remaining) > 0
	if o.isChangingMembers {
		o.startChange()
	}
}

// shouldJoinWithoutRecovery reports whether the defect makes an added node vote with what it has copied.
func (n *node) shouldJoinWithoutRecovery(vector protocol.Vector) bool {
	members := n.acceptor.GetMembership().Members
	return n.defect == joinsWithoutRecovery && len(n.backups) == 0 && n.hasLostDisk && n.acceptor.GetMembership().Version > 0 &&
		len(members) == vector.GetNodeCount() && slices.Contains(members, n.members[n.index])
}
