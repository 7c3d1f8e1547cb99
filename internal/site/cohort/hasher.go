package cohort

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
)

// Hasher computes the keyed hashes of patient ids and courses. It is not safe
// for concurrent use.
type Hasher struct {
	mac    hash.Hash
	buffer []byte
}

// NewHasher returns a Hasher under the site's secret key.
func NewHasher(key []byte) *Hasher { return &Hasher{mac: hmac.New(sha256.New, key)} }

// GetPseudonym returns the keyed hash that stands for patientID in a Table.
func (h *Hasher) GetPseudonym(patientID string) uint64 {
	h.buffer = append(append(h.buffer[:0], "patient:"...), patientID...)
	return h.hashBuffer()
}

// getFingerprint hashes a course. It does not depend on the order of biomarkers.
func (h *Hasher) getFingerprint(pseudonym uint64, attributes Attributes, cancerType string, biomarkerHash uint64) uint64 {
	h.buffer = append(h.buffer[:0], "course:"...)
	h.buffer = binary.LittleEndian.AppendUint64(h.buffer, pseudonym)
	h.buffer = binary.LittleEndian.AppendUint64(h.buffer, biomarkerHash)
	h.buffer = binary.LittleEndian.AppendUint16(h.buffer, uint16(attributes))
	h.buffer = append(h.buffer, cancerType...)
	return h.hashBuffer()
}

func (h *Hasher) hashBuffer() uint64 {
	h.mac.Reset()
	h.mac.Write(h.buffer)
	h.buffer = h.mac.Sum(h.buffer[:0])
	return binary.LittleEndian.Uint64(h.buffer)
}
