package evidence

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/varint"
)

// AppendPacket appends AppendOutcomes and then a column for each of Excess, Overlap and CombinationCourses. Answer
// records store it, so the format never changes. It can overwrite the capacity of buffer beyond the length that it returns.
//
//	column: bit width; the zigzag value of each therapy with a nonzero count, packed from the low bit up
func AppendPacket(buffer []byte, packet *Packet) []byte {
	buffer = AppendOutcomes(buffer, packet)
	mask := packet.ComputeTherapyMask()
	for _, column := range [...][]int32{packet.Excess, packet.Overlap, packet.CombinationCourses} {
		buffer = appendColumn(buffer, column, mask)
	}
	return buffer
}

// ReadPacket decodes and validates what AppendPacket wrote. Every array gets therapyCount elements.
func ReadPacket(reader *varint.Reader, packet *Packet, therapyCount int) error {
	counts := make([]int32, 5*therapyCount)
	if err := ReadOutcomes(reader, packet, counts[:2*therapyCount:2*therapyCount]); err != nil {
		return err
	}
	counts = counts[2*therapyCount:]
	mask := packet.ComputeTherapyMask()
	for index := range 3 {
		if err := readColumn(reader, counts[index*therapyCount:], mask); err != nil {
			return err
		}
	}
	packet.Excess, packet.Overlap = counts[:therapyCount:therapyCount], counts[therapyCount:2*therapyCount:2*therapyCount]
	packet.CombinationCourses = counts[2*therapyCount:]
	return packet.Validate()
}

// ComputeTherapyMask returns a bit for each therapy with a nonzero count.
func (p *Packet) ComputeTherapyMask() (mask uint64) {
	nonResponders := p.NonResponders[:len(p.Responders)]
	for therapy, responders := range p.Responders {
		either := responders | nonResponders[therapy]
		mask |= uint64(uint32(either|-either)>>31) << (therapy & 63)
	}
	return mask
}

func encodeZigzag(value int32) uint64 { return uint64(uint32(value<<1 ^ value>>31)) }

func appendColumn(buffer []byte, column []int32, mask uint64) []byte {
	var union uint64
	for _, value := range column {
		union |= encodeZigzag(value)
	}
	writer := bitWriter{width: uint(bits.Len64(union))}
	buffer = append(buffer, byte(writer.width))
	for ; union != 0 && mask != 0; mask &= mask - 1 {
		buffer = writer.appendValue(buffer, encodeZigzag(column[bits.TrailingZeros64(mask)]))
	}
	return writer.appendRemainder(buffer)
}

func readColumn(reader *varint.Reader, column []int32, mask uint64) error {
	width := reader.ReadUint()
	if width > maxCountWidth {
		return fmt.Errorf("packet has a column of %d bits", width)
	}
	// The padding lets every value be read with one load.
	var packed [profile.MaxTherapyCount*maxCountWidth/8 + wordBytes]byte
	copy(packed[:], reader.ReadFixed((width*uint64(bits.OnesCount64(mask))+7)/8))
	for bitOffset := uint64(0); width != 0 && mask != 0; mask, bitOffset = mask&(mask-1), bitOffset+width {
		zigzag := unpackValue(packed[:], bitOffset, width)
		column[bits.TrailingZeros64(mask)] = int32(zigzag>>1) ^ -int32(zigzag&1)
	}
	return nil
}

// bitWriter packs values of one width from the low bit up.
type bitWriter struct {
	pending                uint64
	width, pendingBitCount uint
}

func (w *bitWriter) appendValue(buffer []byte, value uint64) []byte {
	pending, bitCount := w.pending|value<<(w.pendingBitCount&7), w.pendingBitCount+w.width
	w.pending, w.pendingBitCount = pending>>(bitCount&56), bitCount%8
	return binary.LittleEndian.AppendUint64(buffer, pending)[:len(buffer)+int(bitCount/8)]
}

func (w *bitWriter) appendRemainder(buffer []byte) []byte {
	return append(buffer, byte(w.pending))[:len(buffer)+int(w.pendingBitCount+7)/8]
}

func unpackValue(packed []byte, bitOffset, width uint64) uint32 {
	return uint32(binary.LittleEndian.Uint64(packed[bitOffset/8:]) >> (bitOffset % 8) & (1<<width - 1))
}
