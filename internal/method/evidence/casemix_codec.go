package evidence

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"tolvera.example/oncopool/internal/platform/varint"
)

// AppendPacket appends AppendOutcomes and then a column for each of Excess, Overlap and CombinationCourses, and no section. Answer
// records store it, so the format never changes. It can overwrite the capacity of buffer beyond the length that it returns.
//
//	column: bit width; the zigzag value of each therapy with a nonzero count, packed from the low bit up
func AppendPacket(buffer []byte, packet *Packet) []byte {
	if packet.encoding != nil {
		return append(buffer, packet.encoding...)
	}
	return appendCaseMix(AppendOutcomes(buffer, packet), packet)
}

func appendCaseMix(buffer []byte, packet *Packet) []byte {
	mask := packet.ComputeTherapyMask()
	for _, column := range [...][]int32{packet.Excess, packet.Overlap, packet.CombinationCourses} {
		buffer = appendColumn(buffer, column, mask)
	}
	return buffer
}

// ReadPacket decodes and validates what AppendPacket wrote. Every array gets therapyCount elements.
func ReadPacket(reader *varint.Reader, packet *Packet, therapyCount int) error {
	var packed packedValues
	return readPacket(reader, packet, make([]int32, packetArrayCount*therapyCount), &packed)
}

// packetArrayCount is the number of a packet's arrays by therapy.
const packetArrayCount = 5

// readPacket stores the arrays in counts, which must hold packetArrayCount zeros per therapy.
func readPacket(reader *varint.Reader, packet *Packet, counts []int32, packed *packedValues) error {
	readIdentity(reader, packet)
	if err := readArrays(reader, packet, counts, packed); err != nil {
		return err
	}
	return packet.Validate()
}

// readArrays is readPacket for what appendCounts and appendCaseMix wrote, without validation.
func readArrays(reader *varint.Reader, packet *Packet, counts []int32, packed *packedValues) error {
	therapyCount := len(counts) / packetArrayCount
	if err := readCounts(reader, packet, counts[:2*therapyCount:2*therapyCount], packed); err != nil {
		return err
	}
	counts = counts[2*therapyCount:]
	mask := packet.ComputeTherapyMask()
	for index := range 3 {
		if err := readColumn(reader, counts[index*therapyCount:], mask, packed); err != nil {
			return err
		}
	}
	packet.Excess, packet.Overlap = counts[:therapyCount:therapyCount], counts[therapyCount:2*therapyCount:2*therapyCount]
	packet.CombinationCourses = counts[2*therapyCount:]
	return nil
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

// appendColumn relies on Validate: a therapy outside mask has the value 0.
func appendColumn(buffer []byte, column []int32, mask uint64) []byte {
	var values [MaxTherapyCount]uint32
	var union uint32
	valueCount := 0
	for ; mask != 0 && len(column) > 0; mask &= mask - 1 {
		value := column[bits.TrailingZeros64(mask)]
		zigzag := uint32(value<<1 ^ value>>31)
		values[valueCount], union = zigzag, union|zigzag
		valueCount++
	}
	width := uint(bits.Len32(union))
	return appendPacked(append(buffer, byte(width)), values[:valueCount], width)
}

func readColumn(reader *varint.Reader, column []int32, mask uint64, packed *packedValues) error {
	width := reader.ReadUint()
	if width > maxCountWidth {
		return fmt.Errorf("packet has a column of %d bits", width)
	}
	if width == 0 {
		return nil
	}
	copy(packed[:], reader.ReadFixed((width*uint64(bits.OnesCount64(mask))+7)/8))
	for bitOffset := uint64(0); mask != 0; mask, bitOffset = mask&(mask-1), bitOffset+width {
		zigzag := packed.getValue(bitOffset, width)
		column[bits.TrailingZeros64(mask)] = int32(zigzag>>1) ^ -int32(zigzag&1)
	}
	return nil
}

// appendPacked packs values of one width from the low bit up.
func appendPacked(buffer []byte, values []uint32, width uint) []byte {
	var pending uint64
	var bitCount uint
	for _, value := range values {
		pending |= uint64(value) << (bitCount & 31)
		bitCount += width
		if bitCount >= 32 {
			buffer, pending, bitCount = binary.LittleEndian.AppendUint32(buffer, uint32(pending)), pending>>32, bitCount-32
		}
	}
	return binary.LittleEndian.AppendUint32(buffer, uint32(pending))[:len(buffer)+int(bitCount+7)/8]
}

const maxPackedBytes = 2 * MaxTherapyCount * maxCountWidth / 8

// packedValues holds what appendPacked wrote. The padding lets every value be read with one load and no bounds check.
type packedValues [maxPackedBytes + wordBytes]byte

func (p *packedValues) getValue(bitOffset, width uint64) uint32 {
	start := bitOffset / 8 % maxPackedBytes
	return uint32(binary.LittleEndian.Uint64(p[start:start+wordBytes]) >> (bitOffset % 8) & (1<<(width&63) - 1))
}
