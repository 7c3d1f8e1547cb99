package acceptor_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/store/collection"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

// confirmation is what tells the recovering nodes that their disks are current.
type confirmation int

const (
	noConfirmation confirmation = iota
	// informedClient has seen the latest write, and uninformedClient none.
	informedClient
	uninformedClient
	operatorFlag
)

// fork stops every process, and puts any subset of the disks back to one earlier instant. A minority
// of the nodes starts late. The clients start without their memory, and nodes keep crashing before and after.
type fork struct {
	confirmation confirmation
	// settles lets the running nodes copy each other's logs, without faults or clients, before they stop.
	settles, isQuiet bool
	snapshots        [][][]acceptor.Write
	latestChosen     protocol.Entry
	// precedesFounding is set if a snapshot is from before its node's first vote. No disk then goes back, since that would found another store.
	precedesFounding bool
	// hasOccurred is set from the stop on. firstLaterIndex is then the index of the next operation in the history.
	hasOccurred     bool
	firstLaterIndex int
	rolledBackCount int
	// survivingValues holds the values on the disks just after the rollback. One is true if a current disk holds it that has reached its peers.
	survivingValues map[string]bool
	// presentRegisterValues holds the results of listRegisterValues for the nodes that start at once.
	presentRegisterValues []string
	// hasOperatorActed is set once the operator has abandoned disks.
	hasOperatorActed bool
	// steadyCrashCount is the simulation's crashCount when the late nodes return, or -1 if another node is down then.
	steadyCrashCount int
	// mergedRestoreVersion is that of kv.RestoreKey when the nodes have first converged. All of them then restart.
	mergedRestoreVersion  uint64
	hasMerged, isFinished bool
}

func (s *simulation) isQuiet() bool { return s.fork != nil && s.fork.isQuiet }

// guardMessage drops a message that is in flight when the processes stop.
func (f *fork) guardMessage(deliver func()) func() {
	hadOccurred := f.hasOccurred
	return func() {
		if f.hasOccurred == hadOccurred {
			deliver()
		}
	}
}

func (s *simulation) pickMinority() (minority []*node) {
	maxCount := len(s.nodes) / 2
	for _, index := range s.random.Perm(len(s.nodes))[:pick(s, 0, 1, 1, 1, maxCount)] {
		minority = append(minority, s.nodes[index])
	}
	return minority
}

func (s *simulation) addFork() {
	f := &fork{confirmation: confirmation(s.random.IntN(4)), settles: s.random.IntN(4) > 0, survivingValues: map[string]bool{}}
	s.fork, s.hasFences, s.maxLostCount, s.faultInterval = f, true, 0, pick[int64](s, 600, 3000)
	for _, n := range s.nodes {
		n.pullLimit = 100
	}
	snapshotTime := 350 + s.random.Int64N(300)
	quietTime := snapshotTime + 100 + s.random.Int64N(700)
	stopTime := quietTime
	if f.settles {
		stopTime += 900
	}
	returnTime := stopTime + 300 + s.random.Int64N(1200)
	s.extraFaultDuration = returnTime + 200 - faultDuration
	s.schedule(snapshotTime, func() {
		for _, n := range s.nodes {
			f.snapshots = append(f.snapshots, slices.Clip(n.disk.Journal[:n.syncedLength]))
			f.precedesFounding = f.precedesFounding || !acceptor.HasVoted(acceptortest.NewDisk(f.snapshots[n.index]), s.members[n.index])
		}
		s.absentNodes = s.pickMinority()
	})
	s.schedule(quietTime, func() {
		f.isQuiet = true
		for _, c := range s.clients {
			c.isStopped = true
		}
	})
	s.schedule(stopTime, func() {
		s.keyTimeOffset = stopTime - snapshotTime + ticksPerValueKey
		s.rollBackDisks()
	})
	s.schedule(returnTime, func() {
		f.steadyCrashCount = s.crashCount
		if slices.ContainsFunc(s.nodes, func(n *node) bool { return !s.isAbsent(n.index) && n.acceptor == nil }) {
			f.steadyCrashCount = -1
		}
		s.absentNodes = nil
	})
	s.schedule(returnTime+200, s.awaitConvergence)
	s.schedule(1, s.confirmDisks)
}

