package segment

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tolvera.example/oncopool/internal/testbed/require"
)

var usesLoopDevices = flag.Bool("loop-devices", false, "mount file systems on loop devices; needs root, e2fsprogs, xfsprogs and btrfs-progs")

func runCommand(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%q: %v: %s", arguments, err, output)
	}
}

// readDeviceCounts returns the cache flushes and the other writes of the device that a loop mount of imagePath uses.
func readDeviceCounts(imagePath string) (flushCount, writeCount int) {
	devicePath := require.Value(exec.Command("losetup", "--noheadings", "--output", "NAME", "--associated", imagePath).Output())
	fields := strings.Fields(string(require.Value(os.ReadFile("/sys/block/" + filepath.Base(strings.TrimSpace(string(devicePath))) + "/stat"))))
	// The kernel also counts a flush without data as a write.
	flushCount = require.Value(strconv.Atoi(fields[15]))
	return flushCount, require.Value(strconv.Atoi(fields[4])) - flushCount
}

// A copy of a mounted image lacks what the page cache of its file system holds, as after a power loss.
// The device's own cache is covered by requiring a flush in each Sync.
func TestPowerLossKeepsEverySyncedFrame(t *testing.T) {
	if !*usesLoopDevices {
		t.Skip("needs -loop-devices")
	}
	const frameCount, powerLossInterval = 120, 17
	for name, system := range map[string]struct{ formatCommand, mountOptions string }{
		"ext4 without a journal": {"mkfs.ext4 -O ^has_journal -E lazy_itable_init=0", "loop"},
		"ext4":                   {"mkfs.ext4", "loop"},
		"ext4 with data=journal": {"mkfs.ext4", "loop,data=journal"},
		"xfs":                    {"mkfs.xfs", "loop,nouuid"},
		"btrfs":                  {"mkfs.btrfs", "loop"},
	} {
		t.Run(name, func(t *testing.T) {
			imagePath, mountPath, copyDirectory := filepath.Join(t.TempDir(), "image"), t.TempDir(), t.TempDir()
			runCommand(t, "truncate", "--size", "320M", imagePath)
			runCommand(t, append(strings.Fields(system.formatCommand), imagePath)...)
			runCommand(t, "mount", "-o", system.mountOptions, imagePath, mountPath)
			defer func() { _ = unix.Unmount(mountPath, unix.MNT_DETACH) }() // This is needed only after a failure.

			writer, random := require.Value(Create(filepath.Join(mountPath, "ledger"))), rand.New(rand.NewPCG(1, 1))
			var synced []string
			countsByCopy, writeCount := map[string]int{}, 0
			for index := range frameCount {
				if index == frameCount/2 {
					require.NoError(t, writer.Rotate())
				}
				payload := fmt.Sprint(index, strings.Repeat("a", random.IntN(3000)))
				previousFlushCount, previousWriteCount := readDeviceCounts(imagePath)
				require.NoError(t, writer.Append([]byte(payload)))
				require.NoError(t, writer.Sync())
				synced = append(synced, payload)
				flushCount, currentWriteCount := readDeviceCounts(imagePath)
				if writeCount += currentWriteCount - previousWriteCount; flushCount == previousFlushCount {
					t.Fatalf("the Sync of frame %d did not flush the device's cache", index)
				}
				if index%powerLossInterval == 0 {
					copyPath := filepath.Join(copyDirectory, strconv.Itoa(index))
					runCommand(t, "cp", "--sparse=always", imagePath, copyPath)
					countsByCopy[copyPath] = len(synced)
				}
			}
			t.Logf("%.2f writes per Sync, besides the flushes", float64(writeCount)/frameCount)
			require.NoError(t, writer.Close())
			runCommand(t, "umount", mountPath)

			for copyPath, count := range countsByCopy {
				runCommand(t, "mount", "-o", system.mountOptions, copyPath, mountPath)
				payloads, damagedPaths, err := readFrames(filepath.Join(mountPath, "ledger"))
				runCommand(t, "umount", mountPath)
				if err != nil || len(damagedPaths) > 0 || !slices.Equal(payloads, synced[:count]) {
					t.Errorf("read %d of %d synced frames; damage %q, error %v", len(payloads), count, damagedPaths, err)
				}
			}
		})
	}
}
