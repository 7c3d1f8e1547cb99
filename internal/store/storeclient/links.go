package storeclient

import (
	"context"
	"slices"
	"strings"
	"time"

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

// GetMajorityConnectTime returns since when the client has been connected to a majority of the nodes, or the zero time if it is not.
func (c *Client) GetMajorityConnectTime() time.Time {
	links := c.ListLinks()
	var times []time.Time
	for _, link := range links {
		if conn := link.Conn(); conn != nil {
			times = append(times, conn.OpenedAt())
		}
	}
	if len(times) <= len(links)/2 {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(links)/2]
}

func (c *Client) getCopyConns() connSet { return getConns(c.linkSet.Load().copyLinks) }

// mergeMembership links the client to the members of membership, unless it knows that version or a later one.
func (c *Client) mergeMembership(membership *protocol.Membership) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known := c.linkSet.Load().membership; known == nil || known.Version < membership.Version {
		c.replaceLinks(membership)
	}
}

// SetNodes replaces the configured nodes. The client dials a new address at once.
func (c *Client) SetNodes(nodes []transport.Peer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.configuredNodes = nodes
	c.replaceLinks(c.linkSet.Load().membership)
}

// replaceLinks links the client to the members of membership, or to the configured nodes if that is nil. The caller holds the mutex.
func (c *Client) replaceLinks(membership *protocol.Membership) {
	previous, next := c.linkSet.Load(), &linkSet{membership: membership}
	for _, node := range c.listPeers(membership) {
		if index := slices.IndexFunc(previous.links, func(link *transport.Link) bool { return link.Peer() == node }); index >= 0 {
			next.addNode(previous.links[index], previous.copyLinks[index], previous.cancels[index])
		} else {
			next.addNode(c.startLinks(node))
		}
	}
	c.linkSet.Store(next)
	for index, link := range previous.links {
		if !slices.Contains(next.links, link) {
			previous.cancels[index]()
		}
	}
}

func (c *Client) listPeers(membership *protocol.Membership) (peers []transport.Peer) {
	if membership == nil {
		peers = slices.SortedFunc(slices.Values(c.configuredNodes), func(left, right transport.Peer) int { return strings.Compare(left.Name, right.Name) })
		return peers[:min(len(peers), len(c.failures))]
	}
	for _, name := range membership.Members {
		peers = append(peers, membership.ResolvePeer(name, c.configuredNodes))
	}
	return peers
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
