// Package acceptor is the state machine of one store node: Paxos votes for each key,
// copying of peers' logs, and recovery. It has no clock, network or randomness, and
// reaches its disk through Storage, so a simulation runs it deterministically.
//
// A method that produces a reply also returns a write count. The caller sends the
// reply only after that many Storage.Apply calls are durable.
package acceptor

import (
	"slices"
	"sync"
	"sync/atomic"

	"tolvera.example/oncopool/internal/store/cache"
	"tolvera.example/oncopool/internal/store/protocol"
)

// Limits bounds the memory and the messages of an Acceptor.
type Limits struct {
	// PromiseCount is the number of outstanding promises at which all are discarded.
	PromiseCount int
	// UnmarkedKeyCount is the number of promised keys without a record at which all are marked. It bounds the writes at a change of the vector.
	UnmarkedKeyCount int
	// CacheEntryCount is the generation size of the header cache, which needs a key only until the
	// peers' logs have listed it. The chunk hash cache is 4 times as large, and the base cache 1/32.
	CacheEntryCount int
	// PageEntryCount is the most log entries in one PullReply.
	PageEntryCount int
	// ReplyBytes is the size at which a FetchReply or a list of directory entries is cut off.
	ReplyBytes int
	// SessionCount is how many runs of a node a peer can miss and still resume its log.
	SessionCount int
	// LongBacklogEntryCount is the number of entries after a page from which an empty node recovers in parts. Zero disables that.
	LongBacklogEntryCount uint64
	// CheckpointEntryCount is the same for copying a peer's files instead of its log.
	CheckpointEntryCount uint64
}

// DefaultLimits returns the limits of a production node.
func DefaultLimits() Limits {
	return Limits{
		PromiseCount: 1 << 18, CacheEntryCount: 1 << 15, PageEntryCount: 1 << 15, ReplyBytes: 8 << 20, SessionCount: 32,
		LongBacklogEntryCount: 1 << 13, CheckpointEntryCount: 1 << 18, UnmarkedKeyCount: 1 << 14,
	}
}

// Options configures one run of a node.
type Options struct {
	Name string
	// Members is what an empty disk assumes until it has heard from a peer with data.
	Members []string
	// AbsentMembers are the members or ConfiguredNodes that a cold start does not wait for, by an operator's decision.
	AbsentMembers, ConfiguredNodes []string
	// AwaitsClients makes a cold start that no client confirms wait for EndWait, so that the running clients can report first.
	AwaitsClients bool
	// NewSessionID returns a random number other than zero.
	NewSessionID func() uint64
	// GetMaxRestoreID, which may be nil, returns a bound on the argument of every MarkRestored so far.
	GetMaxRestoreID func() uint64
	// StoresMarks must be set if any client uses fencing reads.
	StoresMarks bool
	Limits      Limits
}

// Acceptor is one run of a store node. It is safe for concurrent use.
type Acceptor struct {
	options    Options
	storage    Storage
	writeCount atomic.Uint64
	// originEnd is the log index below which the records are from a peer's checkpoint, and so are no votes.
	// None becomes one, because the node's recovery ends their ballots.
	originEnd         uint64
	membershipChanges chan struct{}

	mutex              sync.Mutex
	metadata           *metadata
	metadataWriteCount uint64
	selfIndex          int
	nextLogIndex       uint64
	sessionID          uint64
	// logEndsAtPull holds, for each peer, nextLogIndex as of the latest pull that the peer answered.
	logEndsAtPull []uint64
	// promises holds the promises above their key's accepted ballot. They are not stored:
	// after a restart or a change of the vector, only ballots of a higher epoch are executed.
	promises map[protocol.Key]protocol.Ballot
	// unmarkedKeys holds the write-once keys of promises that have no record.
	unmarkedKeys map[protocol.Key]struct{}
	// hasAllMarks is the result of collection.HasAllMarks in the latest recovery, and false before the first one.
	hasAllMarks bool
	// confirmedWrites holds the argument of each client's latest SetConfirmedWrite.
	confirmedWrites map[string]protocol.Entry
	// latestChosen is protocol.Reply.LatestChosen. It is never modified in place.
	latestChosen []byte
	// openedRestoreVersion is the version of kv.RestoreKey at Open.
	openedRestoreVersion uint64
	headerCache          *cache.Cache[protocol.Key, storedHeader]
	chunkCache           *cache.Cache[protocol.Hash, struct{}]
	// baseCache holds stored bases by family key.
	baseCache   *cache.Cache[protocol.Key, *base]
	deltaBuffer []byte
	directory   directoryIndex
	recovery    recovery
	refill      refillState
	// peersAtHead holds each peer whose latest page ended at the head of its log.
	peersAtHead    protocol.NodeSet
	coldStartScope ColdStartScope
	// hasLongBacklog is set once a page has reached Limits.LongBacklogEntryCount.
	hasLongBacklog bool
	// isSealed keeps the run from recovering after Seal, which would void the seal.
	isSealed bool
}

