package acceptor

import (
	"errors"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/store/protocol"
)

const maxFetchKeyCount = 4096

// ErrPageOutdated reports that the peer restarted or replaced a record while a Page
// was fetched, or that the page cannot be used now. The caller pulls again.
var ErrPageOutdated = errors.New("the peer's log changed during the fetch")

// Page is a page of a peer's log that is being copied. The caller exchanges
// NewFetchRequest and ApplyFetch until no request is left, then calls Finish.
// It may abandon a page at any point.
type Page struct {
	acceptor    *Acceptor
	request     *PullRequest
	reply       *PullReply
	missingKeys [][]byte
}

// OpenPage finds the entries of reply that are newer than the node's records.
// Its error can be ErrForeignHistory, or wrap ErrRefillRequired.
func (a *Acceptor) OpenPage(request *PullRequest, reply *PullReply) (*Page, error) {
	if reply.IsDeferred {
		return nil, ErrPageOutdated
	}
	entries, err := protocol.ParseEntries(reply.Entries)
	if err != nil {
		return nil, fmt.Errorf("log page: %w", err)
	}
	nodeCount := len(request.Membership.Members)
	if reply.Membership.Equal(request.Membership) && (len(reply.Vector) != nodeCount+1 || len(reply.PeerCursors) != nodeCount || len(reply.History.HighWaterMarks) != nodeCount || len(reply.Grants) != nodeCount) {
		return nil, fmt.Errorf("log page is from a store of %d nodes, expected %d", len(reply.PeerCursors), nodeCount)
	}
	if err := a.admitPage(request, reply); err != nil {
		return nil, err
	}
	if request.summarySessionID != 0 && request.summarySessionID != reply.Status.SessionID {
		return nil, ErrPageOutdated
	}
	page := &Page{acceptor: a, request: request, reply: reply}
	for _, entry := range entries {
		if entry.Key.Space() == protocol.SpaceChunk && len(entry.Key.Name()) != len(protocol.Hash{}) {
			return nil, fmt.Errorf("log page has the malformed chunk key %q", entry.Key)
		}
		if a.isMissing(entry) {
			page.missingKeys = append(page.missingKeys, []byte(entry.Key))
		}
	}
	return page, nil
}

// admitPage returns nil if the records of reply may be copied, and extends the node's history to cover them.
func (a *Acceptor) admitPage(request *PullRequest, reply *PullReply) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// The node may have adopted another peer's history since it sent request.
	isForeign := reply.IsForeign || !canMerge(a.getHistory(), reply.History)
	if !isForeign && a.hasMembership(request.Membership) {
		a.mergeRepliedMembership(reply)
	}
	if !a.hasMembership(request.Membership) {
		return ErrPageOutdated
	}
	if !isForeign && !a.hasMembership(reply.Membership) {
		return fmt.Errorf("%w: the peer has %v, and this node %v", ErrMembersDiffer, reply.Membership.Members, a.metadata.Members)
	}
	if err := a.evaluateRefill(request, reply, isForeign); err != nil {
		return err
	}
	if isDeferred := a.shouldDeferPage(request.peerIndex, reply); isForeign {
		return ErrForeignHistory
	} else if isDeferred {
		return ErrPageOutdated
	}
	if a.selfIndex >= 0 {
		a.checkOwnHighWaterMark(reply.History.HighWaterMarks[a.selfIndex])
	} else if a.metadata.IsInitialized {
		a.clearInitialization()
		a.saveMetadata()
	}
	if !a.recovery.isComplete {
		a.checkPeerPresumptions(reply.Presumptions)
		a.mergePresumptions(reply.Presumptions)
	}
	a.checkPresumptions(request.peerIndex, reply.History.HighWaterMarks)
	if limit := a.options.Limits.LongBacklogEntryCount; limit > 0 && reply.Cursor.Head >= reply.Cursor.Next+limit {
		a.hasLongBacklog = true
	}
	isChanged := a.mergeHistory(reply.History)
	for index, grant := range reply.Grants {
		isChanged = a.mergeGrant(index, grant) || isChanged
	}
	if isChanged {
		a.apply(a.metadata.encode())
	}
	return nil
}

// isMissing reads the disk outside the mutex, and adds nothing to the caches.
func (a *Acceptor) isMissing(entry protocol.Entry) bool {
	var header storedHeader
	var isCached bool
	isChunk := entry.Key.Space() == protocol.SpaceChunk
	a.mutex.Lock()
	if isChunk {
		_, isCached = a.chunkCache.Get(protocol.Hash([]byte(entry.Key.Name())))
	} else {
		header, isCached = a.headerCache.Get(entry.Key)
	}
	a.mutex.Unlock()
	if isCached && isChunk {
		return false
	}
	if !isCached {
		header = a.loadHeader(entry.Key)
	}
	return header.isBelow(entry.Ballot)
}

