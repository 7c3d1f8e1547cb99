// Package segment stores checksummed frames in a directory of append-only files.
//
// A Writer never modifies a file that an earlier process wrote. A frame torn by
// a crash therefore ends its own segment and hides nothing that came later.
// Zeros follow the last frame of a segment.
package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/platform/durable"
)

const (
	fileHeader      = "oncopool segment 1\n"
	fileSuffix      = ".log"
	frameHeaderSize = 8 // payload length and CRC-32C, little-endian
	// growthSize is the step in which a segment is extended with zeros. A sync of frames
	// that overwrite those zeros changes neither size nor blocks. See journal/budget-ledger.md.
	growthSize = 64 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Writer appends frames to the newest segment. It is not safe for concurrent use.
type Writer struct {
	directory    string
	number       uint64
	file         *os.File
	offset       int64
	syncedOffset int64
	// zerosEnd is the end of the zeros that follow offset.
	zerosEnd int64
	// areBlocksDurable is set from a sync of file until a write that may change its size or blocks.
	areBlocksDurable bool
	overwriter       overwriter
	// tail and syncedTail hold the bytes from the start of a block to offset and to syncedOffset. The next write repeats them.
	tail, syncedTail []byte
	content          []byte
}

// Create starts a new segment in directory. It first syncs the previous one, so
// that every frame that Read returns afterwards is durable.
func Create(directory string) (*Writer, error) {
	if err := durable.MkdirAll(directory); err != nil {
		return nil, err
	}
	numbers, err := listSegments(directory)
	if err != nil {
		return nil, err
	}
	writer := &Writer{directory: directory}
	if len(numbers) > 0 {
		writer.number = numbers[len(numbers)-1]
		if err := syncAndEvict(formatPath(directory, writer.number)); err != nil {
			return nil, err
		}
	}
	return writer, writer.openNext()
}

// syncAndEvict makes later reads of path return what the disk holds. After a failed fsync the
// kernel keeps the unwritten pages as clean ones, and a later process's fsync succeeds.
func syncAndEvict(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), evictPages(file), file.Close())
}

func (w *Writer) openNext() error {
	path := formatPath(w.directory, w.number+1)
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	if err := durable.SyncPath(w.directory); err != nil {
		return errors.Join(err, file.Close(), os.Remove(path))
	}
	w.overwriter.close()
	*w = Writer{directory: w.directory, number: w.number + 1, file: file, overwriter: openOverwriter(path)}
	return nil
}

// Preallocate gives an empty segment its first blocks, so that the Sync of its first frame need not allocate them.
// The Writer stays usable after an error.
func (w *Writer) Preallocate() error {
	content := make([]byte, growthSize)
	copy(content, fileHeader)
	_, err := w.file.WriteAt(content, 0)
	if err == nil {
		err = syncData(w.file)
	}
	if err != nil {
		return errors.Join(err, w.file.Truncate(0))
	}
	w.zerosEnd, w.areBlocksDurable = growthSize, true
	return nil
}

// Append writes payload as one frame, which is durable once Sync returns nil.
// After an error the next frame overwrites the failed one, so it must be at least as long.
func (w *Writer) Append(payload []byte) error {
	start, content := w.offset-int64(len(w.tail)), w.content[:0]
	content = append(content, w.tail...)
	if w.offset == 0 {
		content = append(content, fileHeader...)
	}
	content = binary.LittleEndian.AppendUint32(content, uint32(len(payload)))
	content = binary.LittleEndian.AppendUint32(content, crc32.Checksum(payload, checksumTable))
	content = append(content, payload...)
	end := start + int64(len(content))
	w.content = content
	var err error
	if end > w.zerosEnd {
		w.zerosEnd, w.areBlocksDurable = (end/growthSize+1)*growthSize, false
		w.content = append(w.content, make([]byte, w.zerosEnd-end)...)
		_, err = w.file.WriteAt(w.content, start)
	} else {
		err = w.overwriter.writeBlocks(w.file, content, start)
	}
	if err != nil {
		w.zerosEnd = w.offset
		return err
	}
	w.offset, w.tail = end, append(w.tail[:0], content[len(content)/blockSize*blockSize:]...)
	return nil
}

// Sync makes the appended frames durable. After an error the caller must append
// them again: the kernel may have dropped their pages and marked them clean.
func (w *Writer) Sync() error {
	sync := syncData
	if w.areBlocksDurable {
		sync = w.overwriter.syncBlocks
	}
	if err := sync(w.file); err != nil {
		w.offset, w.zerosEnd, w.areBlocksDurable = w.syncedOffset, w.syncedOffset, false
		w.tail = append(w.tail[:0], w.syncedTail...)
		return err
	}
	w.syncedOffset, w.syncedTail, w.areBlocksDurable = w.offset, append(w.syncedTail[:0], w.tail...), true
	return nil
}

// Rotate syncs the current segment and starts the next.
func (w *Writer) Rotate() error {
	previous := w.file
	if err := previous.Sync(); err != nil {
		return err
	}
	if err := w.openNext(); err != nil {
		return err
	}
	return previous.Close()
}

// Close syncs and closes the current segment.
func (w *Writer) Close() error {
	w.overwriter.close()
	return errors.Join(w.file.Sync(), w.file.Close())
}

func formatPath(directory string, number uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%010d%s", number, fileSuffix))
}

// listSegments returns the segment numbers in ascending order.
func listSegments(directory string) ([]uint64, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var numbers []uint64
	for _, entry := range entries {
		name, isSegment := strings.CutSuffix(entry.Name(), fileSuffix)
		if number, err := strconv.ParseUint(name, 10, 64); isSegment && err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, nil
}
