package acceptor_test

import (
	"errors"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/store/sequence"
	"tolvera.example/oncopool/internal/testbed/require"
)

// node is a simulated store process and its disk.
type node struct {
	*simulation
	index int
	// assumedMembers is acceptor.Options.Members.
	assumedMembers []string
	disk           *acceptortest.Disk
	// acceptor is nil while the node is down.
	acceptor *acceptor.Acceptor
	// The lengths of the disk's journal when the run began and when it was last synced.
	startLength, syncedLength int
	// backups holds the journals of all earlier runs. Any prefix of one can be restored.
	backups [][][]acceptor.Write
	// hasLostDisk is set from a wipe or a rollback until the recovered state is durable.
	hasLostDisk bool
	// isRolledBack is set if hasLostDisk is, and the disk may look intact.
	isRolledBack      bool
	isRecoverySkipped bool
	limits            acceptor.Limits
	// The longest fsync, and the longest interval between the pulls of a recovered node.
	syncLimit, pullLimit int64
	unreadableKey        []byte
	foreignBackup        [][]acceptor.Write
	// absentMembers is acceptor.Options.AbsentMembers. abandonedDisks have yet to be salvaged.
	absentMembers  []string
	abandonedDisks []*acceptortest.Disk
	// clone is a second process of the node. It is retired when the faults end.
	clone     *node
	isRetired bool
}

// countsAsLost reports whether the node may lack a write that was confirmed with its name.
func (n *node) countsAsLost() bool { return n.hasLostDisk || n.unreadableKey != nil || n.clone != nil }

func newNode(s *simulation, index int) *node {
	n := &node{
		simulation: s, index: index, assumedMembers: s.members,
		disk: acceptortest.NewDisk(nil), syncLimit: pick[int64](s, 3, 3, 30), pullLimit: pick[int64](s, 300, 1500),
		limits: acceptor.Limits{
			PromiseCount: pick(s, 6, 1000), CacheEntryCount: pick(s, 1, 100), PageEntryCount: pick(s, 4, 1000),
			ReplyBytes: pick(s, 60, 1<<20), SessionCount: pick(s, 2, 32),
		},
	}
	if err := acceptor.Initialize(n.disk, s.members[index], s.members); err != nil {
		panic(err)
	}
	n.syncedLength = len(n.disk.Journal)
	return n
}

func (n *node) start() {
	if n.isRetired {
		return
	}
	n.startLength = len(n.disk.Journal)
	isEmpty := n.startLength == 0
	sessionID := n.random.Uint64() | 1
	newSessionID := func() uint64 { sessionID += 2; return sessionID }
	batchNumber, gapError := sequence.FindLast(n.disk)
	var storage acceptor.Storage = n.disk
	if n.hasCorruptFiles {
		storage = &corruptibleDisk{n.disk, n, batchNumber}
	}
	options := acceptor.Options{Name: n.members[n.index], Members: n.assumedMembers, NewSessionID: newSessionID, Limits: n.limits}
	options.Limits.UnmarkedKeyCount = n.limits.PromiseCount / 2
	options.StoresMarks, options.AbsentMembers = n.hasFences && n.defect != omitsMarks, n.absentMembers
	if gapError != nil && n.defect != opensWithGap || !completesWithoutCorruption(func() { n.acceptor = require.Value(acceptor.Open(storage, options)) }) {
		n.startOnEmptyDisk()
		return
	}
	n.isRecoverySkipped = n.defect == votesFromEmptyDisk && isEmpty || n.defect == votesFromOldDisk && n.hasLostDisk && !isEmpty
	if n.defect == trustsBareMajority {
		n.acceptor.ClaimInterruption()
	}
	n.startPullers()
}

func (n *node) startPullers() {
	for _, peer := range n.nodes {
		if peer != n {
			(&puller{node: n, run: n.acceptor, peer: peer}).pull()
			if n.hasPartialRecovery {
				(&puller{node: n, run: n.acceptor, peer: peer, isSummary: true}).pull()
			}
		}
	}
}

