package site

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/attestation"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	workerArgument          = "run-worker"
	stoppingCommandArgument = "run-stopping-command"
	// stopMessage, as the content of the file of useWorkers, makes a worker stop itself.
	stopMessage = "stop"
	// failWritesMessage makes a worker's writes fail, after it has created a file whose name extends that file's.
	failWritesMessage = "fail writes"
)

// exitIfStoppingCommand changes the floor of the site in os.Args[2], if a test has started this binary for that. The process stops itself at its first task.
func exitIfStoppingCommand() {
	if len(os.Args) != 3 || os.Args[1] != stoppingCommandArgument {
		return
	}
	ctx := control.OfferRunner(context.Background(), func(ctx context.Context, _ []byte) ([]byte, error) {
		require.Value(0, syscall.Kill(os.Getpid(), syscall.SIGSTOP))
		<-ctx.Done()
		return nil, ctx.Err()
	})
	require.Value(control.SendCommand(ctx, &config.Site{Node: config.Node{DataDir: os.Args[2]}}, control.Command{Floor: new(21)}))
	os.Exit(0)
}

// exitIfWorker runs a task if a site has started the test binary as its worker.
func exitIfWorker() {
	if len(os.Args) != 3 || os.Args[1] != workerArgument {
		return
	}
	var err error
	switch message, readErr := os.ReadFile(os.Args[2]); {
	case string(message) == stopMessage:
		require.Value(0, syscall.Setpgid(0, 0)) // The kernel sends SIGHUP to a process group that is orphaned while a member is stopped.
		err = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
		time.Sleep(testTimeout)
	case string(message) == failWritesMessage:
		require.Value(0, os.WriteFile(fmt.Sprint(os.Args[2], ".", os.Getpid()), nil, 0o600))
		require.Value(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{}))
		err = versions.RunWorker(context.Background(), os.Stdin, os.Stdout)
	case readErr == nil:
		err = fmt.Errorf("%s", message)
	default:
		err = versions.RunWorker(context.Background(), os.Stdin, os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	os.Exit(0)
}

// useWorkers gives the sites that start later a worker for every task. After the returned function, each worker fails.
func (n *testNetwork) useWorkers() (breakWorkers func()) {
	messagePath := filepath.Join(n.t.TempDir(), "failure")
	n.workerArguments = []string{workerArgument, messagePath}
	return func() { require.NoError(n.t, os.WriteFile(messagePath, []byte("fatal error: out of memory"), 0o600)) }
}

func (n *testNetwork) attestQuery(queryID, profileKey string) ([]attestation.SentPacket, error) {
	request := wire.AttestationRequest{QueryHash: wire.NewQueryHash(queryID), ProfileKey: profileKey, CreatedAt: time.Now().Unix()}
	signed, err := wire.Call[wire.SignedStatement](n.t.Context(), n.getConn("c0"), wire.KindAttest, request)
	var statement attestation.Statement
	if err == nil {
		err = wire.Unmarshal(signed.Statement, &statement)
	}
	return statement.Packets, err
}

func TestWorkersRebuildUnderBothDefinitionsAndRepeatTheRebuilds(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.useWorkers()
	n.importCases(formatCases(20))
	snapshot := n.takeSnapshot()
	s := n.startSite()
	n.sendCommand(control.Command{Floor: new(21)})
	n.expectPatientCount(getGroupKey(0), 0)
	active, proposed := n.proposeTherapies("platinum\n")
	published := n.readRegistration().EvidenceVersion
	s.stop()

	n.restoreSnapshot(snapshot)
	n.startSite()
	n.requestPacket(active, 0, 0)
	n.requestPacket(proposed, 0, 0)
	require.Equal(t, n.sendCommand(control.Command{}).EvidenceVersion, published)
}

func TestSiteDefersRequestsUntilACommandReplacesItsFailedWorker(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	breakWorkers := n.useWorkers()
	n.importCases(formatCases(40))
	s := n.startSite()
	conn := n.getConn("c0")
	breakWorkers()
	withdrawn := []string{getPatientID(0, 0), getPatientID(0, 1), getPatientID(0, 2)}
	if _, err := versions.Withdraw(t.Context(), n.cfg, withdrawn, false); err == nil || !strings.Contains(err.Error(), "out of memory") {
		t.Fatalf("the withdrawal returned %v, expected the worker's error", err)
	}
	replies := n.startRequest(testRequest{profileKey: getGroupKey(0)})
	require.WaitUntil(t, testTimeout, "the site defers the request", func() bool { return n.deferralCount.Load() > 0 })
	if len(replies) > 0 || s.checkReadiness() == nil {
		t.Errorf("the site has sent %d replies and its readiness is %v, expected no reply and an error", len(replies), s.checkReadiness())
	}

	require.Value(control.SendCommand(versions.OfferProcess(t.Context(), n.cfg), n.cfg, control.Command{}))
	n.expectPatientCount(getGroupKey(0), 37)
	require.NoError(t, conn.Err())
}

func TestSiteWithAFailingWorkerGoesOfflineAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	breakWorkers := n.useWorkers()
	n.clockOffset = new(atomic.Int64)
	n.importCases(formatCases(40))
	s := n.startSite()
	breakWorkers()
	if _, err := control.SendCommand(t.Context(), n.cfg, control.Command{Floor: new(41)}); err == nil {
		t.Fatal("the command succeeded without a rebuild")
	}
	n.clockOffset.Store(int64(workerDeferralTimeout))
	require.WaitUntil(t, testTimeout, "the stream is closed", func() bool { return n.getConn("c0") == nil })
	s.stop()

	s = n.launchSite(n.cfg, nil)
	require.WaitUntil(t, testTimeout, "the site reports the failure", func() bool { return strings.Contains(fmt.Sprint(s.checkReadiness()), "out of memory") })
	require.Value(control.SendCommand(versions.OfferProcess(t.Context(), n.cfg), n.cfg, control.Command{}))
	require.WaitUntil(t, testTimeout, "the site is ready", func() bool { return s.checkReadiness() == nil })
	n.expectPatientCount(getGroupKey(0), 0)
}

