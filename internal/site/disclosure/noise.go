package disclosure

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math"
	"slices"
)

// patientCountPosition is the position of the patient count. The outcome counts follow it.
const patientCountPosition = 0

// noiseSource draws from the discrete Gaussian distribution. A draw is a function of
// the key, the variance, the set of courses and the position of the count, so
// repeating a query, restarting or toggling the policy gives nothing to average.
type noiseSource struct {
	cipher   cipher.Block
	variance int32
	// thresholds[k] is 2^63 times the probability that the magnitude is at most k.
	thresholds []uint64
}

func newNoiseSource(key []byte, variance int32) (*noiseSource, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	// The mass beyond 7 standard deviations is below 2^-38.
	cumulative := []float64{1}
	for magnitude := 1; magnitude*magnitude <= 49*int(variance); magnitude++ {
		weight := 2 * math.Exp(-float64(magnitude*magnitude)/float64(2*variance))
		cumulative = append(cumulative, cumulative[magnitude-1]+weight)
	}
	source := &noiseSource{cipher: block, variance: variance}
	for _, weight := range cumulative {
		source.thresholds = append(source.thresholds, uint64(weight/cumulative[len(cumulative)-1]*(1<<63)))
	}
	return source, nil
}

// addTo adds independent noise to the patient count and to the outcome counts of t. Counts
// are not clamped, since clamping would bias the pooled rates.
func (n *noiseSource) addTo(t *tally, positions []int, scratch *Scratch) {
	t.patientCount += n.drawNoise(t.courseHash, patientCountPosition, scratch)
	for index, position := range positions {
		t.counts[index] += n.drawNoise(t.courseHash, position, scratch)
	}
}

// listNoisePositions returns the position of each success count of a tally, and then of each failure count.
// A count keeps its position under every therapy list: a draw that moved to another count would reveal both.
func (s *storedVersion) listNoisePositions(listID uint8) []int {
	var successPositions, failurePositions []int
	for _, therapyID := range s.Table.ListTherapyIDs(listID) {
		id := int(therapyID)
		success, failure := 1+id, 1+s.Format2TherapyCount+id
		if id >= s.Format2TherapyCount {
			success, failure = 1+2*id, 2+2*id
		}
		successPositions, failurePositions = append(successPositions, success), append(failurePositions, failure)
	}
	return append(successPositions, failurePositions...)
}

// getMaxMagnitude bounds the absolute value of every draw.
func (n *noiseSource) getMaxMagnitude() int { return len(n.thresholds) - 1 }

func (n *noiseSource) drawNoise(courseHash uint64, position int, scratch *Scratch) int32 {
	block := scratch.encryptPair(n.cipher, courseHash, uint64(n.variance)<<32|uint64(position))
	uniform := binary.LittleEndian.Uint64(block[:])
	magnitude, _ := slices.BinarySearch(n.thresholds, uniform>>1)
	if uniform&1 != 0 {
		return -int32(magnitude)
	}
	return int32(magnitude)
}
