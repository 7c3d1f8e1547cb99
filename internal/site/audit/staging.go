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
	stagingFileName = "staging"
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
	(*atomic.Uint64)(unsafe.Pointer(&slot[0])).Store(uint64(s.length)<<32 | uint64(s.checksum))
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
	for index := range int64(slotCount) {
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
			frames = append(frames, frame)
		}
	}
	slices.SortFunc(frames, bytes.Compare) // by the big-endian sequence number
	return frames, nil
}