func TestWorkerTakesOverTheTaskOfAnInterruptedCommand(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.useWorkers()
	n.importCases(formatCases(40))
	n.startSite()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	ctx = control.OfferRunner(ctx, func(context.Context, []byte) ([]byte, error) {
		interrupt()
		return nil, context.Canceled
	})
	_, _ = control.SendCommand(ctx, n.cfg, control.Command{Floor: new(41)}) // It can return the result or the interruption.
	require.Equal(t, ctx.Err(), context.Canceled)
	require.Equal(t, n.sendCommand(control.Command{}).EvidenceVersion, 2)
	n.expectPatientCount(getGroupKey(0), 0)
}

func TestWorkerRepeatsATaskThatFailsInTheCommand(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.useWorkers()
	n.importCases(formatCases(40))
	n.startSite()
	conn := n.getConn("c0")
	withoutEvidence := *n.cfg
	withoutEvidence.DataDir = t.TempDir()
	status := require.Value(control.SendCommand(versions.OfferProcess(t.Context(), &withoutEvidence), n.cfg, control.Command{Floor: new(41)}))
	require.Equal(t, status.EvidenceVersion, 2)
	n.expectPatientCount(getGroupKey(0), 0)
	require.NoError(t, conn.Err())
}

func TestSiteAcceptsWithdrawalsWhileACommandIsStopped(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.useWorkers()
	n.importCases(formatCases(40))
	n.startSite()
	command := exec.CommandContext(t.Context(), require.Value(os.Executable()), stoppingCommandArgument, n.cfg.DataDir)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // The kernel sends SIGHUP to a process group that is orphaned while a member is stopped.
	require.NoError(t, command.Start())
	var waitStatus syscall.WaitStatus
	require.Value(syscall.Wait4(command.Process.Pid, &waitStatus, syscall.WUNTRACED, nil))
	require.Equal(t, waitStatus.Exited(), false)

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout+time.Minute)
	defer cancel()
	require.Value(versions.Withdraw(ctx, n.cfg, []string{getPatientID(0, 0), getPatientID(0, 1), getPatientID(0, 2)}, false))
	n.expectPatientCount(getGroupKey(0), 37)
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	require.NoError(t, command.Wait())
}

