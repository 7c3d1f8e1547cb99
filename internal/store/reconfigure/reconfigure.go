// Package reconfigure changes the members of a running store, with an operator's credentials.
package reconfigure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/store/storeclient"
)

const (
	pollInterval = 200 * time.Millisecond
	stateTimeout = 2 * time.Second
	// quorumTimeout bounds each register operation, whereas the copy can take hours.
	quorumTimeout = 30 * time.Second
)

// Change is one change of the members.
type Change struct {
	Endpoint *transport.Endpoint
	// Nodes holds the configured store nodes, and Members names those that the store is to consist of.
	Nodes   []transport.Peer
	Members []string
	// ReportProgress receives what the change waits for, whenever that differs.
	ReportProgress func(message string)
}

// Run admits the new nodes as candidates, waits for their copies, and makes them members.
// It returns once every member votes. After an interruption, another Run continues the change.
func (c Change) Run(ctx context.Context) error {
	if err := protocol.CheckMembers(c.Members); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	register := membershipRegister{client: storeclient.New(ctx, c.Endpoint, c.Nodes)}
	current, err := register.read(ctx)
	if err != nil {
		return err
	}
	var links []*transport.Link
	addresses := map[string]string{}
	for _, name := range c.Members {
		// A restore can bring back members that were removed since. They stay absent until later changes replace them.
		if index := slices.IndexFunc(c.Nodes, func(node transport.Peer) bool { return node.Name == name }); index >= 0 {
			links, addresses[name] = append(links, c.Endpoint.StartLink(ctx, c.Nodes[index], nil)), c.Nodes[index].Address
		} else if !slices.Contains(current.Members, name) {
			return fmt.Errorf("the network file lists no store node %q; add it with `oncopool network add-store`, or name the node that has replaced it", name)
		}
	}
	admitted := current
	admitted.Version, admitted.Candidates, admitted.Addresses = current.Version+1, current.ListAdded(c.Members), addresses
	final, err := admitted.WithMembers(c.Members)
	if err != nil {
		return err
	}
	if listedCount, quorumSize := len(links)-len(current.ListAdded(c.Members)), protocol.GetQuorumSize(len(c.Members)); listedCount < quorumSize {
		return fmt.Errorf("the network file lists %d of the remaining members, but the new nodes need %d; add the others with `oncopool network add-store`", listedCount, quorumSize)
	}
	if len(admitted.Candidates)+len(current.Candidates) > 0 {
		if err := register.swap(ctx, admitted); err != nil {
			return err
		}
	}
	if len(admitted.Candidates) > 0 {
		if err := c.waitForNodes(ctx, links, admitted); err != nil {
			return fmt.Errorf("the members are still %v: %w", current.Members, err)
		}
		if err := register.swap(ctx, final); err != nil {
			return err
		}
		current = final
	}
	current.Candidates = nil
	return c.waitForNodes(ctx, links, current)
}

// waitForNodes returns once checkNode passes for all links in one pass.
func (c Change) waitForNodes(ctx context.Context, links []*transport.Link, membership protocol.Membership) error {
	for lastMessage := "waiting for the nodes"; ; {
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", lastMessage, ctx.Err())
		}
		var problems []string
		for _, link := range links {
			if err := checkNode(ctx, link, membership); err != nil {
				problems = append(problems, fmt.Sprintf("%s (%v)", link.Peer().Name, err))
			}
		}
		if len(problems) == 0 {
			return nil
		}
		if message := "waiting for " + strings.Join(problems, ", "); message != lastMessage && ctx.Err() == nil {
			lastMessage = message
			c.ReportProgress(message)
		}
	}
}

// checkNode returns nil if the node knows membership, and votes or is a candidate that has caught up.
func checkNode(ctx context.Context, link *transport.Link, membership protocol.Membership) error {
	conn := link.Conn()
	if conn == nil {
		return errors.New("not connected")
	}
	ctx, cancel := context.WithTimeout(ctx, stateTimeout)
	defer cancel()
	state, err := wire.Call[protocol.NodeState](ctx, conn, protocol.KindNodeState, nil)
	switch isCandidate := slices.Contains(membership.Candidates, link.Peer().Name); {
	case err != nil:
		return err
	case state.Membership.Version < membership.Version:
		return errors.New("connecting to the members")
	case isCandidate && !state.IsCaughtUp:
		return errors.New("copying")
	case !isCandidate && !state.IsRecovered:
		return errors.New("recovering")
	}
	return nil
}

// membershipRegister is protocol.MembershipKey, at the version that was last read or written.
type membershipRegister struct {
	client  *storeclient.Client
	version uint64
}

func (r *membershipRegister) read(ctx context.Context) (protocol.Membership, error) {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	// The read publishes the register, so the directory then holds this version or a later one, at which swap fails.
	register, err := r.client.ReadRegister(ctx, protocol.MembershipKey)
	if err != nil {
		return protocol.Membership{}, err
	}
	r.version = register.Version
	return r.client.ReadMembership(ctx)
}

func (r *membershipRegister) swap(ctx context.Context, membership protocol.Membership) error {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	register, isSwapped, err := r.client.CompareAndSwap(ctx, protocol.MembershipKey, r.version, wire.Marshal(membership))
	if err == nil && !isSwapped {
		return errors.New("another command has changed the store's members meanwhile")
	}
	r.version = register.Version
	return err
}
