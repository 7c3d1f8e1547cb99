package duplicates

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// DigestSize is the length of the last part of a Sketch, which is equal for exact copies.
const DigestSize = 8

// AppendDigest appends to sketch, unless it is nil, a keyed hash of contentHashes. These hold one hash
// per patient, of everything that a packet can depend on. It sorts them.
func AppendDigest(sketch Sketch, catalogKey []byte, contentHashes []uint64) Sketch {
	if sketch == nil {
		return nil
	}
	slices.Sort(contentHashes)
	message := []byte("duplicate digest:")
	for _, hash := range contentHashes {
		message = binary.BigEndian.AppendUint64(message, hash)
	}
	mac := hmac.New(sha256.New, catalogKey)
	mac.Write(message)
	return append(sketch, mac.Sum(nil)[:DigestSize]...)
}

// AreExactCopies reports whether both sketches have a digest, and show the same records.
func AreExactCopies(first, second Sketch) bool {
	return (len(first) == SketchSize+DigestSize || len(first) == extendedSketchSize+DigestSize) && bytes.Equal(first, second)
}
