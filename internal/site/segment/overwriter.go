package segment

import (
	"errors"
	"os"
	"syscall"
	"unsafe"
)

// blockSize divides the offset, length and memory address of a direct write.
const blockSize = 4096

// overwriter writes and syncs blocks of a segment that are already allocated on the disk, with fewer and cheaper
// operations than the page cache and fdatasync need. See journal/site-disk-operations.md.
type overwriter struct {
	// directFile bypasses the page cache, and with it the kernel's throttling of writeback, which
	// starves a busy machine's disk. It is nil if the file system lacks direct I/O.
	directFile *os.File
	// flushDirectory is the result of openFlushDirectory.
	flushDirectory *os.File
	alignedBuffer  []byte
}

func openOverwriter(path string) overwriter {
	return overwriter{directFile: openDirectFile(path), flushDirectory: openFlushDirectory(path)}
}

// writeBlocks writes content at start, which is a multiple of blockSize. Only zeros follow content in its last block.
func (o *overwriter) writeBlocks(file *os.File, content []byte, start int64) error {
	if o.directFile != nil {
		size := (len(content) + blockSize - 1) / blockSize * blockSize
		if len(o.alignedBuffer) < size {
			o.alignedBuffer = allocateAligned(size)
		}
		clear(o.alignedBuffer[copy(o.alignedBuffer, content):size])
		if _, err := o.directFile.WriteAt(o.alignedBuffer[:size], start); !errors.Is(err, syscall.EINVAL) {
			return err
		}
		// The device needs a larger alignment.
		_ = o.directFile.Close()
		o.directFile = nil
	}
	_, err := file.WriteAt(content, start)
	return err
}

// allocateAligned returns size bytes at an address that is a multiple of blockSize.
func allocateAligned(size int) []byte {
	buffer := make([]byte, size+blockSize)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%blockSize:][:size]
}

// syncBlocks makes the content of file durable. Its size and blocks must not have changed since its last syncData.
func (o *overwriter) syncBlocks(file *os.File) error {
	if o.flushDirectory == nil {
		return syncData(file)
	}
	if err := writeDirtyPages(file); err != nil {
		return err
	}
	return syncData(o.flushDirectory)
}

// close returns no error, because neither file buffers a write.
func (o *overwriter) close() {
	_, _ = o.directFile.Close(), o.flushDirectory.Close()
}
