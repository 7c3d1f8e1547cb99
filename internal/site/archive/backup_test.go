package archive

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/segment"
	"tolvera.example/oncopool/internal/testbed/require"
)

// hookWriter calls beforeWrite before each Write.
type hookWriter struct {
	io.Writer
	beforeWrite func()
}

func (w hookWriter) Write(data []byte) (int, error) {
	w.beforeWrite()
	return w.Writer.Write(data)
}

func (hookWriter) Close() error { return nil }

func TestBackupOfAGrowingSegmentHasNoGap(t *testing.T) {
	dataDirectory, restoredDirectory := t.TempDir(), filepath.Join(t.TempDir(), "restored")
	journal, err := segment.Create(filepath.Join(dataDirectory, datadir.LedgerDirectoryName))
	require.NoError(t, err)
	defer journal.Close()
	require.NoError(t, journal.Append([]byte("before the backup")))

	var content bytes.Buffer
	archive, isAppended := zip.NewWriter(&content), false
	archive.RegisterCompressor(zip.Deflate, func(output io.Writer) (io.WriteCloser, error) {
		return hookWriter{output, func() {
			if !isAppended {
				isAppended = true
				require.NoError(t, journal.Append(bytes.Repeat([]byte("a"), 40<<10)))
			}
		}}, nil
	})
	require.NoError(t, addToArchive(archive, dataDirectory, datadir.LedgerDirectoryName+"/0000000001.log"))
	require.NoError(t, archive.Close())

	reader, err := zip.NewReader(bytes.NewReader(content.Bytes()), int64(content.Len()))
	require.NoError(t, err)
	reader.RegisterDecompressor(zip.Deflate, io.NopCloser)
	require.NoError(t, os.CopyFS(restoredDirectory, reader))
	frameCount := 0
	damagedPaths, err := segment.Read(filepath.Join(restoredDirectory, datadir.LedgerDirectoryName), func([]byte) error { frameCount++; return nil })
	if err != nil || len(damagedPaths) > 0 || frameCount != 1 || !isAppended {
		t.Errorf("restored %d frames, expected 1; damage %q, error %v", frameCount, damagedPaths, err)
	}
}

// recordReplays records up to 1,000 replays per second, 30% of them of a release that the segment has not defined.
// The query hash holds the number that is also the release's profile. Each replay takes one from remainingCount.
func recordReplays(ctx context.Context, auditLog *audit.Log, remainingCount *atomic.Int64) {
	references := []*audit.Reference{{}}
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if remainingCount.Add(-1) < 0 {
			continue
		}
		index := rand.N(len(references))
		if rand.N(10) < 3 {
			index, references = len(references), append(references, &audit.Reference{})
		}
		var queryHash [16]byte
		binary.BigEndian.PutUint64(queryHash[:], uint64(index))
		replays := []audit.Replay{{QueryHash: queryHash, Requester: []byte("requester"), Reference: references[index]}}
		auditLog.RecordReplays(time.Now(), replays, func(int) audit.Release { return audit.Release{Profile: fmt.Sprint(index)} })
	}
}

func TestBackupOfRunningSiteHasReadableAuditLog(t *testing.T) {
	cfg := &config.Site{}
	cfg.DataDir = t.TempDir()
	auditLog := require.Value(audit.OpenLog(filepath.Join(cfg.DataDir, datadir.AuditDirectoryName)))
	defer auditLog.Close()
	auditLog.RecordAcquiredEpoch(time.Now(), 1)
	ctx, cancel := context.WithCancel(t.Context())
	var replays sync.WaitGroup
	defer replays.Wait()
	defer cancel()
	var remainingCount atomic.Int64
	replays.Go(func() { recordReplays(ctx, auditLog, &remainingCount) })

	restoredDirectory := filepath.Join(t.TempDir(), "restored")
	for range 100 {
		// Without a limit per backup, the log grows with the time to read it: exponentially, on a slow machine.
		remainingCount.Store(100)
		var archive bytes.Buffer
		require.NoError(t, writeArchive(ctx, cfg, &archive))
		require.NoError(t, os.RemoveAll(restoredDirectory))
		require.NoError(t, os.CopyFS(restoredDirectory, require.Value(zip.NewReader(bytes.NewReader(archive.Bytes()), int64(archive.Len())))))
		require.Value(audit.ReadLog(filepath.Join(restoredDirectory, datadir.AuditDirectoryName), true, nil, func(event *audit.Event) error {
			if event.Kind != audit.KindReplay || event.Profile != fmt.Sprint(binary.BigEndian.Uint64(event.QueryHash[:])) {
				t.Fatalf("got %+v, expected no gap, and a replay whose profile is in its query hash", event)
			}
			return nil
		}))
	}
}

func TestBackupKeepsAPauseWhoseMarkerIsRemovedDuringTheCopy(t *testing.T) {
	cfg := &config.Site{}
	cfg.DataDir = t.TempDir()
	markerPath, incompressible := filepath.Join(cfg.DataDir, datadir.PauseFileName), make([]byte, 256<<10)
	require.Value(rand.NewChaCha8([32]byte{}).Read(incompressible))
	require.NoError(t, os.WriteFile(filepath.Join(cfg.DataDir, datadir.CheckpointFileName), incompressible, 0o600))
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	var content bytes.Buffer
	require.NoError(t, writeArchive(t.Context(), cfg, hookWriter{&content, func() { require.NoError(t, os.RemoveAll(markerPath)) }}))
	require.Value(require.Value(zip.NewReader(bytes.NewReader(content.Bytes()), int64(content.Len()))).Open(datadir.PauseFileName))
}
