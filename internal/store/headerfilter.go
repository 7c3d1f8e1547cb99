package store

import (
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/protocol"
)

// minFilterBitsPerKey is the density at which a third of the absent keys pass the filter.
const minFilterBitsPerKey = 3

// headerFilter is a Bloom filter of all header keys, so that a new key or chunk needs no lookup in
// Pebble. The bits of a key are in one word, which costs one cache miss. It is safe for concurrent use.
type headerFilter struct {
	words []atomic.Uint64
	// isComplete is set once the keys of the earlier runs are added.
	isComplete atomic.Bool
	isStopped  atomic.Bool
	loading    sync.WaitGroup
}

func newHeaderFilter(byteCount int64) *headerFilter {
	return &headerFilter{words: make([]atomic.Uint64, byteCount/8+1)}
}

// locateBits is part of the protocol, because peers copy the filter.
func locateBits(key []byte, wordCount int) (wordIndex, mask uint64) {
	hash := xxhash.Sum64(key)
	return hash >> 24 % uint64(wordCount), 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f *headerFilter) add(key []byte) {
	wordIndex, mask := locateBits(key, len(f.words))
	f.words[wordIndex].Or(mask)
}

// mayContain returns false only for a key that is not stored.
func (f *headerFilter) mayContain(key []byte) bool {
	if !f.isComplete.Load() {
		return true
	}
	wordIndex, mask := locateBits(key, len(f.words))
	return f.words[wordIndex].Load()&mask == mask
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

const (
	filterWordBytes        = 8
	maxFilterPartWordCount = 1 << 18
)

// filterPart is the result of protocol.KindFilterPart, whose request is the index of the first word. Both are CBOR.
type filterPart struct {
	// WordCount is that of the whole filter.
	WordCount int
	Words     []byte
}

func (f *headerFilter) readPart(firstIndex uint64) (filterPart, error) {
	part := filterPart{WordCount: len(f.words)}
	if !f.isComplete.Load() {
		return part, errors.New("the key filter is still loading, or cache_mib is too small for the number of keys")
	}
	for index := firstIndex; index < min(firstIndex+maxFilterPartWordCount, uint64(len(f.words))); index++ {
		part.Words = binary.LittleEndian.AppendUint64(part.Words, f.words[index].Load())
	}
	return part, nil
}

// filterCopy holds the concatenated parts of a peer's headerFilter.
type filterCopy []byte

// mayContain is an acceptor.KeySummary.
func (f filterCopy) mayContain(key protocol.Key) bool {
	wordIndex, mask := locateBits(append([]byte{acceptor.PrefixHeader}, key...), len(f)/filterWordBytes)
	return binary.LittleEndian.Uint64(f[wordIndex*filterWordBytes:])&mask == mask
}
