package segment

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// openDirectFile returns nil if path cannot be opened for direct I/O.
func openDirectFile(path string) *os.File {
	file, _ := os.OpenFile(path, os.O_WRONLY|unix.O_DIRECT, 0)
	return file
}

// openFlushDirectory returns a directory whose fdatasync makes the overwritten blocks of path durable, or nil.
//
// That needs ext4 without a journal. It overwrites blocks in place, and flushes the device's whole cache in each fdatasync.
// It is also the only file system that gains, because its fdatasync of path would write the inode for the timestamps.
func openFlushDirectory(path string) *os.File {
	path, err := filepath.Abs(path)
	var status unix.Stat_t
	if err != nil || unix.Stat(path, &status) != nil || !isExt4WithoutJournal(status.Dev) {
		return nil
	}
	// Inodes that are created together share a block, so that of the outermost directory is the least likely to be dirty.
	for parent := filepath.Dir(path); parent != path && isOnDevice(parent, status.Dev); parent = filepath.Dir(path) {
		path = parent
	}
	directory, _ := os.Open(path)
	return directory
}

func isOnDevice(path string, device uint64) bool {
	var status unix.Stat_t
	return unix.Stat(path, &status) == nil && status.Dev == device
}

func isExt4WithoutJournal(device uint64) bool {
	devicePath, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
	if err != nil {
		return false
	}
	journalTask, err := os.ReadFile(filepath.Join("/sys/fs/ext4", filepath.Base(devicePath), "journal_task"))
	return err == nil && strings.TrimSpace(string(journalTask)) == "<none>"
}

// writeDirtyPages returns when the device has every buffered write of file, possibly only in its cache.
// It is needed after a direct write too, because ext4 silently buffers those of some files.
func writeDirtyPages(file *os.File) error {
	return callOnFile("sync_file_range", file, func(descriptor int) error {
		return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
}
