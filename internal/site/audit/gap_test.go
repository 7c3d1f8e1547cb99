package audit

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

// damageRandomFile removes, truncates or corrupts one file in directory.
func damageRandomFile(t *testing.T, random *rand.Rand, directory string) {
	entries := require.Value(os.ReadDir(directory))
	path, offset := filepath.Join(directory, entries[random.IntN(len(entries))].Name()), 19+random.Int64N(300)
	file := require.Value(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	switch random.IntN(3) {
	case 0:
		require.NoError(t, os.Remove(path))
	case 1:
		require.NoError(t, file.Truncate(offset))
	default:
		require.Value(file.WriteAt([]byte("damage"), offset))
	}
}

func TestEveryLostReplayLiesInAGap(t *testing.T) {
	lostCount := 0
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			var sendTimes []time.Time
			// Each start uses the newest of these disks, or a random one. The first is empty.
			disks := []string{t.TempDir()}
			copyDisk := func(source string) string {
				target := t.TempDir()
				require.NoError(t, os.CopyFS(target, os.DirFS(source)))
				return target
			}
			for epoch := uint64(1); epoch <= 6; epoch++ {
				source := disks[min(random.IntN(3*len(disks)), len(disks)-1)]
				directory := copyDisk(source)
				if source != disks[0] && random.IntN(2) == 0 {
					damageRandomFile(t, random, directory)
				}
				log := require.Value(OpenLog(directory))
				log.RecordAcquiredEpoch(time.Now(), epoch)
				for index := range 4 {
					time.Sleep(time.Minute)
					recordReplay(log, time.Now())
					if sendTimes = append(sendTimes, time.Now()); index == 2 && epoch%2 == 1 {
						disks = append(disks, copyDisk(directory))
					}
				}
				replays, gaps := readEvents(t, directory, true, KindReplay), readEvents(t, directory, true, KindGap)
				for _, sendTime := range sendTimes {
					if slices.ContainsFunc(replays, func(replay Event) bool { return replay.Time.Equal(sendTime) }) {
						continue
					}
					lostCount++
					if !slices.ContainsFunc(gaps, func(gap Event) bool { return gap.MissingSince.Before(sendTime) && !gap.Time.Before(sendTime) }) {
						t.Errorf("seed %d, epoch %d: the replay of %v is in none of %+v", seed, epoch, sendTime, gaps)
					}
				}
				require.NoError(t, log.Close())
				disks = append(disks, directory)
			}
		})
	}
	if lostCount == 0 {
		t.Error("no replay was lost, so no gap was checked")
	}
}

func TestPowerLossExportsItsInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, survivingDisk := t.TempDir(), t.TempDir()
		log := require.Value(OpenLog(directory))
		defer log.Close()
		log.RecordAcquiredEpoch(time.Now(), 1)
		for range 2 {
			time.Sleep(time.Minute)
			recordReplay(log, time.Now())
		}
		require.NoError(t, os.Remove(log.stagingPath))
		require.NoError(t, os.CopyFS(survivingDisk, os.DirFS(directory)))
		time.Sleep(time.Hour)
		restarted := require.Value(OpenLog(survivingDisk))
		defer restarted.Close()
		restarted.RecordAcquiredEpoch(time.Now(), 2)

		var output strings.Builder
		writer := NewCSVWriter(&output)
		require.Value(ReadLog(survivingDisk, true, nil, writer.WriteEvent))
		require.NoError(t, writer.Flush())
		expected := fmt.Sprintf("2000-01-01T01:02:00.000Z,gap,,,,,,,,%q,2000-01-01T00:00:55.000Z\n", causeUncleanEnd)
		if rows := slices.Collect(strings.Lines(output.String())); len(rows) != 3 || rows[2] != expected {
			t.Errorf("got %q, expected the header, one replay and %q", rows, expected)
		}
	})
}

// The log is that of a process that resumed from a memory snapshot before the original's next swap, and so lacks the original's later replays.
func TestSuspectedResumeIsAGapFromTheLastContact(t *testing.T) {
	directory, contactTime, resumeTime := t.TempDir(), testTime.Add(time.Hour), testTime.Add(2*time.Hour)
	log := require.Value(OpenLog(directory))
	defer log.Close()
	log.RecordSuspectedResume(testTime) // the first stream of a start
	log.RecordAcquiredEpoch(testTime, 1)
	recordReplay(log, testTime)
	recordReplay(log, resumeTime) // a request that the snapshot held
	for range 3 {
		log.RecordSuspectedResume(contactTime)
	}
	recordReplay(log, resumeTime)
	gaps := readEvents(t, directory, true, KindGap)
	if len(gaps) != 1 || !gaps[0].MissingSince.Equal(contactTime.Add(-gapMargin)) || !gaps[0].Time.Equal(resumeTime) {
		t.Errorf("got the gaps %+v, expected one from %v to %v", gaps, contactTime, resumeTime)
	}
}

func TestZeroedLastFrameIsAGap(t *testing.T) {
	directory := t.TempDir()
	log := require.Value(OpenLog(directory))
	log.RecordAcquiredEpoch(testTime, 1)
	require.NoError(t, log.Flush())
	path := slices.DeleteFunc(require.Value(filepath.Glob(filepath.Join(directory, "*"))), func(path string) bool { return path == log.stagingPath })[0]
	withFirstFrame := require.Value(os.ReadFile(path))
	recordReplay(log, testTime)
	require.NoError(t, log.Close())
	require.NoError(t, os.WriteFile(path, withFirstFrame, 0o600)) // A segment is extended with zeros.
	log = require.Value(OpenLog(directory))
	defer log.Close()
	log.RecordAcquiredEpoch(testTime, 2)
	if replays, gaps := readEvents(t, directory, true, KindReplay), readEvents(t, directory, true, KindGap); len(replays) != 0 || len(gaps) != 1 {
		t.Errorf("got the replays %+v and the gaps %+v, expected only one gap", replays, gaps)
	}
}

func TestKnownIssuePowerLossDropsReplayRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, writer := newMemoryLog(t)
		defer log.Close()
		require.Equal(t, recordReplay(log, time.Now()), true)
		durableRowCount := 0
		writer.visitReplays(t, func(*Event) { durableRowCount++ })
		require.KnownIssue(t, durableRowCount, 1, 0)
	})
}
