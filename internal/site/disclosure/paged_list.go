package disclosure

import (
	"iter"
	"math/bits"
	"unsafe"
)

// maxPageBytes weighs the system calls of a scan against the bytes that a miss decrypts.
const maxPageBytes = 2048

// pagingOptions configures a pagedList.
type pagingOptions struct {
	// directory is the argument of newScratchFile.
	directory     string
	residentBytes int
}

// divideMemory returns o with residentBytes divided by divisor.
func (o pagingOptions) divideMemory(divisor int) pagingOptions {
	return pagingOptions{o.directory, o.residentBytes / divisor}
}

func getPageBytes[T any](page []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&page[0])), uintptr(len(page))*unsafe.Sizeof(page[0]))
}

type pageFrame[T any] struct {
	page      []T
	pageIndex uint32
	isDirty   bool
}

// pagedList is a list that keeps at most pagingOptions.residentBytes in memory, and the rest in a scratchFile.
// T must hold no pointer. The methods can panic with a scratchError.
type pagedList[T any] struct {
	length uint32
	// A page has 1<<pageShift elements.
	pageShift uint32
	// frames is a direct-mapped cache: page p can be only at p&frameMask.
	frames    []pageFrame[T]
	frameMask uint32
	directory string
	// file is nil until the first eviction.
	file   *scratchFile
	buffer scratchBuffer
}

func newPagedList[T any](options pagingOptions) *pagedList[T] {
	elementBytes := int(unsafe.Sizeof(*new(T)))
	pageShift := bits.Len(uint(maxPageBytes/elementBytes)) - 1
	frameCount := max(options.residentBytes/(elementBytes<<pageShift), 1)
	return &pagedList[T]{pageShift: uint32(pageShift), frameMask: 1<<(bits.Len(uint(frameCount))-1) - 1, directory: options.directory}
}

func (l *pagedList[T]) splitIndex(index uint32) (pageIndex, position uint32) {
	return index >> (l.pageShift % 32), index & (1<<(l.pageShift%32) - 1)
}

// getElement returns a pointer for reading, which is valid until the next call of a method.
func (l *pagedList[T]) getElement(index uint32) *T {
	pageIndex, position := l.splitIndex(index)
	return &l.loadFrame(pageIndex).page[position]
}

func (l *pagedList[T]) setElement(index uint32, element *T) {
	pageIndex, position := l.splitIndex(index)
	frame := l.loadFrame(pageIndex)
	frame.page[position], frame.isDirty = *element, true
}

func (l *pagedList[T]) addElement(element *T) (index uint32) {
	index = l.length
	if pageIndex, _ := l.splitIndex(index); int(pageIndex&l.frameMask) == len(l.frames) {
		l.frames = append(l.frames, pageFrame[T]{page: make([]T, 1<<l.pageShift), pageIndex: pageIndex})
	}
	l.setElement(index, element)
	l.length++
	return index
}

func (l *pagedList[T]) loadFrame(pageIndex uint32) *pageFrame[T] {
	frame := &l.frames[pageIndex&l.frameMask]
	if frame.pageIndex == pageIndex {
		return frame
	}
	if l.file == nil {
		l.file = newScratchFile(l.directory)
	}
	if frame.isDirty {
		l.file.writePage(frame.pageIndex, getPageBytes(frame.page), &l.buffer)
	}
	if frame.pageIndex, frame.isDirty = pageIndex, false; pageIndex<<l.pageShift < l.length {
		l.file.readPage(pageIndex, getPageBytes(frame.page), &l.buffer)
	}
	return frame
}

// listElements yields each index and element without changing the cache, so such loops can run concurrently. The loop's body must not use l.
func (l *pagedList[T]) listElements() iter.Seq2[uint32, *T] {
	return func(yield func(uint32, *T) bool) {
		var buffer scratchBuffer
		var current []T
		loaded := make([]T, 1<<l.pageShift)
		for index := range l.length {
			pageIndex, position := l.splitIndex(index)
			if position == 0 {
				frame := &l.frames[pageIndex&l.frameMask]
				if current = frame.page; frame.pageIndex != pageIndex {
					current = loaded
					l.file.readPage(pageIndex, getPageBytes(loaded), &buffer)
				}
			}
			if !yield(index, &current[position]) {
				return
			}
		}
	}
}

// closeFile frees the disk space of a list that is no longer used.
func (l *pagedList[T]) closeFile() {
	if l.file != nil {
		_ = l.file.file.Close() // Its content is discarded.
	}
}
