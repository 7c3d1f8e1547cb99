package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/site/segment"
	"tolvera.example/oncopool/internal/testbed/require"
)

const childDirectoryVariable = "ONCOPOOL_TEST_AUDIT_DIRECTORY"

// replayUntilKilled writes the query hash of each accepted replay to standard output, in place of its packet.
func replayUntilKilled(directory string) {
	log := require.Value(OpenLog(directory))
	for range 2 {
		go func() {
			var references [256]Reference
			for {
				var hash [16]byte
				binary.LittleEndian.PutUint64(hash[:], rand.Uint64())
				if recordOneReplay(log, time.Now(), &hash, hash[1:2], &references[hash[0]], func() Release { return Release{Profile: fmt.Sprint(hash[0])} }) {
					require.Value(os.Stdout.Write(hash[:]))
				}
			}
		}()
	}
	for { // exposes every step of a flush to the kill
		if err := log.Flush(); err != nil {
			panic(err)
		}
	}
}

func TestKillLosesNoSentReplay(t *testing.T) {
	if directory := os.Getenv(childDirectoryVariable); directory != "" {
		replayUntilKilled(directory)
	}
	directory := t.TempDir()
	var sentHashes []byte
	for killIndex := range 20 {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.Stderr = append(os.Environ(), childDirectoryVariable+"="+directory), os.Stderr
		output := require.Value(child.StdoutPipe())
		require.NoError(t, child.Start())
		beforeKill := make([]byte, 16*(1+20*killIndex*killIndex))
		require.Value(io.ReadFull(output, beforeKill))
		require.NoError(t, child.Process.Kill())
		sentHashes = append(append(sentHashes, beforeKill...), require.Value(io.ReadAll(output))...)
		require.ErrorContains(t, child.Wait(), "killed")

		rowCountByHash := map[[16]byte]int{}
		for _, event := range readEvents(t, directory, false, KindReplay) {
			if event.Profile == fmt.Sprint(event.QueryHash[0]) && event.Requester == string(event.QueryHash[1:2]) {
				rowCountByHash[event.QueryHash]++
			}
		}
		for offset := 0; offset < len(sentHashes); offset += 16 {
			if rowCount := rowCountByHash[[16]byte(sentHashes[offset:])]; rowCount != 1 {
				t.Fatalf("after kill %d, replay %d of %d has %d rows, expected 1", killIndex, offset/16, len(sentHashes)/16, rowCount)
			}
		}
	}
}

// A write to a closed file fails, as one does on a full disk.
func TestStagingFaultRefusesTheReplayAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		log := require.Value(OpenLog(directory))
		defer log.Close()
		recordReplay(log, testTime)
		require.NoError(t, log.staging.file.Close())
		if recordReplay(log, testTime) {
			t.Error("a replay that was not staged was accepted")
		}
		require.ErrorContains(t, log.GetError(), "staging file")
		time.Sleep(maxSyncDelay)
		recordReplay(log, testTime)
		if count := len(readEvents(t, directory, true, KindReplay)); count != 2 {
			t.Errorf("got %d replays, expected 2", count)
		}
	})
}

func TestStartOnAFullDiskKeepsTheStagedReplays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		killed, _ := newMemoryLog(t)
		recordReplay(killed, testTime)
		writer := &memoryWriter{segments: make([][][]byte, 1), appendErr: errors.New("no space left")}
		log := newLog(writer, killed.stagingPath, require.Value(readStagedFrames(killed.stagingPath)))
		time.Sleep(time.Minute)
		if recordReplay(log, testTime) || len(readEvents(t, filepath.Dir(log.stagingPath), false, KindReplay)) != 1 {
			t.Error("a replay was accepted, or the staged one was discarded")
		}
		writer.setErrors(nil, nil)
		time.Sleep(maxSyncDelay)
		recordReplay(log, testTime)
		require.NoError(t, log.Close())
		replayCount := 0
		if writer.visitReplays(t, func(*Event) { replayCount++ }); replayCount != 2 {
			t.Errorf("got %d replays, expected 2", replayCount)
		}
	})
}

func TestStagingHoldsTheUnwrittenFrameAndTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _ := newMemoryLog(t)
		recordReplay(log, testTime)
		log.endFrame()
		recordReplay(log, testTime)
		if count := len(readEvents(t, filepath.Dir(log.stagingPath), false, KindReplay)); count != 2 {
			t.Errorf("got %d staged replays, expected 2", count)
		}
	})
}

type hookedWriter struct {
	*memoryWriter
	onAppend func()
}

