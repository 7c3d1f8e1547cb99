package acceptor

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/store/protocol"
)

// PullRequest asks a peer for the next entries of its log. It is encoded as CBOR.
type PullRequest struct {
	Version, MinVersion uint64
	Membership          protocol.Membership
	Vector              protocol.Vector
	Cursor              Cursor
	// HeldLogs has the sender's cursor into each log, its own included.
	HeldLogs []Cursor
	// SenderIndex is the index of the node that the remaining fields describe, or -1 if it is not a member.
	SenderIndex int
	History     History
	// Claim is zero except during the second collection.
	Claim     Grant
	IsDamaged bool
	// IsSummary replaces the log entries by those of all registers, or by none without a Claim.
	IsSummary bool
	// SummaryStart is the first key of a page of those entries. A sender of network version 2 omits it, and gets all at once.
	SummaryStart []byte `cbor:",omitempty"`
	// HasVoted is set if the sender has ever recovered on its disk. RestoreVersion is its version of kv.RestoreKey.
	HasVoted       bool
	RestoreVersion uint64
	// IsBackup is set if the sender has not recovered since `store restore`.
	IsBackup bool `cbor:",omitempty"`

	peerIndex int
	outdated  chan struct{}
	ownLogEnd uint64
	// damageReportCount is that of the peer when the request was created.
	damageReportCount uint64
	// summarySessionID is that of the peer in the earlier pages of a summary, or 0.
	summarySessionID uint64
}

// Outdated is closed once the reply can no longer count toward a recovery.
func (r *PullRequest) Outdated() <-chan struct{} { return r.outdated }

// PullReply is one page of a peer's log. It is encoded as CBOR.
type PullReply struct {
	Status    PeerStatus
	IsDamaged bool
	// IsForeign is set if the two disks cannot be merged. Of the remaining fields, only History.Generations and History.Abandonments are then set.
	IsForeign bool
	// IsDeferred is set if the peer must first hear from other nodes. Only Membership follows.
	IsDeferred bool `cbor:",omitempty"`
	// If Membership differs from that of the request, only History follows.
	Membership protocol.Membership
	Vector     protocol.Vector
	// Entries is a list of protocol.Entry.
	Entries []byte
	// NextSummaryStart is empty unless further registers follow Entries.
	NextSummaryStart []byte `cbor:",omitempty"`
	// Cursor follows Entries.
	Cursor Cursor
	// PeerCursors are the peer's own cursors from before it read the page.
	PeerCursors  []Cursor
	History      History
	Grants       []Grant
	Presumptions []Presumption `cbor:",omitempty"`
	// UnixMillis is the peer's clock, which the caller of HandlePull sets. A node of the second release omits it.
	UnixMillis int64 `cbor:",omitempty"`
}

// FetchRequest asks a peer for its records of Keys. It is encoded as CBOR.
type FetchRequest struct{ Keys [][]byte }

// FetchReply holds the records of a prefix of the requested keys. It is encoded as CBOR.
type FetchReply struct {
	SessionID uint64
	Records   []FetchedRecord
}

// FetchedRecord is an encoded protocol.Header and an encoded protocol.Value without chunks.
type FetchedRecord struct {
	Header     []byte   `cbor:"1,keyasint"`
	Content    []byte   `cbor:"2,keyasint"`
	IndexNames []string `cbor:"3,keyasint,omitempty"`
}

// NewPullRequest returns the request for the next page of the log of the peer called peerName, or nil if that is not a member.
func (a *Acceptor) NewPullRequest(peerName string) *PullRequest {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	peerIndex := slices.Index(a.metadata.Members, peerName)
	if peerIndex < 0 {
		return nil
	}
	return &PullRequest{
		Version: protocol.Version, MinVersion: protocol.MinVersion,
		Membership: a.metadata.Membership, Vector: a.metadata.Vector, Cursor: a.metadata.Cursors[peerIndex], HeldLogs: a.listHeldLogs(),
		SenderIndex: a.selfIndex, History: a.getHistory(), Claim: a.getClaim(), IsDamaged: a.refill.damage != nil,
		HasVoted: a.metadata.HighWaterMark.Incarnation != 0, RestoreVersion: a.directory.restoreVersion, IsBackup: a.metadata.RestoreID != 0,
		peerIndex: peerIndex, outdated: a.recovery.pullsOutdated, ownLogEnd: a.nextLogIndex, damageReportCount: a.refill.damageReportCounts[peerIndex],
	}
}

