package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/testbed/require"
)

func openTestDatabase(t *testing.T, disk vfs.FS, cacheBytes int64) *database {
	d, err := openDatabase(Options{FileSystem: disk, Logger: slog.New(slog.DiscardHandler), CacheBytes: cacheBytes}, "/data", createIfMissing)
	require.NoError(t, err)
	d.filter.startLoading(d)
	return d
}

func formatHeaderKey(index int) []byte { return fmt.Appendf(nil, "%c%d", acceptor.PrefixHeader, index) }

// Each Apply writes a few headers and a counter. After a power loss, the database must equal
// the state after some Apply that is no earlier than the last sync.
func TestDatabaseLosesOnlyASuffixOfTheUnsyncedWrites(t *testing.T) {
	const keyCount = 3000
	random, counterKey := rand.New(rand.NewPCG(1, 1)), []byte("v")
	disk := vfs.NewCrashableMem()
	var history [][]acceptor.Write
	syncedCount := 0
	for range 12 {
		d := openTestDatabase(t, disk, 1<<20)
		appliedCount := 0
		if counter := d.Get(counterKey); counter != nil {
			_, err := fmt.Sscan(string(counter), &appliedCount)
			require.NoError(t, err)
		}
		if appliedCount < syncedCount {
			t.Fatalf("%d of %d synced calls of Apply survived", appliedCount, syncedCount)
		}
		history = history[:appliedCount]
		expected := map[string][]byte{}
		for _, writes := range history {
			for _, write := range writes {
				expected[string(write.Key)] = write.Value
			}
		}
		checkKey := func(key []byte) {
			if actual := d.Get(key); !bytes.Equal(actual, expected[string(key)]) {
				t.Fatalf("after %d calls of Apply, key %q has value %q, expected %q", len(history), key, actual, expected[string(key)])
			}
		}
		for index := range keyCount {
			checkKey(formatHeaderKey(index))
		}
		for range random.IntN(maxJournaledHeaderCount) {
			counter := fmt.Append(nil, len(history)+1)
			writes := []acceptor.Write{{Key: counterKey, Value: counter}}
			for range random.IntN(5) {
				writes = append(writes, acceptor.Write{Key: formatHeaderKey(random.IntN(keyCount)), Value: counter})
			}
			d.Apply(writes)
			history = append(history, writes)
			for _, write := range writes {
				expected[string(write.Key)] = write.Value
			}
			checkKey(formatHeaderKey(random.IntN(2 * keyCount)))
			switch random.IntN(400) {
			case 0:
				d.sync()
				syncedCount = len(history)
			case 1, 2, 3:
				checkKey(counterKey)
			case 4, 5:
				d.GetLastKey([]byte{acceptor.PrefixHeader}, []byte{acceptor.PrefixHeader + 1})
			}
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})

		scanned := map[string][]byte{}
		d.Scan([]byte{acceptor.PrefixHeader}, []byte{0xff}, func(key, value []byte) bool {
			if key[0] != prefixJournal {
				scanned[string(key)] = bytes.Clone(value)
			}
			return true
		})
		if !maps.EqualFunc(scanned, expected, bytes.Equal) {
			t.Fatalf("Scan returned %d keys that differ from the %d written", len(scanned), len(expected))
		}
		require.NoError(t, d.close())
	}
}

// Each poll of a follow-up scans the headers. Every read would sort the memtable's range tombstones again after each new one.
func TestScansOfHeadersWriteNoRangeTombstone(t *testing.T) {
	d := openTestDatabase(t, vfs.NewMem(), 1<<20)
	for index := range 10 {
		key := formatHeaderKey(index)
		d.Apply([]acceptor.Write{{Key: key, Value: []byte{1}}})
		if last := d.GetLastKey([]byte{acceptor.PrefixHeader}, []byte{acceptor.PrefixHeader + 1}); !bytes.Equal(last, key) {
			t.Fatalf("the last key is %q, expected %q", last, key)
		}
	}
	require.NoError(t, d.pebble.Flush())
	levels, err := d.pebble.SSTables(pebble.WithProperties())
	require.NoError(t, err)
	for _, table := range slices.Concat(levels...) {
		if count := table.Properties.NumRangeDeletions; count > 0 {
			t.Errorf("table %s has %d range tombstones, expected none", table.FileNum, count)
		}
	}
	require.NoError(t, d.close())
}

