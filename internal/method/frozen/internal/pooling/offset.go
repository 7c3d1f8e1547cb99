package pooling

import (
	"crypto/sha256"
	"encoding/binary"

	"tolvera.example/oncopool/internal/method/evidence"
)

// ComputeOffsetKeys returns each therapy's key for DrawOffsetVariate: the sum of the release ids, which only
// auditors see, of the packets with a course of it. So neither a repeated query nor an outage of a site
// without such a course gives another offset to average.
func ComputeOffsetKeys(packets []*evidence.Packet, therapyCount int) []uint64 {
	keys := make([]uint64, therapyCount)
	for _, packet := range packets {
		releaseID := binary.BigEndian.Uint64(packet.ReleaseID[:])
		for therapy, responderCount := range packet.Responders {
			var term uint64 // A conditional move costs less than a mispredicted branch.
			if responderCount|packet.NonResponders[therapy] != 0 {
				term = releaseID
			}
			keys[therapy] += term
		}
	}
	return keys
}

// DrawOffsetVariate returns a nearly normal variate with mean 0 and variance 1: the sum of four uniform ones.
func DrawOffsetVariate(key uint64, therapy int) float64 {
	message := [9]byte{8: byte(therapy)} //nolint:gosec // therapy is below profile.MaxTherapyCount.
	binary.BigEndian.PutUint64(message[:], key)
	digest := sha256.Sum256(message[:])
	const termCount, sumMean, sumDeviation = 4, 131070, 37837
	sum := 0
	for term := range termCount {
		sum += int(binary.BigEndian.Uint16(digest[2*term:]))
	}
	return float64(sum-sumMean) / sumDeviation
}
