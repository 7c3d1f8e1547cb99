package segment

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"strings"
)

const (
	readBufferSize = 64 << 10
	// maxTailReadCount ends NewSnapshot even if a Writer changes the file during each read.
	maxTailReadCount = 16
	// damageCheckCount is the number of further reads that confirm a damaged end of the newest segment.
	damageCheckCount = 3
)

// NewSnapshot returns a reader of the present content of file, and its size. A Writer may still overwrite the last
// growthSize bytes, so a read could see zeros and then a later frame. They are therefore read until two reads agree.
func NewSnapshot(file *os.File) (snapshot io.Reader, size int64, err error) {
	var tail []byte
	for range maxTailReadCount {
		previousTail, previousSize := tail, size
		if tail, size, err = readTail(file); err != nil {
			return nil, 0, err
		} else if size == previousSize && bytes.Equal(tail, previousTail) {
			break
		}
	}
	return io.MultiReader(io.NewSectionReader(file, 0, size-int64(len(tail))), bytes.NewReader(tail)), size, nil
}

func readTail(file *os.File) (tail []byte, fileSize int64, err error) {
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	tail = make([]byte, min(info.Size(), growthSize))
	_, err = file.ReadAt(tail, info.Size()-int64(len(tail)))
	return tail, info.Size(), err
}

// Read calls visit for each intact frame, oldest first; payload is valid only
// during the call. It returns the paths of segments that end in a damaged frame.
func Read(directory string, visit func(payload []byte) error) (damagedPaths []string, err error) {
	numbers, err := listSegments(directory)
	if err != nil {
		return nil, err
	}
	for _, number := range numbers {
		path := formatPath(directory, number)
		isIntact, err := readFile(path, visit)
		// A read beside a Writer can see zeros and then a later frame. Real damage shows in every read.
		for attempt := 0; err == nil && !isIntact && attempt < damageCheckCount && number == numbers[len(numbers)-1]; attempt++ {
			isIntact, err = readFile(path, func([]byte) error { return nil })
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		if !isIntact {
			damagedPaths = append(damagedPaths, path)
		}
	}
	return damagedPaths, nil
}

func readFile(path string, visit func(payload []byte) error) (isIntact bool, err error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	snapshot, fileSize, err := NewSnapshot(file)
	if err != nil {
		return false, err
	}
	return visitFrames(snapshot, fileSize, visit)
}

func visitFrames(content io.Reader, fileSize int64, visit func(payload []byte) error) (isIntact bool, err error) {
	remaining := fileSize - int64(len(fileHeader))
	if remaining < 0 {
		return fileSize == 0, nil
	}
	reader := bufio.NewReaderSize(content, readBufferSize)
	buffer := make([]byte, len(fileHeader))
	if _, err := io.ReadFull(reader, buffer); err != nil {
		return false, err
	}
	if header := string(buffer); header != fileHeader {
		if strings.HasPrefix(header, "oncopool segment ") && header[len(header)-1] == '\n' {
			return false, fmt.Errorf("unsupported format %q, expected %q", header, fileHeader)
		}
		return false, nil
	}
	for remaining >= frameHeaderSize {
		var header [frameHeaderSize]byte
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return false, err
		}
		if header == [frameHeaderSize]byte{} {
			break
		}
		size := int64(binary.LittleEndian.Uint32(header[:]))
		remaining -= frameHeaderSize + size
		if size == 0 || remaining < 0 {
			return false, nil
		}
		if int64(cap(buffer)) < size {
			buffer = make([]byte, size)
		}
		payload := buffer[:size]
		if _, err := io.ReadFull(reader, payload); err != nil {
			return false, err
		}
		if crc32.Checksum(payload, checksumTable) != binary.LittleEndian.Uint32(header[4:]) {
			return false, nil
		}
		if err := visit(payload); err != nil {
			return false, err
		}
	}
	return holdsOnlyZeros(reader)
}

func holdsOnlyZeros(reader *bufio.Reader) (bool, error) {
	for {
		if value, err := reader.ReadByte(); errors.Is(err, io.EOF) {
			return true, nil
		} else if err != nil || value != 0 {
			return false, err
		}
	}
}