// Open starts a run of the node on storage, which may be empty or rolled back. The
// node executes no client request until it has recovered through NewPullRequest.
func Open(storage Storage, options Options) (*Acceptor, error) {
	state, err := loadMetadata(storage, options.Name, options.Members)
	if err != nil {
		return nil, err
	}
	if err := checkAbsentMembers(options, state.Members); err != nil {
		return nil, err
	}
	nodeCount := len(state.Members)
	a := &Acceptor{
		options: options, selfIndex: slices.Index(state.Members, options.Name), storage: storage, metadata: state,
		originEnd: state.Origin.Next, nextLogIndex: findLogEnd(storage), promises: map[protocol.Key]protocol.Ballot{}, unmarkedKeys: map[protocol.Key]struct{}{},
		confirmedWrites: map[string]protocol.Entry{}, membershipChanges: make(chan struct{}, 1),
		recovery:    recovery{pullsOutdated: make(chan struct{}), peers: make([]peerState, nodeCount)},
		headerCache: cache.New[protocol.Key, storedHeader](options.Limits.CacheEntryCount),
		chunkCache:  cache.New[protocol.Hash, struct{}](4 * options.Limits.CacheEntryCount),
		baseCache:   cache.New[protocol.Key, *base](1 + options.Limits.CacheEntryCount/32),
	}
	a.loadDirectory()
	a.openedRestoreVersion = a.directory.restoreVersion
	a.logEndsAtPull = slices.Repeat([]uint64{a.nextLogIndex}, nodeCount)
	a.startRecovery()
	return a, nil
}

// GetWriteCount returns the number of completed Storage.Apply calls.
func (a *Acceptor) GetWriteCount() uint64 { return a.writeCount.Load() }

// HandleRequest executes a request that passed protocol.ParseRequest, for a client with the permission mayWrite.
func (a *Acceptor) HandleRequest(request *protocol.Request, mayWrite WritePermission) (reply *protocol.Reply, writeCount uint64) {
	if request.Operation == protocol.OperationRead {
		// Loading the header outside the mutex keeps a cold read from delaying votes.
		return a.handleRead(request)
	}
	if request.Operation == protocol.OperationReadBases {
		return &protocol.Reply{Status: protocol.StatusOK, Value: a.loadBases(request.Value.Body)}, 0
	}
	if request.Operation == protocol.OperationListRegisters || request.Operation == protocol.OperationListIndex {
		return a.handleList(request), 0
	}
	reply, header, writeCount := a.executeUnderMutex(request, mayWrite)
	if header.logIndex != 0 && (request.Operation == protocol.OperationPrepare || header.isFinal(request.Key)) {
		content := a.loadContent(request.Key, header)
		if content == nil {
			// A higher ballot has been accepted since, which makes the promise useless.
			return &protocol.Reply{Status: protocol.StatusUnavailable}, 0
		}
		reply.Value = a.decodeValue(request.Key, header, content)
	}
	return reply, writeCount
}