// NewFetchRequest returns the request for the missing records after the first skippedCount, or nil if there are none.
func (p *Page) NewFetchRequest(skippedCount int) *FetchRequest {
	keys := p.missingKeys[skippedCount:]
	if len(keys) == 0 {
		return nil
	}
	return &FetchRequest{Keys: keys[:min(len(keys), maxFetchKeyCount)]}
}

// NewNextPullRequest returns the request for the page after this one, which need not be finished.
// The caller finishes the pages in order. It returns nil if the peer is no longer a member.
func (p *Page) NewNextPullRequest() *PullRequest {
	request := p.acceptor.NewPullRequest(p.request.Membership.Members[p.request.peerIndex])
	if request != nil && !request.Cursor.isAhead(p.reply.Cursor) {
		request.Cursor = p.reply.Cursor
	}
	return request
}

// ApplyFetch stores the records of reply, which are the next missing ones.
func (p *Page) ApplyFetch(reply *FetchReply) error {
	if reply.SessionID != p.reply.Status.SessionID {
		return ErrPageOutdated
	}
	if len(reply.Records) == 0 || len(reply.Records) > len(p.missingKeys) {
		return fmt.Errorf("fetch of %d keys returned %d records", len(p.missingKeys), len(reply.Records))
	}
	for _, record := range reply.Records {
		if err := p.acceptor.copyRecord(protocol.Key(p.missingKeys[0]), record); err != nil {
			return err
		}
		p.missingKeys = p.missingKeys[1:]
	}
	return nil
}

func (a *Acceptor) copyRecord(key protocol.Key, record FetchedRecord) error {
	header, headerErr := protocol.ParseHeader(record.Header)
	value, valueErr := protocol.ParseValue(record.Content)
	if err := errors.Join(headerErr, valueErr); err != nil {
		return fmt.Errorf("fetched record of key %q: %w", key, err)
	}
	header.IsVote, value.IndexNames = false, record.IndexNames
	if key.Space() == protocol.SpaceChunk {
		value = a.expandChainedDelta(key, value)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// A chunk precedes its first use in the log, so it can be missing only
	// for a record that was written after the page was read.
	if previous := a.loadHeader(key); previous.isBelow(header.Ballot) && !a.replaceRecord(key, previous, header, &value) {
		return ErrPageOutdated
	}
	return nil
}

// Finish advances the cursor past the page, and advances recovery.
func (p *Page) Finish() {
	a, peerIndex := p.acceptor, p.request.peerIndex
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.hasMembership(p.request.Membership) {
		return
	}
	cursors := a.metadata.Cursors
	isChanged := len(p.reply.Entries) > 0 || !slices.Equal(cursors[peerIndex].Sessions, p.reply.Cursor.Sessions)
	// Another peer's cursor may have been adopted while this page was copied.
	if !cursors[peerIndex].isAhead(p.reply.Cursor) {
		cursors[peerIndex] = p.reply.Cursor
	}
	a.peersAtHead.Set(peerIndex, p.reply.IsAtHead())
	if p.reply.IsAtHead() {
		// The node now holds all that the peer held, so the peer's cursors are valid here too.
		// Adopting them lets an empty node read one whole log instead of four.
		for index, cursor := range p.reply.PeerCursors {
			if index != a.selfIndex && !a.peersAtHead.Contains(index) && cursors[index].Next < cursor.Next {
				cursors[index], isChanged = cursor, true
			}
		}
	}
	if isChanged {
		a.apply(a.metadata.encode())
	}
	if p.admitToCollection() && p.reply.IsAtHead() {
		a.collectPeer(peerIndex, p.reply.Status, p.reply.History)
	}
}

// admitToCollection takes the peer's vector and grant, and reports whether the page belongs to the current collection.
// The caller holds the mutex.
func (p *Page) admitToCollection() bool {
	a := p.acceptor
	a.mergeVector(p.reply.Vector)
	a.logEndsAtPull[p.request.peerIndex] = max(a.logEndsAtPull[p.request.peerIndex], p.request.ownLogEnd)
	// A node that may lack marks continues its second collection while it votes.
	isCollecting := a.selfIndex >= 0 && !a.isSealed && (!a.recovery.isComplete || !a.hasAllMarks)
	if !isCollecting || a.refill.decision != nil || p.request.outdated != a.recovery.pullsOutdated {
		return false
	}
	if claim := p.request.Claim; claim.Incarnation != 0 && p.reply.Grants[a.selfIndex] != claim {
		a.startRecovery()
		return false
	}
	return true
}
