package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The staging file is sparse and has two slots: for the frame that is being filled, and for the
// one that is being synced. A slot is a uint64, length<<32 | CRC-32C, followed by the frame.
const (
	StagingFileName = "staging"
	slotCount       = 2
	slotHeaderSize  = 8
	// slotSize bounds the records that wait for a slow disk.
	slotSize = 4 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// staging is a shared mapping of the staging file. A store to it is in the kernel's
// page cache without a system call, and therefore outlives the process.
type staging struct {
	mapping []byte
	// The frame of the last mirrorFrame, and how much of it is in its slot.
	sequence uint64
	length   int
	checksum uint32
}

// createStaging discards the previous content of path.
func createStaging(path string) (*staging, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_TRUNC|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(slotCount * slotSize); err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, slotCount*slotSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, &fs.PathError{Op: "mmap", Path: path, Err: err}
	}
	_ = unix.Madvise(mapping, unix.MADV_RANDOM) // only keeps readahead from caching the file's holes
	return &staging{mapping: mapping}, nil
}

// mirrorFrame copies the bytes that frame has gained since the last call with the same sequence.
// One atomic store then publishes them, so a kill at any instruction leaves only whole records.
func (s *staging) mirrorFrame(sequence uint64, frame []byte) (err error) {
	// The kernel raises SIGBUS if it cannot allocate or read the block behind a page.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("write the audit log's staging file; the disk may be full: %v", cause)
		}
	}()
	if sequence != s.sequence {
		s.sequence, s.length, s.checksum = sequence, 0, 0
	}
	slot, added := s.mapping[sequence%slotCount*slotSize:][:slotSize:slotSize], frame[s.length:]
	copy(slot[slotHeaderSize+s.length:][:len(added)], added)
	s.length, s.checksum = len(frame), crc32.Update(s.checksum, checksumTable, added)
	(*atomic.Uint64)(unsafe.Pointer(&slot[0])).Store(formatSlotHeader(s.length, s.checksum))
	return nil
}

func (s *staging) unmapFile() error { return unix.Munmap(s.mapping) }

// readStagedFrames returns the intact frames in path, oldest first. The file is never
// synced, so after a power loss a frame can be outdated, and a slot or the file incomplete.
func readStagedFrames(path string) (frames [][]byte, err error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	// A running Log can complete the frame in slot 0 and begin the next while slot 1 is read.
	for _, index := range []int64{0, 1, 0} {
		slot := io.NewSectionReader(file, index*slotSize, slotSize)
		var header uint64
		if err := binary.Read(slot, binary.NativeEndian, &header); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return nil, err
		}
		frame, err := io.ReadAll(io.LimitReader(slot, int64(header>>32)))
		if err != nil {
			return nil, err
		}
		if len(frame) > 0 && crc32.Checksum(frame, checksumTable) == uint32(header) {
			frames = append(slices.DeleteFunc(frames, func(earlier []byte) bool { return bytes.HasPrefix(frame, earlier) }), frame)
		}
	}
	slices.SortFunc(frames, bytes.Compare) // by the big-endian sequence number
	return frames[max(len(frames)-slotCount, 0):], nil
}

// CopyStaging writes a staging file with the intact frames of the one at path, which a Log may be using.
// A backup calls it before it copies the segments: a frame leaves the file only after it is in one.
func CopyStaging(output io.Writer, path string) error {
	frames, err := readStagedFrames(path)
	if err != nil {
		return err
	}
	var content []byte
	for index, frame := range frames {
		content = append(content, make([]byte, index*slotSize-len(content))...)
		content = binary.NativeEndian.AppendUint64(content, formatSlotHeader(len(frame), crc32.Checksum(frame, checksumTable)))
		content = append(content, frame...)
	}
	_, err = output.Write(content)
	return err
}

func formatSlotHeader(length int, checksum uint32) uint64 {
	return uint64(length)<<32 | uint64(checksum)
}