// HandlePull returns a page of the log. A node that has not recovered answers too, because
// a cold start merges the disks of such nodes.
func (a *Acceptor) HandlePull(request *PullRequest) (reply *PullReply, writeCount uint64, err error) {
	if err := protocol.CheckVersions(request.MinVersion, request.Version); err != nil {
		return nil, 0, err
	}
	members := request.Membership.Members
	if request.Vector.GetNodeCount() != len(members) || request.SenderIndex < -1 || request.SenderIndex >= len(members) {
		return nil, 0, fmt.Errorf("pull has the sender index %d and the vector %v in a store of nodes %v", request.SenderIndex, request.Vector, members)
	}
	reply = a.admitPull(request)
	if reply.IsForeign || reply.IsDeferred || !reply.Membership.Equal(request.Membership) {
		return reply, a.writeCount.Load(), nil
	}
	if request.IsSummary {
		if request.Claim.Incarnation != 0 && reply.Status.IsRecovered {
			reply.Entries, reply.NextSummaryStart = a.listRegisters(request.SummaryStart)
		}
		return reply, a.writeCount.Load(), nil
	}
	cursor := &reply.Cursor
	var isAtHead bool
	reply.Entries, cursor.Next, isAtHead = a.readLog(cursor.Next, a.options.Limits.PageEntryCount)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	cursor.Head = a.nextLogIndex
	if isAtHead {
		cursor.Head, cursor.Complete = cursor.Next, cursor.Next
	}
	return reply, a.writeCount.Load(), nil
}

// readLog returns a list of at most maxEntryCount log entries from firstIndex on, and the index after them. It needs no lock.
func (a *Acceptor) readLog(firstIndex uint64, maxEntryCount int) (entries []byte, nextIndex uint64, isAtHead bool) {
	entryCount := 0
	nextIndex, isAtHead = firstIndex, true
	a.storage.Scan(encodeIndexKey(prefixLog, firstIndex), []byte{prefixLog + 1}, func(key, entry []byte) bool {
		isAtHead = entryCount < maxEntryCount
		if isAtHead {
			entries, nextIndex = append(entries, entry...), binary.BigEndian.Uint64(key[1:])+1
			entryCount++
		}
		return isAtHead
	})
	return entries, nextIndex, isAtHead
}

// admitPull returns the reply to request, without its entries.
func (a *Acceptor) admitPull(request *PullRequest) *PullReply {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isFromMember := request.SenderIndex >= 0
	if isFromMember && request.IsDamaged {
		a.recordDamageReport(request.SenderIndex)
	}
	if !canMerge(request.History, a.getHistory()) {
		// Otherwise a cold start has merged another disk of that node or reported its loss, or a peer has checked the sender's marks.
		isEarlier := getGenerationNumber(request.History.Generations) < getGenerationNumber(a.metadata.Generations)
		if isFromMember && !isEarlier && a.isSilentSincePresumption(request.SenderIndex, request.History.HighWaterMarks) {
			a.reportAbandonedMember(request.Membership.Members[request.SenderIndex], request)
		}
		return a.newForeignReply()
	}
	if a.mayMissAbandonment(request.SenderIndex, request.History.HighWaterMarks) {
		return &PullReply{IsDeferred: true, Membership: request.Membership}
	}
	if a.hasHistory() && len(request.History.Generations) > 0 {
		a.mergeMembership(request.Membership)
	}
	if !a.hasMembership(request.Membership) {
		return a.newMembershipReply()
	}
	a.checkPresumptions(request.SenderIndex, request.History.HighWaterMarks)
	// From here on the node votes for no ballot that was prepared under an older vector.
	a.mergeVector(request.Vector)
	if isCollected := a.recordCollection(request); isFromMember && a.mergeGrant(request.SenderIndex, request.Claim) || isCollected {
		a.saveMetadata()
	}
	return &PullReply{
		Status: a.getOwnStatus(), IsDamaged: a.refill.damage != nil, Vector: a.metadata.Vector, History: a.getHistory(), Grants: slices.Clone(a.metadata.Grants),
		Membership: a.metadata.Membership, PeerCursors: slices.Clone(a.metadata.Cursors), Presumptions: a.metadata.Presumptions,
		Cursor: request.Cursor.resume(a.metadata.Sessions).skipOrigin(a.metadata.Origin, request.HeldLogs),
	}
}

func (a *Acceptor) newForeignReply() *PullReply {
	history := History{Generations: a.metadata.Generations, Abandonments: a.metadata.Abandonments}
	return &PullReply{Status: a.getOwnStatus(), IsDamaged: a.refill.damage != nil, IsForeign: true, History: history}
}

func (a *Acceptor) newMembershipReply() *PullReply {
	return &PullReply{Membership: a.metadata.Membership, History: a.getHistory()}
}

// IsAtHead reports whether the page ends at the head of the peer's log.
func (r *PullReply) IsAtHead() bool { return r.Cursor.Next == r.Cursor.Head }

// HandleFetch returns current records. A copy is no vote, so the reply needs no sync.
func (a *Acceptor) HandleFetch(request *FetchRequest) *FetchReply {
	a.mutex.Lock()
	reply := &FetchReply{SessionID: a.sessionID}
	a.mutex.Unlock()
	byteCount := 0
	for _, key := range request.Keys {
		header, content := a.loadRecord(protocol.Key(key))
		reply.Records = append(reply.Records, FetchedRecord{
			Header: protocol.AppendHeader(nil, header.Header), Content: content, IndexNames: a.loadIndexNames(protocol.Key(key), header),
		})
		byteCount += len(content)
		if byteCount >= a.options.Limits.ReplyBytes {
			break
		}
	}
	return reply
}
