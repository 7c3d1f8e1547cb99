package answer

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/pooling"
	"tolvera.example/oncopool/internal/method/profile"
)

// An answer that lacks a site which may hold cases shows each rate with a pseudorandom offset.
// Rounding alone leaves a conclusive difference from the complete answer whenever a figure crosses
// a step. See journal/pooled-inference.md.

// ComputeOffsetDeviation returns the standard deviation of the offset that AddOffset adds to estimate.
func ComputeOffsetDeviation(estimate *pooling.Estimate) float64 {
	return min(float64(offsetZ*math.Sqrt(estimate.Variance())), maxOffsetDeviation, maxOffsetCourses/(estimate.Alpha+estimate.Beta.Beta))
}

// ComputeOffsetKeys returns each therapy's key: the sum of the release ids, which only auditors see, of
// the packets with a course of it. So neither a repeated query nor an outage of a site without such
// a course gives another offset to average.
func ComputeOffsetKeys(sites []evidence.SiteResult) (keys [profile.MaxTherapyCount]uint64) {
	for index := range sites {
		if sites[index].State != evidence.Included {
			continue
		}
		packet := &sites[index].Packet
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

// AddOffset returns estimate, the pooled result for therapy, with its mean moved by the offset for
// key and its variance increased by the offset's, which keeps the interval calibrated.
func AddOffset(estimate pooling.Estimate, key uint64, therapy int) pooling.Estimate {
	const minRate, maxRate = 0.000001, 0.999999
	deviation, variance := ComputeOffsetDeviation(&estimate), estimate.Variance()
	rate := min(max(estimate.Mean()+float64(deviation*drawOffsetVariate(key, therapy)), minRate), maxRate)
	strength := float64((estimate.Alpha+estimate.Beta.Beta+1)*variance)/(variance+float64(deviation*deviation)) - 1
	estimate.Beta = pooling.Beta{Alpha: float64(strength * rate), Beta: float64(strength * (1 - rate))}
	return estimate
}

// drawOffsetVariate returns a nearly normal variate with mean 0 and variance 1: the sum of four uniform ones.
func drawOffsetVariate(key uint64, therapy int) float64 {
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