func (a *Acceptor) executeUnderMutex(request *protocol.Request, mayWrite WritePermission) (*protocol.Reply, storedHeader, uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	reply, header := a.execute(request, mayWrite)
	writeCount := a.getRequiredWriteCount(header)
	if request.Operation == protocol.OperationPublish || len(reply.Directory) > 0 {
		writeCount = max(writeCount, a.directory.writeCount)
	}
	return reply, header, writeCount
}

// getRequiredWriteCount returns what must be durable before header is reported: the
// vector, and a vote that a client could count toward a quorum.
func (a *Acceptor) getRequiredWriteCount(header storedHeader) uint64 {
	if header.IsVote && !header.IsChosen {
		return a.writeCount.Load()
	}
	return a.metadataWriteCount
}

// admit returns the refusal of a request with vector, or nil if the node may execute it.
func (a *Acceptor) admit(vector protocol.Vector) *protocol.Reply {
	if !a.isVectorPlausible(vector) {
		return &protocol.Reply{Status: protocol.StatusUnavailable}
	}
	if len(vector) == len(a.metadata.Vector) {
		a.mergeVector(vector)
	}
	if !a.recovery.isServing() {
		return &protocol.Reply{Status: protocol.StatusUnavailable}
	}
	if !vector.Covers(a.metadata.Vector) {
		return &protocol.Reply{Status: protocol.StatusStaleVector, Vector: a.metadata.Vector, Membership: new(a.metadata.Membership)}
	}
	return nil
}

func (a *Acceptor) handleRead(request *protocol.Request) (*protocol.Reply, uint64) {
	a.mutex.Lock()
	reply := a.admit(request.Vector)
	partial := a.recovery.partial
	var promised protocol.Ballot
	if request.IsPromiseRequested {
		promised = a.getPromise(request.Key) // before the header, because an accept moves the ballot from here to there
	}
	a.mutex.Unlock()
	if reply != nil {
		return reply, 0
	}
	reply = &protocol.Reply{Status: protocol.StatusOK, Promised: promised}
	var header storedHeader
	if request.IsValueRequested {
		var content []byte
		header, content = a.loadRecord(request.Key)
		if content != nil {
			reply.Value = a.decodeValue(request.Key, header, content)
		}
	} else {
		header = a.loadHeader(request.Key)
	}
	if partial.isPending(request.Key, header) {
		return &protocol.Reply{Status: protocol.StatusUnavailable}, 0
	}
	reply.Header = header.Header
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return reply, a.getRequiredWriteCount(header)
}

// execute returns the reply without its value, and the header that the reply reports.
func (a *Acceptor) execute(request *protocol.Request, mayWrite WritePermission) (*protocol.Reply, storedHeader) {
	if len(a.promises) >= a.options.Limits.PromiseCount {
		a.mergeVector(a.metadata.Vector.Increment(len(a.metadata.Members)))
	} else if len(a.unmarkedKeys) >= a.options.Limits.UnmarkedKeyCount {
		a.markPromisedKeys()
	}
	if refusal := a.admit(request.Vector); refusal != nil {
		return refusal, storedHeader{}
	}
	isIndexNameDenied := func(indexName string) bool { return !mayWrite(protocol.SpaceValue, indexName) }
	switch {
	case request.Operation == protocol.OperationSyncDirectory:
		return a.listDirectory(request.Position), storedHeader{}
	case request.Operation == protocol.OperationPublish:
		return a.handlePublish(request.Directory, mayWrite), storedHeader{}
	case !mayWrite(request.Key.Space(), request.Key.Name()) || slices.ContainsFunc(request.Value.IndexNames, isIndexNameDenied):
		return &protocol.Reply{Status: protocol.StatusDenied}, storedHeader{}
	case !a.isPublishable(request):
		return &protocol.Reply{Status: protocol.StatusUnavailable}, storedHeader{}
	default:
		return a.vote(request)
	}
}

