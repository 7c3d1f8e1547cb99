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
	"slices"
	"time"
)

// The staging file is sparse and has two slots: for the frame that is being filled, and for the
// one that is being synced. A slot is a uint64, length<<32 | CRC-32C, followed by the frame.
const (
	StagingFileName = "staging"
	slotCount       = 2
	slotHeaderSize  = 8
	// slotSize bounds the records that wait for a slow disk.
	slotSize = 4 << 20
	// The timeout of a write passes in steps, so that a pause of the whole process uses only one.
	stagingTimeoutStep      = 250 * time.Millisecond
	stagingTimeoutStepCount = 4
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

var errStagingTimeout = fmt.Errorf("the write has been blocked for over %v", stagingTimeoutStepCount*stagingTimeoutStep)

// stagingFile is the part of os.File that staging uses.
type stagingFile interface {
	io.WriterAt
	io.Closer
}

// staging writes the staging file, and never syncs it. The kernel's page cache outlives the process.
// It maps no memory, because a page fault that waits for the file system stops every goroutine at the next garbage collection.
type staging struct {
	file stagingFile
	// The frame of the last mirrorFrame, and how much of it is in its slot.
	sequence uint64
	length   int
	checksum uint32
	// added is a copy of the frame's last bytes, since a write can outlast mirrorFrame.
	added  []byte
	header [slotHeaderSize]byte
	// writeAdded sends the result of writeSlot on results. As a field, it starts as a goroutine without an allocation.
	writeAdded func()
	results    chan error
	timer      *time.Timer
}

// createStaging replaces path by a new file, which no blocked write of an earlier staging can reach.
func createStaging(path string) (*staging, error) {
	if err := os.RemoveAll(path); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	s := &staging{file: file, results: make(chan error, 1), timer: time.NewTimer(stagingTimeoutStep)}
	s.writeAdded = func() { s.results <- s.writeSlot() }
	return s, nil
}

// mirrorFrame writes the bytes that frame has gained since the last call with the same sequence. After an error, s must only be closed.
func (s *staging) mirrorFrame(sequence uint64, frame []byte) error {
	if sequence != s.sequence {
		s.sequence, s.length, s.checksum = sequence, 0, 0
	}
	s.added = append(s.added[:0], frame[s.length:]...)
	s.length, s.checksum = len(frame), crc32.Update(s.checksum, checksumTable, s.added)
	go s.writeAdded()
	defer s.timer.Stop()
	for range stagingTimeoutStepCount {
		s.timer.Reset(stagingTimeoutStep)
		select {
		case err := <-s.results:
			return err
		case <-s.timer.C:
		}
	}
	return errStagingTimeout
}

// writeSlot writes the header last, so a kill at any instruction leaves only whole records.
func (s *staging) writeSlot() error {
	offset := int64(s.sequence % slotCount * slotSize)
	if _, err := s.file.WriteAt(s.added, offset+int64(slotHeaderSize+s.length-len(s.added))); err != nil {
		return err
	}
	binary.NativeEndian.PutUint64(s.header[:], formatSlotHeader(s.length, s.checksum))
	_, err := s.file.WriteAt(s.header[:], offset)
	return err
}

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