func (s *simulation) rollBackDisks() {
	f := s.fork
	f.hasOccurred, f.isQuiet, f.firstLaterIndex = true, false, len(s.operations)
	earlierAbsentNodes := s.absentNodes
	s.absentNodes = s.pickMinority()
	rollbackPercent := pick(s, 30, 70, 100)
	for index, n := range s.nodes {
		n.crash()
		isSettled := f.settles && !slices.Contains(earlierAbsentNodes, n)
		if !f.precedesFounding && s.random.IntN(100) < rollbackPercent && (!s.isAbsent(index) || s.random.IntN(4) == 0) {
			n.disk, n.syncedLength = acceptortest.NewDisk(f.snapshots[index]), len(f.snapshots[index])
			f.rolledBackCount++
			isSettled = false
		}
		for _, value := range acceptor.ListRecords(n.disk) {
			if value != nil {
				f.survivingValues[formatValue(value)] = isSettled || f.survivingValues[formatValue(value)]
			}
		}
		if !s.isAbsent(index) {
			f.presentRegisterValues = slices.Concat(f.presentRegisterValues, listRegisterValues(protocol.SpaceDirectory, n), listRegisterValues(protocol.SpaceRegister, n))
		}
		for _, absent := range s.absentNodes {
			if f.confirmation == operatorFlag && !s.isAbsent(index) {
				n.absentMembers = append(n.absentMembers, s.members[absent.index])
			}
		}
	}
	for index, stopped := range s.clients {
		s.clients[index] = newClient(s, stopped.index)
		s.schedule(1, s.clients[index].startOperation)
	}
}

// confirmDisks ends the timeout of a random node, and gives it the report of the fork's client.
func (s *simulation) confirmDisks() {
	s.schedule(1+s.random.Int64N(10), s.confirmDisks)
	f, n := s.fork, pick(s, s.nodes...)
	if n.acceptor == nil {
		return
	}
	switch {
	case !f.hasOccurred, f.confirmation == uninformedClient, s.defect == presumesCurrentDisks:
		endWait(n.acceptor, collection.BasisSpareDisk)
	case f.confirmation == informedClient && f.latestChosen.Key != "":
		report := protocol.ClientReport{ConfirmedWrites: protocol.AppendEntry(nil, f.latestChosen), IsContinuous: true}
		require.Value(0, n.acceptor.SetClientReport("informed", report))
		fallthrough
	default:
		endTimeout(n.acceptor, collection.BasisSpareDisk)
	}
}

// awaitConvergence salvages the abandoned disks, and finishes the schedule once nothing has been written for several pulls.
func (s *simulation) awaitConvergence() {
	countWrites := func() (count int) {
		for _, n := range s.nodes {
			count += len(n.disk.Journal)
		}
		return count
	}
	s.abandonForeignMinority()
	isIdle := !slices.ContainsFunc(s.clients, func(c *client) bool { return !c.isFinished })
	for _, n := range s.nodes {
		isRecovered := n.acceptor != nil && n.acceptor.IsRecovered()
		if isIdle = isIdle && isRecovered; isRecovered && len(n.abandonedDisks) > 0 && s.defect != discardsAbandonedDisk {
			require.Value(n.acceptor.Salvage(context.Background(), n.abandonedDisks[0]))
			n.abandonedDisks, isIdle = n.abandonedDisks[1:], false
		}
	}
	writeCount := countWrites()
	s.schedule(400, func() {
		f, hasConverged := s.fork, isIdle && countWrites() == writeCount
		if f.isFinished = hasConverged && f.hasMerged; f.isFinished {
			return
		}
		if hasConverged {
			s.restartAfterMerge()
		}
		s.awaitConvergence()
	})
}

// restartAfterMerge stands for the restarts after `token resume`, which must not report the loss again.
// A restart during the merge may do so once, while the API is still suspended.
func (s *simulation) restartAfterMerge() {
	f := s.fork
	f.hasMerged, f.mergedRestoreVersion = true, s.nodes[0].acceptor.GetRestoreVersion()
	if f.mergedRestoreVersion > 2 || f.mergedRestoreVersion == 2 && f.steadyCrashCount == s.crashCount {
		s.failure = fmt.Errorf("one rollback raised %s to version %d", kv.RestoreKey, f.mergedRestoreVersion)
	}
	if f.isFinished = f.mergedRestoreVersion == 0; !f.isFinished {
		for _, n := range s.nodes {
			n.crash()
		}
	}
}