func TestHeaderFilterHidesNoKeyOfAnEarlierRun(t *testing.T) {
	const keyCount = 5000
	disk := vfs.NewMem()
	d := openTestDatabase(t, disk, 1<<20)
	for index := range keyCount {
		d.Apply([]acceptor.Write{{Key: formatHeaderKey(index), Value: []byte{1}}})
	}
	require.NoError(t, d.close())

	for cacheBytes, isUsed := range map[int64]bool{1 << 20: true, 1 << 10: false} {
		d := openTestDatabase(t, disk, cacheBytes)
		d.filter.loading.Wait()
		passedCount := 0
		for index := range keyCount {
			if d.Get(formatHeaderKey(index)) == nil {
				t.Fatalf("with a cache of %d bytes, key %d is absent", cacheBytes, index)
			}
			if d.filter.mayContain(formatHeaderKey(keyCount + index)) {
				passedCount++
			}
		}
		if isUsed && passedCount > keyCount/100 || !isUsed && passedCount != keyCount {
			t.Errorf("with a cache of %d bytes, %d of %d absent keys passed the filter", cacheBytes, passedCount, keyCount)
		}
		require.NoError(t, d.close())
	}
}

// Each run writes one key, and the next start flushes it to a table. The last keys stay in the write-ahead log.
func TestNoFlippedBitOpensDatabaseWithGap(t *testing.T) {
	const runCount, keyCount = 3, 6
	disk := vfs.NewCrashableMem()
	for run := range runCount {
		d := openTestDatabase(t, disk, 1<<20)
		for index := range keyCount / runCount {
			d.Apply([]acceptor.Write{{Key: []byte{'v', byte(run*keyCount/runCount + index)}, Value: []byte{1}}})
			d.sync()
		}
		require.NoError(t, d.close())
	}
	refusedCount := 0
	for _, name := range require.Value(disk.List("/data")) {
		var content bytes.Buffer
		path := "/data/" + name
		require.NoError(t, copyFileContent(&content, disk, path))
		for offset := 0; offset < content.Len() && !strings.HasPrefix(name, "OPTIONS"); offset += 7 {
			damagedDisk, damagedContent := disk.CrashClone(vfs.CrashCloneCfg{}), bytes.Clone(content.Bytes())
			damagedContent[offset] ^= 1 << (offset % 8)
			file := require.Value(damagedDisk.Create(path, vfs.WriteCategoryUnspecified))
			require.Value(file.Write(damagedContent))
			require.NoError(t, file.Close())
			var keys []byte
			d, err := openDatabase(Options{FileSystem: damagedDisk, Logger: slog.New(slog.DiscardHandler), CacheBytes: 1 << 20}, "/data", createIfMissing)
			if err == nil {
				err = acceptor.CatchCorruption(func() error {
					d.Scan([]byte{'v'}, []byte{'w'}, func(key, _ []byte) bool { keys = append(keys, key[1]); return true })
					return nil
				})
				require.NoError(t, d.close())
			}
			if _, isCorrupt := errors.AsType[*acceptor.CorruptionError](err); isCorrupt {
				refusedCount++
			} else if err != nil || len(keys) > 0 && int(keys[len(keys)-1]) != len(keys)-1 {
				t.Errorf("with a flipped bit at offset %d of %s, the database has the keys %v and the error %v", offset, name, keys, err)
			}
		}
	}
	if refusedCount == 0 {
		t.Error("no flipped bit was reported")
	}
}