// vote executes a prepare or an accept.
func (a *Acceptor) vote(request *protocol.Request) (*protocol.Reply, storedHeader) {
	key, ballot := request.Key, request.Ballot
	header := a.getHeader(key)
	// An accept needs no earlier record, because its ballot is above those of the node's earlier runs.
	if request.Operation == protocol.OperationPrepare && a.recovery.partial.isPending(key, header) {
		return &protocol.Reply{Status: protocol.StatusUnavailable}, storedHeader{}
	}
	promised := a.promises[key]
	if promised.IsBelow(header.Ballot) {
		promised = header.Ballot
	}
	// A writer in round 0 has no value yet, so a hedged query must not preempt the original, which is about to commit.
	isSecondPassiveWriter := request.Operation == protocol.OperationPrepare && ballot.Round == 0 && promised.Epoch == ballot.Epoch &&
		promised.ProposerID != 0 && promised != ballot
	if header.isFinal(key) || ballot.IsBelow(promised) || isSecondPassiveWriter {
		return &protocol.Reply{Status: protocol.StatusRejected, Promised: promised, Header: header.Header}, header
	}
	switch {
	case request.Operation == protocol.OperationPrepare:
		a.addPromise(key, header, ballot)
		return &protocol.Reply{Status: protocol.StatusOK, Header: header.Header}, header
	case header.isReplacedBy(key, ballot):
		if !a.replaceRecord(key, header, protocol.Header{Ballot: ballot, IsVote: true}, &request.Value) {
			return &protocol.Reply{Status: protocol.StatusMissingChunks}, storedHeader{}
		}
		header = a.getHeader(key)
	case !a.hasContent(key, header, &request.Value):
		// A ballot has one value, unless its proposer resumed from a memory snapshot.
		return &protocol.Reply{Status: protocol.StatusRejected, Promised: promised, Header: header.Header}, header
	case !header.IsVote:
		header.IsVote = true
		// A copy from a node of network version 4 came without its index names.
		a.storeIndexEntries(request.Value.IndexNames)
		a.apply([]Write{a.setHeader(key, header)})
	}
	delete(a.promises, key)
	return &protocol.Reply{Status: protocol.StatusOK, Header: header.Header}, header
}

// Learn marks the ballots of entries as chosen, so that one node can answer a read.
// The marks are an optimization and need no sync.
func (a *Acceptor) Learn(entries []protocol.Entry, mayWrite WritePermission) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var writes []Write
	for _, entry := range entries {
		if space := entry.Key.Space(); space != protocol.SpaceValue && space != protocol.SpaceRegister || !mayWrite(space, entry.Key.Name()) {
			continue
		}
		header := a.getHeader(entry.Key)
		if header.logIndex == 0 || header.IsChosen || header.Ballot != entry.Ballot {
			continue
		}
		header.IsChosen, a.latestChosen = true, protocol.AppendEntry(nil, entry)
		writes = append(writes, a.setHeader(entry.Key, header))
		if header.isFinal(entry.Key) {
			delete(a.promises, entry.Key)
		}
	}
	a.apply(writes)
}

// mergeVector raises the node's vector to cover vector. The caller holds the mutex.
func (a *Acceptor) mergeVector(vector protocol.Vector) {
	if a.metadata.Vector.Covers(vector) {
		return
	}
	a.discardPromises()
	if a.selfIndex >= 0 && vector[a.selfIndex] > max(a.metadata.Vector[a.selfIndex], a.recovery.incarnation) {
		// Another run of this node took a higher incarnation, so this one must recover again.
		a.startRecovery()
	}
	a.metadata.Vector = a.metadata.Vector.Merge(vector)
	// The first collection only finds the previous incarnation, which pages under any vector show.
	if a.recovery.incarnation != 0 {
		a.recovery.restartCollection()
	}
	a.saveMetadata()
}