func (w hookedWriter) Append(payload []byte) error {
	w.onAppend()
	return w.memoryWriter.Append(payload)
}

// The flush has found an open staging file, and then takes the frame whose timer would have caused the next flush.
func TestStagingFaultDuringAFlushRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, writer := newMemoryLog(t)
		defer log.Close()
		writer.setErrors(errors.New("no space left"), nil)
		recordReplay(log, testTime)
		require.ErrorContains(t, log.Flush(), "no space left")
		log.RecordAcquiredEpoch(testTime, 1)
		log.flushMutex.Lock()
		log.writer = hookedWriter{writer, sync.OnceFunc(func() {
			require.NoError(t, log.staging.file.Close())
			log.RecordRaisedEpoch(testTime, 2)
		})}
		log.flushMutex.Unlock()
		writer.setErrors(nil, nil)
		time.Sleep(time.Minute)
		require.NoError(t, log.GetError())
	})
}

func TestPartOfAStagedFrameBeforeTheNextIsAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _ := newMemoryLog(t)
		recordReplay(log, testTime)
		partialFrame := slices.Clone(log.buffer)
		recordReplay(log, testTime)
		log.endFrame()
		recordReplay(log, testTime)
		directory := t.TempDir()
		restored := newLog(require.Value(segment.Create(directory)), filepath.Join(directory, StagingFileName), [][]byte{partialFrame, log.buffer})
		require.NoError(t, restored.Close())
		replays, gaps := readEvents(t, directory, false, KindReplay), readEvents(t, directory, false, KindGap)
		if len(replays) != 1 || len(gaps) != 1 || gaps[0].Action != causeMissingFrames {
			t.Errorf("got %+v and %+v, expected one replay and one gap", replays, gaps)
		}
	})
}

func TestCopyOfStagingHoldsBothFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _ := newMemoryLog(t)
		recordReplay(log, testTime)
		log.endFrame()
		recordReplay(log, testTime)
		file := require.Value(os.Create(filepath.Join(t.TempDir(), StagingFileName)))
		require.NoError(t, errors.Join(CopyStaging(file, log.stagingPath), file.Close()))
		if count := len(readEvents(t, filepath.Dir(file.Name()), false, KindReplay)); count != 2 {
			t.Errorf("got %d replays, expected 2", count)
		}
	})
}

func TestBlockedSyncIsReportedAndBlocksNoReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, writer := newMemoryLog(t)
		writer.syncDuration = time.Minute
		recordReplay(log, testTime)
		time.Sleep(maxSyncDelay + flushTimeout)
		if !errors.Is(log.GetError(), errFlushTimeout) || !recordReplay(log, testTime) {
			t.Errorf("got %v, expected errFlushTimeout and an accepted replay", log.GetError())
		}
		log.timer.Stop() // a second Flush would wait for a mutex, which stops the fake clock
		time.Sleep(time.Minute)
		require.NoError(t, log.GetError())
	})
}

// blockedFile blocks each write until isResumed is closed, as a frozen file system does.
type blockedFile struct {
	stagingFile
	isResumed chan struct{}
}

func (f blockedFile) WriteAt(data []byte, offset int64) (int, error) {
	<-f.isResumed
	return f.stagingFile.WriteAt(data, offset)
}

func TestBlockedStagingFileRefusesTheReplayAndBlocksNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		log, isResumed := require.Value(OpenLog(directory)), make(chan struct{})
		defer log.Close()
		time.Sleep(maxSyncDelay)
		log.flushMutex.Lock() // Flush blocks on that file system too.
		log.timer.Stop()
		log.syncDelay = time.Hour
		log.staging.file = blockedFile{log.staging.file, isResumed}
		start := time.Now()
		isAccepted := recordReplay(log, testTime) || recordReplay(log, testTime.Add(time.Second))
		log.RecordAction(testTime, "officer", "mode paused")
		if err := log.GetError(); isAccepted || !errors.Is(err, errStagingTimeout) || time.Since(start) > time.Second {
			t.Errorf("after %v a replay is accepted: %t, and the error is %v; expected refusals and a timeout within 1 s", time.Since(start), isAccepted, err)
		}
		log.flushMutex.Unlock()
		require.NoError(t, log.Flush())
		recordReplay(log, testTime)
		close(isResumed)
		synctest.Wait()
		if replays, actions := readEvents(t, directory, true, KindReplay), readEvents(t, directory, true, KindAction); len(replays) != 1 || len(actions) != 1 {
			t.Errorf("got the replays %+v and the actions %+v, expected one of each", replays, actions)
		}
	})
}
