package acceptor

// Grant assigns an incarnation of a node to one session. Two processes of one node can pick the same next
// incarnation. If both voted under it, each could complete a quorum with other peers. So a peer counts toward the second
// collection only if it has granted the incarnation to this session. Any two collections share a peer that remembers
// its grant, because a node that lost its disk copies the grants with the logs.
type Grant struct {
	Incarnation uint64
	// SessionID is 0 once two sessions have claimed Incarnation.
	SessionID uint64
}

// mergeGrant records a claim or a peer's grant for the node at nodeIndex. The caller holds the mutex, and saves the metadata.
func (a *Acceptor) mergeGrant(nodeIndex int, other Grant) (isChanged bool) {
	grant := &a.metadata.Grants[nodeIndex]
	previous := *grant
	if grant.Incarnation < other.Incarnation {
		*grant = other
	} else if grant.Incarnation == other.Incarnation && grant.SessionID != other.SessionID {
		grant.SessionID = 0
	}
	return *grant != previous
}

// getClaim returns PullRequest.Claim. The caller holds the mutex.
func (a *Acceptor) getClaim() Grant {
	if a.recovery.incarnation == 0 || a.recovery.isComplete {
		return Grant{}
	}
	return Grant{a.recovery.incarnation, a.sessionID}
}
