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
