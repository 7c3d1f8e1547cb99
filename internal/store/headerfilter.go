package store

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"tolvera.example/oncopool/internal/store/acceptor"
)

// minFilterBitsPerKey is the density at which a third of the absent keys pass the filter.
const minFilterBitsPerKey = 3

// headerFilter is a Bloom filter of all header keys, so that a new key or chunk needs no lookup in
// Pebble. The bits of a key are in one word, which costs one cache miss. It is safe for concurrent use.
type headerFilter struct {
	seed  maphash.Seed
	words []atomic.Uint64
	// isComplete is set once the keys of the earlier runs are added.
	isComplete atomic.Bool
	isStopped  atomic.Bool
	loading    sync.WaitGroup
}

func newHeaderFilter(byteCount int64) *headerFilter {
	return &headerFilter{seed: maphash.MakeSeed(), words: make([]atomic.Uint64, byteCount/8+1)}
}

func (f *headerFilter) locate(key []byte) (word *atomic.Uint64, mask uint64) {
	hash := maphash.Bytes(f.seed, key)
	return &f.words[hash>>24%uint64(len(f.words))], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f *headerFilter) add(key []byte) {
	word, mask := f.locate(key)
	word.Or(mask)
}

// mayContain returns false only for a key that is not stored.
func (f *headerFilter) mayContain(key []byte) bool {
	if !f.isComplete.Load() {
		return true
	}
	word, mask := f.locate(key)
	return word.Load()&mask == mask
}

// startLoading adds the stored keys in the background, so that a restart does not wait
// for it. The filter stays unused if storage holds too many keys for its size.
func (f *headerFilter) startLoading(storage acceptor.Storage) {
	f.loading.Go(func() {
		// The filter also stays unused after a corrupt block, which storage reports itself.
		_ = acceptor.CatchCorruption(func() error {
			f.load(storage)
			return nil
		})
	})
}

func (f *headerFilter) load(storage acceptor.Storage) {
	remainingKeyCount, isComplete := len(f.words)*64/minFilterBitsPerKey, true
	storage.Scan([]byte{acceptor.PrefixHeader}, []byte{acceptor.PrefixHeader + 1}, func(key, _ []byte) bool {
		f.add(key)
		remainingKeyCount--
		isComplete = remainingKeyCount >= 0 && !f.isStopped.Load()
		return isComplete
	})
	f.isComplete.Store(isComplete)
}

func (f *headerFilter) stopLoading() {
	f.isStopped.Store(true)
	f.loading.Wait()
}