// abandonForeignMinority does what the operator does if nodes of two generations keep each other from recovering.
func (s *simulation) abandonForeignMinority() {
	isBlocked := false
	nodesByGeneration := map[int][]*node{}
	for _, n := range s.nodes {
		if n.acceptor == nil || s.now < maxDuration/10 || s.fork.hasOperatorActed {
			return
		}
		isBlocked = isBlocked || errors.Is(n.acceptor.CheckRecovered(), acceptor.ErrForeignHistory)
		generationCount := len(n.acceptor.NewPullRequest(s.members[0]).History.Generations)
		nodesByGeneration[generationCount] = append(nodesByGeneration[generationCount], n)
	}
	for _, generationCount := range slices.Sorted(maps.Keys(nodesByGeneration)) {
		for _, n := range nodesByGeneration[generationCount] {
			if isBlocked && len(n.abandonedDisks) == 0 && len(nodesByGeneration[generationCount]) <= len(s.nodes)/2 {
				n.abandonedDisks, s.fork.hasOperatorActed = append(n.abandonedDisks, n.disk), true
				n.startOnEmptyDisk()
			}
		}
	}
}

func (p *puller) applyForkDefectToPull(request *acceptor.PullRequest) {
	switch {
	case p.defect == ignoresAbandonedMember:
		request.HasVoted = false
	case p.defect == ignoresAbandonments:
		request.History.Abandonments = nil
		p.run.DropAbandonments()
		p.peer.acceptor.DropAbandonments()
	case p.defect == trustsOperator && p.fork.confirmation == operatorFlag:
		p.run.DropPresumptions()
		p.peer.acceptor.DropPresumptions()
	}
}

// applyForkDefectToPage removes the entries that a build with the defect would not fetch.
func (p *puller) applyForkDefectToPage(reply *acceptor.PullReply) {
	if p.defect != keepsBothValues && p.defect != keepsBothVersions {
		return
	}
	entries := require.Value(protocol.ParseEntries(reply.Entries))
	reply.Entries = nil
	for _, entry := range entries {
		if p.defect == keepsBothVersions && entry.Key.Space() == protocol.SpaceDirectory {
			entry.Ballot.ProposerID = 0
		}
		if p.defect != keepsBothValues || !p.run.IsFinal(entry.Key) {
			reply.Entries = protocol.AppendEntry(reply.Entries, entry)
		}
	}
}

// checkConvergence returns the values of the nodes, or an error if two differ on a key.
func (s *simulation) checkConvergence() (values map[protocol.Key]string, err error) {
	for _, n := range s.nodes {
		held := map[protocol.Key]string{}
		for key, value := range acceptor.ListRecords(n.disk) {
			if value != nil {
				held[key] = formatValue(value)
			}
		}
		if values != nil && !maps.Equal(values, held) {
			return nil, fmt.Errorf("%w: nodes %d and %d hold different values", errUnsafe, n.index-1, n.index)
		}
		values = held
	}
	return values, nil
}

// checkReturnedValues returns an error unless every returned value that a disk has kept is readable under its key, or displaced.
// isMissed is set if a later operation has returned none or another one in place of a settled value.
func (s *simulation) checkReturnedValues(values map[protocol.Key]string) (isMissed bool, err error) {
	f := s.fork
	for index, operation := range s.operations {
		key, out := operation.Input.(input).key, operation.Output.(output)
		isEarlier := index < f.firstLaterIndex
		isSettled, hasSurvived := f.survivingValues[out.data]
		if key.Space() != protocol.SpaceValue || out.version == 0 || isEarlier && !hasSurvived {
			continue
		}
		isReadable := values[key] == out.data
		for other, value := range values {
			isReadable = isReadable || value == out.data && strings.HasPrefix(other.Name(), kv.DisplacedPrefix+key.Name()+"/")
		}
		if !isReadable {
			return false, fmt.Errorf("%w: a returned value of key %q is gone", errUnsafe, key)
		}
		for _, later := range s.operations[f.firstLaterIndex:] {
			laterOut := later.Output.(output)
			isMissed = isMissed || isEarlier && isSettled && later.Input.(input).key == key && laterOut.isKnown && laterOut.data != out.data
		}
	}
	return isMissed, nil
}