// crash loses some unsynced writes, and may wipe or roll back the disk.
func (n *node) crash() {
	if n.acceptor == nil {
		return
	}
	n.crashCount++
	if n.sealsDisks {
		n.sealDisk()
	}
	n.acceptor = nil
	journal := n.disk.Journal
	n.backups = append(n.backups, journal)
	journal = journal[:pick(n.simulation, n.syncedLength, n.syncedLength+n.random.IntN(len(journal)-n.syncedLength+1))]
	if n.random.IntN(2) == 0 && n.canLoseDisk(n) {
		backup := pick(n.simulation, n.backups...)
		switch n.hasLostDisk = true; {
		case n.hasCorruptFiles && n.random.IntN(2) == 0:
			journal = n.corruptJournal(journal)
		case n.foreignBackup != nil && n.completedCount > 0 && n.random.IntN(2) == 0:
			restored := acceptortest.NewDisk(n.foreignBackup)
			require.Value(0, acceptor.MarkRestored(restored, n.members[n.index], n.members, uint64(n.now)))
			journal = restored.Journal
		case !n.canRollBack():
			journal = nil
		case n.sealsDisks && n.random.IntN(2) == 0:
			n.isRolledBack, journal = true, backup
		case n.limitsRollbacks:
			// The peers notice a long rollback.
			n.isRolledBack, journal = true, journal[:max(0, len(journal)-n.random.IntN(pick(n.simulation, 8, 40)))]
		default:
			journal = pick(n.simulation, nil, backup[:n.random.IntN(len(backup)+1)])
		}
	}
	n.disk, n.syncedLength = acceptortest.NewDisk(journal), len(journal)
	n.schedule(1+n.random.Int64N(pick[int64](n.simulation, 5, 5, 100)), n.start)
}

// runAfterSync calls run once the first writeCount writes of this run are durable.
func (n *node) runAfterSync(writeCount uint64, run func()) {
	if n.startLength+int(writeCount) <= n.syncedLength {
		run()
		return
	}
	current, length, isRecovered := n.acceptor, len(n.disk.Journal), n.acceptor.IsRecovered()
	if n.defect == repliesBeforeSync {
		run()
		run = func() {}
	}
	n.schedule(1+n.random.Int64N(n.syncLimit), func() {
		if n.acceptor == current {
			n.syncedLength, n.hasLostDisk = max(n.syncedLength, length), n.hasLostDisk && !isRecovered
			n.isRolledBack = n.isRolledBack && n.hasLostDisk
			run()
		}
	})
}

// call carries a request to the node and its reply back, both in their wire encoding.
func (n *node) call(from int, request protocol.Request, onReply func(*protocol.Reply)) {
	if n.clone != nil && from%2 == 0 {
		n = n.clone
	}
	payload := protocol.AppendRequest(nil, &request)
	n.send(from, n.index, func() {
		reply, writeCount := &protocol.Reply{Status: protocol.StatusUnavailable}, uint64(0)
		if n.acceptor != nil {
			if n.isRecoverySkipped || n.shouldJoinWithoutRecovery(request.Vector) {
				n.acceptor.SkipRecovery(request.Vector)
			}
			if n.defect == claimsAllMarks {
				n.acceptor.ClaimAllMarks()
			}
			completesWithoutCorruption(func() {
				reply, writeCount = n.acceptor.HandleRequest(require.Value(protocol.ParseRequest(payload)), acceptor.AllowEveryWrite)
			})
		}
		parsed := require.Value(protocol.ParseReply(protocol.AppendReply(nil, reply)))
		if n.defect == dropsIndexNames && parsed.Value != nil {
			parsed.Value.IndexNames = nil
		}
		respond := func() {
			n.send(n.index, from, func() { onReply(parsed) })
			hasVoted := reply.Status == protocol.StatusOK && request.Operation == protocol.OperationAccept
			if n.abandonsAccepts && hasVoted && request.Key.Space() == protocol.SpaceValue {
				n.startDueAbsence(n)
			}
			if reply.Status == protocol.StatusOK && request.Ballot != (protocol.Ballot{}) {
				n.crashAfterReply(n)
			}
		}
		if n.acceptor == nil {
			respond()
		} else {
			n.runAfterSync(writeCount, respond)
		}
	})
}

// puller copies one peer's log for one run of a node.
type puller struct {
	*node
	run  *acceptor.Acceptor
	peer *node
	// callID identifies the only call or timer that may continue the puller.
	callID    int
	isSummary bool
	// pulledRun is the run of the peer that sent the latest page.
	pulledRun *acceptor.Acceptor
}

// guard returns continuation, made to run at most once and only if nothing else continued the puller.
func (p *puller) guard(callID int, continuation func()) func() {
	return func() {
		if p.acceptor == p.run && p.callID == callID {
			p.callID++
			if !completesWithoutCorruption(continuation) {
				p.schedule(20, p.guard(p.callID, p.pull))
			}
		}
	}
}

