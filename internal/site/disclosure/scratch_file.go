package disclosure

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"

	"tolvera.example/oncopool/internal/platform/durable"
)

// scratchFilePattern is a name that versions.IsTemporaryFile accepts.
const scratchFilePattern = ".scratch.evidence.*"

// scratchFile holds pages of one size, encrypted under a key that only this process has. It has no directory entry,
// so its space is freed when it is closed or collected, or when the process ends.
type scratchFile struct {
	file   *os.File
	cipher cipher.AEAD
}

// scratchError is the panic of a failed scratchFile. The guard's search has no result without the page, so catchScratchError ends the build.
type scratchError struct{ cause error }

func checkScratchError(err error) {
	if err != nil {
		panic(scratchError{err})
	}
}

// catchScratchError must be deferred. It turns a scratchError into *err.
func catchScratchError(err *error) {
	switch value := recover().(type) {
	case nil:
	case scratchError:
		*err = fmt.Errorf("keep the differencing guard's history in a temporary file: %w", value.cause)
	default:
		panic(value)
	}
}

// newScratchFile uses the system's temporary directory if directory is empty.
func newScratchFile(directory string) *scratchFile {
	if directory != "" {
		checkScratchError(durable.MkdirAll(directory))
	}
	key := make([]byte, 32)
	rand.Read(key)
	block, err := aes.NewCipher(key)
	checkScratchError(err)
	pageCipher, err := cipher.NewGCMWithRandomNonce(block)
	checkScratchError(err)
	file, err := os.CreateTemp(directory, scratchFilePattern)
	checkScratchError(err)
	_ = os.Remove(file.Name()) // After a failure, the next build removes it.
	return &scratchFile{file, pageCipher}
}

// scratchBuffer holds an encrypted page, and the page's index as its associated data.
type scratchBuffer struct {
	sealed    []byte
	pageIndex [4]byte
}

// prepareBuffer sets buffer for a page of pageBytes, and returns the page's offset in the file.
func (f *scratchFile) prepareBuffer(buffer *scratchBuffer, pageIndex uint32, pageBytes int) int64 {
	if buffer.sealed == nil {
		buffer.sealed = make([]byte, pageBytes+f.cipher.Overhead())
	}
	binary.LittleEndian.PutUint32(buffer.pageIndex[:], pageIndex)
	return int64(pageIndex) * int64(len(buffer.sealed))
}

func (f *scratchFile) writePage(pageIndex uint32, page []byte, buffer *scratchBuffer) {
	offset := f.prepareBuffer(buffer, pageIndex, len(page))
	_, err := f.file.WriteAt(f.cipher.Seal(buffer.sealed[:0], nil, page, buffer.pageIndex[:]), offset)
	checkScratchError(err)
}

func (f *scratchFile) readPage(pageIndex uint32, page []byte, buffer *scratchBuffer) {
	offset := f.prepareBuffer(buffer, pageIndex, len(page))
	_, err := f.file.ReadAt(buffer.sealed, offset)
	checkScratchError(err)
	_, err = f.cipher.Open(page[:0], nil, buffer.sealed, buffer.pageIndex[:])
	checkScratchError(err)
}