func (s *simulation) checkFork() error {
	f := s.fork
	values, err := s.checkConvergence()
	if err != nil {
		return err
	}
	isMissed, err := s.checkReturnedValues(values)
	restoreVersion := s.nodes[0].acceptor.GetRestoreVersion()
	// Without settling, the nodes that hold the client's latest write can lack the one before it.
	isPresumptionSound := f.confirmation == noConfirmation || f.confirmation == informedClient && f.settles
	isMinority := f.rolledBackCount <= len(s.nodes)/2
	switch {
	case err != nil:
		return err
	case f.rolledBackCount == 0 || isMinority && isPresumptionSound:
		if restoreVersion > 0 {
			return errors.New("a loss was reported although most disks are intact")
		}
		return s.checkLinearizable()
	case isMissed && f.confirmation == noConfirmation:
		return fmt.Errorf("%w: the store served without a value that a disk holds", errUnsafe)
	case isMissed && restoreVersion == 0:
		return fmt.Errorf("%w: the store served without a value, and reported no loss", errUnsafe)
	case restoreVersion != f.mergedRestoreVersion:
		return fmt.Errorf("a restart after the merge raised %s to version %d", kv.RestoreKey, restoreVersion)
	}
	return nil
}

func runWithFork(seed uint64, bug defect) error {
	s := newSimulation(seed, bug)
	s.addFork()
	if s.runEvents(); s.failure != nil {
		return s.failure
	}
	if err := s.checkFork(); err != nil {
		return fmt.Errorf("%d of %d disks rolled back, confirmation %d: %w", s.fork.rolledBackCount, len(s.nodes), s.fork.confirmation, err)
	}
	return nil
}

func TestSimulationWithForks(t *testing.T) {
	expectNoFailure(t, *scheduleCount/8, func(seed uint64) error { return runWithFork(seed, noDefect) })
}

func TestSimulationFindsDefectsWithForks(t *testing.T) {
	// Each search starts at a seed that has shown the defect, which saves a minute.
	for name, test := range map[string]struct {
		bug       defect
		firstSeed uint64
	}{
		"four disks suffice without a client":   {presumesCurrentDisks, 956},
		"a chosen value is never replaced":      {keepsBothValues, 592},
		"a directory version is never replaced": {keepsBothVersions, 49},
		"an abandoned disk is discarded":        {discardsAbandonedDisk, 61},
		"an abandoned member is not reported":   {ignoresAbandonedMember, 1650},
		"the operator's flag is never checked":  {trustsOperator, 49},
	} {
		t.Run(name, func(t *testing.T) {
			expectSafetyViolation(t, func(seed uint64) error {
				err := runWithFork(test.firstSeed+seed, test.bug)
				if errors.Is(err, errUnsafe) {
					require.NoError(t, runWithFork(test.firstSeed+seed, noDefect))
				}
				return err
			})
		})
	}
}

// In this schedule a delayed pull from before a cold start arrives after it, while a presumption stands.
func TestPullFromAnEarlierGenerationReportsNoLoss(t *testing.T) {
	require.NoError(t, runWithFork(61250, noDefect))
}

// In this schedule the fourth disk claims its incarnation only after the others have recovered.
func TestLateClaimDoesNotHideARollback(t *testing.T) {
	require.NoError(t, runWithFork(68240, noDefect))
}

// An uninformed client confirms four old disks, and the lost history had a presumption too.
func TestLostPresumptionDoesNotHideARollback(t *testing.T) {
	require.NoError(t, runWithFork(77751, noDefect))
}

// In these schedules one node finishes the founding, and the others repeat it without that node, under the operator's flag.
func TestRepeatedFoundingEndsWithOneStore(t *testing.T) {
	for _, seed := range []uint64{85891, 173677, 200147} {
		require.NoError(t, runWithFork(seed, noDefect))
	}
}
