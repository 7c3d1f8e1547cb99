package storeclient

import (
	"context"
	"slices"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// linkSet holds the links to the nodes, by index. It is never modified in place.
type linkSet struct {
	// membership is nil until a node has reported one. The links then lead to all configured nodes, in any order.
	// That is safe, because the client's vector is still zero, and no node executes a request under it.
	membership *protocol.Membership
	links      []*transport.Link
	// copyLinks holds a second link to each node, for copies of accepts.
	copyLinks []*transport.Link
	cancels   []context.CancelFunc
}

func (s *linkSet) addNode(link, copyLink *transport.Link, cancel context.CancelFunc) {
	s.links, s.copyLinks, s.cancels = append(s.links, link), append(s.copyLinks, copyLink), append(s.cancels, cancel)
}

// ListLinks returns the link to each node, for diagnostic calls. The caller must not modify the slice.
func (c *Client) ListLinks() []*transport.Link { return c.linkSet.Load().links }

func (c *Client) getCopyConns() connSet { return getConns(c.linkSet.Load().copyLinks) }

// mergeMembership links the client to the members of membership, unless it knows that version or a later one.
func (c *Client) mergeMembership(membership *protocol.Membership) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, next := c.linkSet.Load(), &linkSet{membership: membership}
	if previous.membership != nil && previous.membership.Version >= membership.Version {
		return
	}
	for _, name := range membership.Members {
		if index := slices.IndexFunc(previous.links, func(link *transport.Link) bool { return link.Peer().Name == name }); index >= 0 {
			next.addNode(previous.links[index], previous.copyLinks[index], previous.cancels[index])
		} else {
			next.addNode(c.startLinks(membership.ResolvePeer(name, c.configuredNodes)))
		}
	}
	c.linkSet.Store(next)
	for index, link := range previous.links {
		if !slices.Contains(next.links, link) {
			previous.cancels[index]()
		}
	}
}

// observeMembership covers a replacement whose vector the client got from a node that had not heard of it.
func (c *Client) observeMembership(directory *kv.Directory) {
	register := directory.Registers[protocol.MembershipKey]
	if c.membershipRegisterVersion.Swap(register.Version) == register.Version {
		return
	}
	// The nodes ignore an invalid register too.
	if membership, err := protocol.ParseMembership(register.Data); err == nil && membership.CanFollow(*c.linkSet.Load().membership) {
		c.mergeMembership(&membership)
	}
}

// discoverMembership asks the configured nodes that a request under the initial vector does not reach.
func (c *Client) discoverMembership(group *callGroup) {
	if current := c.linkSet.Load(); current.membership == nil {
		request := &protocol.Request{Operation: protocol.OperationSyncDirectory, Vector: protocol.NewVector(protocol.MinNodeCount)}
		for index := protocol.MinNodeCount; index < len(current.links); index++ {
			c.call(group, current.links[index].Conn(), index, request, func(*protocol.Reply) {})
		}
	}
}

// ReadMembership returns the store's current membership.
func (c *Client) ReadMembership(ctx context.Context) (protocol.Membership, error) {
	if _, err := c.SyncDirectory(ctx); err != nil {
		return protocol.Membership{}, err
	}
	return *c.linkSet.Load().membership, nil
}
