package acceptor

import (
	"slices"

	"tolvera.example/oncopool/internal/store/protocol"
)

// An empty node with a long backlog runs both collections a second way, beside the copy of the logs. In place of a
// peer's log it takes the peer's registers, its directory and a summary of its other keys. It then serves every key
// that is in no summary, since no quorum of its earlier runs can have voted on such a key.
//
// To its peers the node stays a lost disk until its recovery is complete: no collection counts it as recovered
// or initialized. Nothing of this state is stored, so a restart begins again.

// KeySummary returns true for each key that a peer held after it had answered a pull, and may do so for others.
type KeySummary func(key protocol.Key) bool

// partialRecovery is the progress of the current collection of summaries.
type partialRecovery struct {
	collectedPeers protocol.NodeSet
	// mayLackMarks is set if one of collectedPeers reported PeerStatus.MayLackMarks.
	mayLackMarks bool
	// summaries is never modified in place.
	summaries []KeySummary
	// isServing is set from the end of the second collection until the recovery is complete.
	isServing bool
}

// isPending reports whether the node must not report header, because a peer may hold a newer record of key.
func (p partialRecovery) isPending(key protocol.Key, header storedHeader) bool {
	return p.isServing && key.Space() == protocol.SpaceValue && !header.isFinal(key) &&
		slices.ContainsFunc(p.summaries, func(mayContain KeySummary) bool { return mayContain(key) })
}

func (r *recovery) isServing() bool { return r.isComplete || r.partial.isServing }

// IsServing reports whether the node votes, at least on the keys on which it has caught up.
func (a *Acceptor) IsServing() bool { return a.GetVotingSession() != 0 }

// NewSummaryRequest returns a pull whose Page ends with FinishSummary, or nil if the node needs none from that peer.
func (a *Acceptor) NewSummaryRequest(peerName string) *PullRequest {
	request := a.NewPullRequest(peerName)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if request == nil || !a.needsSummary(request.peerIndex) {
		return nil
	}
	request.IsSummary, request.SummaryStart = true, []byte{byte(protocol.SpaceDirectory)}
	return request
}

func (a *Acceptor) needsSummary(peerIndex int) bool {
	return a.hasLongBacklog && !a.metadata.IsInitialized && a.selfIndex >= 0 &&
		!a.recovery.isServing() && !a.recovery.partial.collectedPeers.Contains(peerIndex)
}

// listRegisters returns a list of protocol.Entry for the directory entries and registers from the key start on. Unless start
// is empty, it returns one page, and the key at which the next one starts. It needs no lock.
func (a *Acceptor) listRegisters(start []byte) (entries, nextStart []byte) {
	entryCount := 0
	for _, space := range []protocol.Space{protocol.SpaceDirectory, protocol.SpaceRegister} {
		lower, upper := max(string(rune(space)), string(start)), string(rune(space+1))
		if lower >= upper || nextStart != nil {
			continue
		}
		a.storage.Scan(append([]byte{PrefixHeader}, lower...), append([]byte{PrefixHeader}, upper...), func(storageKey, data []byte) bool {
			key := protocol.Key(storageKey[1:])
			entryCount++
			if len(start) > 0 && entryCount > a.options.Limits.PageEntryCount {
				nextStart = []byte(key)
				return false
			}
			entries = protocol.AppendEntry(entries, protocol.Entry{Key: key, Ballot: a.decodeHeader(key, data).Ballot})
			return true
		})
	}
	return entries, nextStart
}

// NewNextSummaryRequest returns the request for the registers after this page, or nil if FinishSummary follows.
// The caller has stored the page's records.
func (p *Page) NewNextSummaryRequest() *PullRequest {
	if len(p.reply.NextSummaryStart) == 0 {
		return nil
	}
	next := *p.request
	next.SummaryStart, next.summarySessionID = p.reply.NextSummaryStart, p.reply.Status.SessionID
	return &next
}

// NeedsSummary reports whether FinishSummary uses its argument. The first collection only finds the previous incarnation.
func (p *Page) NeedsSummary() bool {
	return p.request.Claim.Incarnation != 0 && p.reply.Status.IsRecovered
}

// FinishSummary advances the partial recovery. The peer produced summary after the page, in the same process.
func (p *Page) FinishSummary(summary KeySummary) {
	a := p.acceptor
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.hasMembership(p.request.Membership) || !p.admitToCollection() || !p.reply.Status.IsRecovered || !a.needsSummary(p.request.peerIndex) {
		return
	}
	partial := &a.recovery.partial
	partial.collectedPeers.Set(p.request.peerIndex, true)
	hasQuorum := partial.collectedPeers.Len() >= a.getQuorumSize()
	if p.NeedsSummary() {
		partial.summaries, partial.isServing = append(slices.Clip(partial.summaries), summary), hasQuorum
		partial.mayLackMarks = partial.mayLackMarks || p.reply.Status.MayLackMarks
		a.hasAllMarks = hasQuorum && !partial.mayLackMarks
	} else if hasQuorum {
		a.claimIncarnation(1)
	}
}
