package audit

import (
	"strconv"
	"testing"
)

// Among this many requesters, about ten pairs share a hash.
func TestRequesterDictionaryNumbersEachRequesterOnce(t *testing.T) {
	const requesterCount = 300_000
	dictionary := newRequesterDictionary()
	for _, expectsNew := range []bool{true, false} {
		var requester []byte // The first is empty.
		for expected := range uint32(requesterCount) {
			if index, isNew := dictionary.findOrAdd(requester); index != expected || isNew != expectsNew {
				t.Fatalf("findOrAdd(%q) returned %d and %t, expected %d and %t", requester, index, isNew, expected, expectsNew)
			}
			requester = strconv.AppendUint(requester[:0], uint64(expected), 10)
		}
	}
}