func TestSiteReplacesAStoppedWorker(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.useWorkers()
	n.workerSilenceTimeout = 2 * time.Second
	n.importCases(formatCases(40))
	n.startSite()
	messagePath := n.workerArguments[1]
	require.NoError(t, os.WriteFile(messagePath, []byte(stopMessage), 0o600))
	_, err := control.SendCommand(t.Context(), n.cfg, control.Command{Floor: new(41)})
	require.ErrorContains(t, err, control.ErrTaskTimeout.Error())
	require.NoError(t, os.Remove(messagePath))
	require.WaitUntil(t, 2*testTimeout, "another worker has applied the floor", func() bool { return n.readRegistration().EvidenceVersion == 2 })
}

func TestFailedWriteDelaysTheNextWorker(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.useWorkers()
	n.importCases(formatCases(40))
	n.startSite()
	messagePath := n.workerArguments[1]
	require.NoError(t, os.WriteFile(messagePath, []byte(failWritesMessage), 0o600))
	_, err := control.SendCommand(t.Context(), n.cfg, control.Command{Floor: new(41)})
	require.ErrorContains(t, err, syscall.EFBIG.Error())
	if workerCount := len(require.Value(filepath.Glob(messagePath + ".*"))); workerCount >= commandAttemptCount {
		t.Errorf("the site started %d workers, expected fewer than the command's %d attempts", workerCount, commandAttemptCount)
	}
	require.WaitUntil(t, testTimeout, "the stream is closed", func() bool { return n.getConn("c0") == nil })
	require.Equal(t, require.Value(control.SendCommand(versions.OfferProcess(t.Context(), n.cfg), n.cfg, control.Command{})).EvidenceVersion, 2)
}

func TestShutdownDuringARebuildForfeitsNothing(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.useWorkers()
	n.importCases(formatCases(40))
	s := n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
	// Cancelling only this context orders the end of the reconciliation before the rest of the shutdown.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cancelAndStart := func(start func()) {
		cancel()
		start()
	}
	require.ErrorContains(t, s.site.reconcile(ctx, func(current *control.Settings) error {
		current.Withdrawn = []uint64{1}
		return s.site.versions.UseWorkers(versions.WorkerOptions{Arguments: n.workerArguments}, n.network, cancelAndStart)
	}), context.Canceled.Error())
	s.streams.update(func() {
		if s.streams.attachRequest == nil {
			t.Error("the site closed its streams, expected them to stay open for the return of the block")
		}
	})
	s.stop()
	require.Equal(t, n.startSite().getBudget().Forfeited, 0)
}

func TestAttestationOpensOnlyAnEarlierVersionAndOnlyInAWorker(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	breakWorkers := n.useWorkers()
	n.importCases(formatCases(40))
	n.startSite()
	askGroup := func(queryID string) {
		n.awaitReply(n.startRequest(testRequest{profileKey: getGroupKey(0), queryID: queryID}))
	}
	askGroup("earlier")
	served := require.Value(n.attestQuery("earlier", getGroupKey(0)))
	n.importCases(formatCases(50))
	askGroup("current")
	if archived := require.Value(n.attestQuery("earlier", getGroupKey(0))); len(served) != 1 || len(served[0].Digests) == 0 || !reflect.DeepEqual(archived, served) {
		t.Errorf("the worker gave %+v and the served version %+v, expected the same digests of one packet", archived, served)
	}

	breakWorkers()
	require.Equal(t, len(require.Value(n.attestQuery("current", getGroupKey(0)))[0].Digests), 1)
	if packets, err := n.attestQuery("earlier", getGroupKey(0)); err == nil {
		t.Errorf("the site attested %+v without a worker, expected an error", packets)
	}
	n.expectPatientCount(getGroupKey(0), 50)
}
