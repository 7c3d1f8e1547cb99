package site

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

// blockFile replaces a file of data_dir with a FIFO, so that opening it blocks until the test ends.
func (n *testNetwork) blockFile(name string) {
	path := filepath.Join(n.cfg.DataDir, name)
	// The site may remove the file, so the blocked calls are released through a second name.
	require.NoError(n.t, errors.Join(syscall.Mkfifo(path+"-link", 0o600), os.Link(path+"-link", path+"-new"), os.Rename(path+"-new", path)))
	n.t.Cleanup(func() {
		require.NoError(n.t, os.RemoveAll(path))
		require.NoError(n.t, require.Value(os.OpenFile(path+"-link", os.O_RDWR, 0)).Close())
	})
}

// blockSettingsFile blocks that file just before the next call of kind on the settings register, and then closes the result.
func (n *testNetwork) blockSettingsFile(kind transport.Kind) <-chan struct{} {
	isBlocked := make(chan struct{})
	n.interceptCall.Store(new(func(_ string, call transport.Call, payload []byte, execute func()) {
		if call.Kind == kind && strings.Contains(string(payload), "settings") && n.interceptCall.Swap(nil) != nil {
			n.blockFile(datadir.SettingsFileName)
			defer close(isBlocked)
		}
		execute()
	}))
	return isBlocked
}

// blockReconciliation returns when a reconciliation has read the store, and is about to block on the disk.
func (n *testNetwork) blockReconciliation() {
	isBlocked := n.blockSettingsFile(wire.KindReadRegister)
	go func() { _, _ = control.SendCommand(n.t.Context(), n.cfg, control.Command{}) }()
	<-isBlocked
	time.Sleep(100 * time.Millisecond) // for the store's reply
}

func TestPauseReachesTheStoreWhileAReconciliationIsBlocked(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	n.blockReconciliation()
	n.blockFile(datadir.PauseFileName)
	n.sendCommand(control.Command{Mode: control.ModePaused})
	stored, _, err := newSettingsRegister(s.streams, require.Value(n.cfg.ReadSecret())).Load(t.Context())
	if err != nil || stored.Mode != control.ModePaused {
		t.Errorf("the store has mode %q (error %v), expected a pause", stored.Mode, err)
	}
}

func TestStoppingSiteClosesItsStreamsWhileTheDiskIsBlocked(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	n.blockReconciliation()
	go s.stop()
	require.WaitUntil(t, testTimeout, "the stream is closed", func() bool { return n.getConn("c0") == nil })
}

func TestSiteStopsAnsweringIfTheDiskBlocksAWithdrawal(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.syncPath = func(string) error {
		<-t.Context().Done()
		return nil
	}
	n.importCases(formatCases(40))
	n.startSite()
	n.blockSettingsFile(wire.KindSwapRegister)
	go func() { _, _ = versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0)}, false) }()
	require.WaitUntil(t, testTimeout, "the stream is detached", func() bool { return n.getConn("c0") == nil })
}

func TestSiteReportsALongLoad(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	path := require.Value(filepath.Glob(filepath.Join(n.cfg.DataDir, "evidence", "*.evidence")))[0]
	require.NoError(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)))
	n.launchSite(n.cfg, nil)
	require.WaitUntil(t, testTimeout, "the site reports its load", func() bool { return n.loadingCount.Load() > 0 })
	writer := require.Value(os.OpenFile(path, os.O_RDWR, 0))
	require.NoError(t, errors.Join(os.Remove(path), writer.Close()))
}

func TestSiteAnnouncesItsStop(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(3))
	s := n.startSite()
	var isAnnounced atomic.Bool
	n.interceptCall.Store(new(func(_ string, call transport.Call, _ []byte, execute func()) {
		if call.Kind == wire.KindStopping {
			isAnnounced.Store(true)
		}
		execute()
	}))
	s.stop()
	require.WaitUntil(t, testTimeout, "a relay has the announcement", isAnnounced.Load)
}
