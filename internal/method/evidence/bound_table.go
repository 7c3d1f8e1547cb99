package evidence

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
)

// A table entry is a token's value with a step code in its low byte.
const stepCodeMask = 0xff

// encodeStep returns the code of the lowest step that is at least patientCount. The steps are
// 0, 4, 8, ... 32 and then four per doubling: 40, 48, 56, 64, 80, ...
func encodeStep(patientCount int) uint8 {
	quarter := (min(patientCount, MaxPatientCount) + 3) / 4
	if quarter <= 8 {
		return uint8(quarter)
	}
	shift := bits.Len(uint(quarter-1)) - 3
	return uint8(4*shift + (quarter-1)>>shift + 1)
}

func decodeStep(code uint8) int32 {
	if code <= 8 {
		return 4 * int32(code)
	}
	shift := (code - 5) / 4
	return 4 * int32(code-4*shift) << shift
}

// RoundUpToStep returns the bound that a table holds for a packet of patientCount.
func RoundUpToStep(patientCount int) int32 { return decodeStep(encodeStep(patientCount)) }

// boundTable is a static retrieval structure, a 3-wise binary fuse table, from token values to
// step codes. It stores no key: a token that it was not built with gives a uniform 16-bit value.
type boundTable struct {
	seed uint64
	// segmentLength is a power of two, and cells holds segmentCount+2 segments of little-endian 16-bit cells.
	segmentLength, segmentCount uint64
	cells                       []byte
}

// buildBoundTable overwrites entries. Equal tokens share the largest code.
func buildBoundTable(entries []uint64, seed uint64) boundTable {
	keyCount := float64(max(len(entries), 2))
	t := boundTable{seed: seed, segmentLength: 1 << min(int(math.Log(keyCount)/math.Log(3.33)+2.25), 18)}
	capacity := keyCount * max(1.125, 0.875+0.25*math.Log(1e6)/math.Log(keyCount))
	t.segmentCount = uint64(max(int(math.Ceil(capacity/float64(t.segmentLength)))-2, 1))
	sortUniform(entries)
	slices.Reverse(entries)
	entries = slices.CompactFunc(entries, func(a, b uint64) bool { return a^b <= stepCodeMask })
	for attempt := 1; !t.assignCells(entries); attempt++ {
		t.seed = mixBits(t.seed + 1)
		if attempt%4 == 0 {
			t.segmentCount++
		}
	}
	return t
}

// sortUniform sorts uniform values in linear time: a radix sort of their top bits leaves each
// within a few positions of its own, and an insertion sort finishes.
func sortUniform(values []uint64) {
	const digitBitCount = 11
	source, target := values, make([]uint64, len(values))
	for _, shift := range [...]uint{64 - 2*digitBitCount, 64 - digitBitCount} {
		var nextIndexes [1<<digitBitCount + 1]uint32
		for _, value := range source {
			nextIndexes[value>>shift%(1<<digitBitCount)+1]++
		}
		for digit := range 1 << digitBitCount {
			nextIndexes[digit+1] += nextIndexes[digit]
		}
		for _, value := range source {
			next := &nextIndexes[value>>shift%(1<<digitBitCount)]
			target[*next] = value
			*next++
		}
		source, target = target, source
	}
	for end := range values {
		for index := end; index > 0 && values[index] < values[index-1]; index-- {
			values[index], values[index-1] = values[index-1], values[index]
		}
	}
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// locateCells returns one cell in each of three consecutive segments, and the mask of their XOR. The token
// alone selects the segments, so that a build from sorted entries passes through memory in order.
func (t *boundTable) locateCells(entry uint64) (indexes [3]uint64, mask uint16) {
	value := entry &^ stepCodeMask
	segment, _ := bits.Mul64(value, t.segmentCount)
	hash := mixBits(value + t.seed)
	for position := range uint64(3) {
		indexes[position] = (segment+position)*t.segmentLength + hash>>(18*position)&(t.segmentLength-1)
	}
	return indexes, uint16(mixBits(hash))
}

// assignCells solves the table by hypergraph peeling, and returns false if the seed gives a cycle.
func (t *boundTable) assignCells(entries []uint64) bool {
	cellCount := uint32((t.segmentCount + 2) * t.segmentLength)
	degrees, entryXORs := make([]uint16, cellCount), make([]uint64, cellCount)
	for _, entry := range entries {
		indexes, _ := t.locateCells(entry)
		for _, index := range indexes {
			degrees[index]++
			entryXORs[index] ^= entry
		}
	}
	order := make([]uint32, 0, len(entries))
	var stack []uint32
	for start := range cellCount {
		for stack = append(stack, start); len(stack) > 0; {
			cell := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			if degrees[cell] != 1 {
				continue
			}
			order = append(order, cell)
			indexes, _ := t.locateCells(entryXORs[cell])
			for _, index := range indexes {
				degrees[index]--
				if uint32(index) != cell {
					// The scan reaches the later cells by itself.
					entryXORs[index] ^= entryXORs[cell]
					if degrees[index] == 1 && uint32(index) < start {
						stack = append(stack, uint32(index))
					}
				}
			}
		}
	}
	if len(order) != len(entries) {
		return false
	}
	t.cells = make([]byte, 2*cellCount)
	for _, cell := range slices.Backward(order) {
		binary.LittleEndian.PutUint16(t.cells[2*cell:], t.getCode(entryXORs[cell])^uint16(entryXORs[cell]&stepCodeMask))
	}
	return true
}

// getCode returns the step code of a stored token value, and a uniform value for any other.
func (t *boundTable) getCode(value uint64) uint16 {
	indexes, code := t.locateCells(value)
	for _, index := range indexes {
		code ^= binary.LittleEndian.Uint16(t.cells[2*index:])
	}
	return code
}

func (t *boundTable) validate() error {
	byteCount := uint64(len(t.cells))
	if byteCount > 0 && (bits.OnesCount64(t.segmentLength) != 1 || t.segmentCount == 0 || max(t.segmentLength, t.segmentCount) > byteCount ||
		2*(t.segmentCount+2)*t.segmentLength != byteCount) {
		return errors.New("the table's segments do not match its size")
	}
	return nil
}
