// Package arena allocates the many small slices of one query from shared chunks of a fixed size.
// A query so holds only the memory that it needs, whatever the earlier users of its chunks needed.
package arena

import (
	"sync"
	"unsafe"
)

// chunkBytes is a size class of Go's allocator.
const chunkBytes = 16 << 10

// Pool holds the unused chunks of one type. The zero value is empty. It is safe for concurrent use.
type Pool[T any] struct{ chunks sync.Pool }

// Arena hands out slices until Release.
type Arena[T any] struct {
	// Pool is nil if each slice is an allocation of its own.
	Pool   *Pool[T]
	chunks []*[]T
	// usedLength is that of the last chunk.
	usedLength int
}

// Allocate returns length zero values.
func (a *Arena[T]) Allocate(length int) []T {
	values := a.reserve(length)
	clear(values)
	return values
}

// Clone returns a copy of values.
func (a *Arena[T]) Clone(values []T) []T {
	return append(a.reserve(len(values))[:0], values...)
}

// reserve returns length arbitrary values.
func (a *Arena[T]) reserve(length int) []T {
	var value T
	chunkLength := chunkBytes / int(unsafe.Sizeof(value))
	if a.Pool == nil || length > chunkLength {
		return make([]T, length)
	}
	if len(a.chunks) == 0 || a.usedLength+length > chunkLength {
		chunk, isReused := a.Pool.chunks.Get().(*[]T)
		if !isReused {
			chunk = new(make([]T, chunkLength))
		}
		a.chunks, a.usedLength = append(a.chunks, chunk), 0
	}
	a.usedLength += length
	return (*a.chunks[len(a.chunks)-1])[a.usedLength-length : a.usedLength : a.usedLength]
}

// Release ends the use of every slice so far. Without it, the garbage collector takes them.
func (a *Arena[T]) Release() {
	for _, chunk := range a.chunks {
		a.Pool.chunks.Put(chunk)
	}
	clear(a.chunks)
	a.chunks = a.chunks[:0]
}