// callPeer runs serve at the peer, and pulls again if no reply arrives in time.
func (p *puller) callPeer(serve func() (onReply func(), writeCount uint64)) {
	callID := p.callID
	p.schedule(pick[int64](p.simulation, 50, 50, 50, 400), p.guard(callID, p.pull))
	p.send(p.index, p.peer.index, func() {
		var onReply func()
		var writeCount uint64
		if p.peer.acceptor != nil && completesWithoutCorruption(func() { onReply, writeCount = serve() }) {
			p.peer.runAfterSync(writeCount, func() { p.send(p.peer.index, p.index, p.guard(callID, onReply)) })
		}
	})
}

func (p *puller) pull() {
	if p.isSummary {
		p.pullSummary()
	} else {
		p.requestPage(p.run.NewPullRequest(p.members[p.peer.index]), nil)
	}
}

// requestPage adds a page to openPages. It may request the next one before any of them is stored, as a node does.
func (p *puller) requestPage(request *acceptor.PullRequest, openPages []*acceptor.Page) {
	if request == nil {
		// A recovering node also asks the nodes that it does not list. A late start leaves the other ways of learning the members under test.
		if p.now > 3*faultDuration && p.peer.acceptor != nil {
			reply, _ := p.peer.acceptor.DescribeMembership()
			p.run.MergeNonMemberReply(reply)
		}
		p.schedule(20, p.guard(p.callID, p.pull))
		return
	}
	p.callPeer(func() (func(), uint64) {
		if p.defect == mergesForeignHistory {
			request.History.Generations = nil
		}
		if p.fork != nil {
			p.applyForkDefectToPull(request)
		}
		reply, writeCount, err := p.peer.acceptor.HandlePull(request)
		if err != nil {
			panic(err)
		}
		if p.defect == mergesForeignHistory {
			reply.History.Generations = nil
		} else if p.defect == sharesIncarnation && !reply.IsForeign {
			reply.Grants[p.index] = request.Claim
		}
		if p.fork != nil {
			p.applyForkDefectToPage(reply)
		}
		pulledRun := p.peer.acceptor
		return func() {
			p.pulledRun = pulledRun
			page, err := p.run.OpenPage(request, reply)
			if err != nil {
				p.handlePageRefusal(err)
				return
			}
			if p.run.PrefersCheckpoint(reply) {
				p.copyCheckpoint()
			}
			openPages = append(openPages, page)
			if !reply.IsAtHead() && !p.isSummary && p.random.IntN(2) == 0 {
				p.requestPage(page.NewNextPullRequest(), openPages)
			} else {
				p.fetch(openPages, reply.IsAtHead())
			}
		}, writeCount
	})
}

// fetch stores openPages in order. isAtHead describes the last one.
func (p *puller) fetch(openPages []*acceptor.Page, isAtHead bool) {
	page := openPages[0]
	request := page.NewFetchRequest(0)
	if request == nil && p.isSummary {
		if next := page.NewNextSummaryRequest(); next != nil {
			p.requestPage(next, nil)
		} else {
			p.finishSummary(page)
		}
		return
	}
	if request == nil {
		page.Finish()
		p.runAfterSync(p.run.GetWriteCount(), func() {})
		if len(openPages) > 1 {
			p.fetch(openPages[1:], isAtHead)
			return
		}
		delay := int64(1)
		switch {
		case isAtHead && p.run.IsRecovered() && !p.isRecoverySkipped:
			delay += p.random.Int64N(p.pullLimit)
		case isAtHead:
			delay += p.random.Int64N(pick[int64](p.simulation, 5, 40))
		default:
			delay += p.getBacklogDelay()
		}
		p.schedule(delay, p.guard(p.callID, p.pull))
		return
	}
	p.callPeer(func() (func(), uint64) {
		reply := p.peer.acceptor.HandleFetch(request)
		return func() {
			switch err := page.ApplyFetch(reply); {
			case errors.Is(err, acceptor.ErrPageOutdated), err != nil && (p.defect == votesAfterResume || p.defect == opensWithGap):
				p.pull()
			case err != nil:
				panic(err)
			default:
				p.fetch(openPages, isAtHead)
			}
		}, 0
	})
}

func completesWithoutCorruption(run func()) bool {
	return acceptor.CatchCorruption(func() error {
		run()
		return nil
	}) == nil
}
