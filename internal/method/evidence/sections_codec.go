package evidence

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"tolvera.example/oncopool/internal/platform/varint"
)

// A section is its tag, its length and its content. Tags ascend, and an empty section is absent.
// Answer records store sections, so the content of a tag never changes.
const (
	// The number of blocks; for each, its cancer type and what AppendPacket writes after the release id.
	tagBlocks = 1 + iota
	// AppendPacket.
	tagEarlier
	// The bit mask of the therapies with partners; for each, the bit mask of its partners; the course counts.
	tagPartners
	// Excluded and MostlyAltered.
	tagExclusions
	// UnsentBound.
	tagUnsentBound
	// UnpaidSections.
	tagUnpaidSections
	// The result of appendLifeTable.
	tagLifeTable
)

// AppendPacketWithSections appends AppendPacket, the total length of the sections, and the sections.
// No encoding is a prefix of another. It can overwrite the capacity of buffer beyond the length that it returns.
func AppendPacketWithSections(buffer []byte, packet *Packet) []byte {
	buffer = AppendPacket(buffer, packet)
	return insertLength(appendSections(buffer, packet), len(buffer))
}

// ReadPacketWithSections decodes and validates what AppendPacketWithSections wrote.
func ReadPacketWithSections(reader *varint.Reader, packet *Packet, therapyCount int) error {
	if err := ReadPacket(reader, packet, therapyCount); err != nil {
		return err
	}
	var parser ReplyParser
	return parser.parseSections(reader.ReadBytes(), packet)
}

// insertLength inserts the length of buffer[start:] at start.
func insertLength(buffer []byte, start int) []byte {
	var length [binary.MaxVarintLen64]byte
	return slices.Insert(buffer, start, varint.AppendCount(length[:0], len(buffer)-start)...)
}

func appendSections(buffer []byte, packet *Packet) []byte {
	if packet.encoding != nil {
		return append(buffer, packet.sectionEncoding...)
	}
	if len(packet.Blocks) > 0 {
		buffer = insertLength(appendBlocks(append(buffer, tagBlocks), packet), len(buffer)+1)
	}
	if packet.Earlier != nil {
		buffer = insertLength(AppendPacket(append(buffer, tagEarlier), packet.Earlier), len(buffer)+1)
	}
	if len(packet.Partners) > 0 {
		buffer = insertLength(appendPartners(append(buffer, tagPartners), packet), len(buffer)+1)
	}
	if packet.Excluded|packet.MostlyAltered != 0 {
		buffer = insertLength(appendExclusions(append(buffer, tagExclusions), packet), len(buffer)+1)
	}
	if packet.UnsentBound != 0 {
		buffer = insertLength(varint.AppendCount(append(buffer, tagUnsentBound), int(packet.UnsentBound)), len(buffer)+1)
	}
	if packet.UnpaidSections != 0 {
		buffer = append(buffer, tagUnpaidSections, 1, byte(packet.UnpaidSections))
	}
	if len(packet.LifeTable) > 0 {
		buffer = insertLength(appendLifeTable(append(buffer, tagLifeTable), packet), len(buffer)+1)
	}
	return buffer
}

func appendBlocks(buffer []byte, packet *Packet) []byte {
	buffer = varint.AppendCount(buffer, len(packet.Blocks))
	for index := range packet.Blocks {
		block := &packet.Blocks[index]
		buffer = appendCaseMix(appendCounts(varint.AppendBytes(buffer, block.CancerType), &block.Packet), &block.Packet)
	}
	return buffer
}

func appendPartners(buffer []byte, packet *Packet) []byte {
	var therapyMask uint64
	var partnerMasks [MaxTherapyCount]uint64
	for _, pair := range packet.Partners {
		therapyMask |= 1 << pair.Therapy
		partnerMasks[pair.Therapy] |= 1 << pair.Partner
	}
	for buffer = binary.AppendUvarint(buffer, therapyMask); therapyMask != 0; therapyMask &= therapyMask - 1 {
		buffer = binary.AppendUvarint(buffer, partnerMasks[bits.TrailingZeros64(therapyMask)])
	}
	for _, pair := range packet.Partners {
		buffer = varint.AppendCount(buffer, int(pair.CourseCount))
	}
	return buffer
}

func appendExclusions(buffer []byte, packet *Packet) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, packet.Excluded), packet.MostlyAltered)
}

// parseSections decodes and validates what appendSections wrote. packet has its validated totals.
func (p *ReplyParser) parseSections(data []byte, packet *Packet) error {
	sections := varint.NewReader(data)
	for previousTag := uint64(0); sections.Len() > 0; {
		tag := sections.ReadUint()
		if tag <= previousTag {
			return fmt.Errorf("section tag %d does not exceed %d", tag, previousTag)
		}
		if err := p.parseSection(tag, sections.ReadBytes(), packet); err != nil {
			return fmt.Errorf("section %d: %w", tag, err)
		}
		previousTag = tag
	}
	if err := sections.Finish(); err != nil {
		return err
	}
	return packet.validateSections()
}

func (p *ReplyParser) parseSection(tag uint64, content []byte, packet *Packet) (err error) {
	reader := varint.NewReader(content)
	switch tag {
	case tagBlocks:
		err = p.readBlocks(&reader, packet)
	case tagEarlier:
		packet.Earlier = &p.earlier.Allocate(1)[0]
		err = readPacket(&reader, packet.Earlier, p.counts.Allocate(packetArrayCount*len(packet.Responders)), &p.packed)
	case tagPartners:
		err = p.readPartners(&reader, packet)
	case tagExclusions:
		packet.Excluded, packet.MostlyAltered = reader.ReadUint(), reader.ReadUint()
	case tagUnsentBound:
		packet.UnsentBound = int32(min(reader.ReadUint(), UnknownBound)) // It saturates, so that an oversized one fails validation.
	case tagUnpaidSections:
		packet.UnpaidSections = SectionSet(min(reader.ReadUint(), math.MaxUint8))
	case tagLifeTable:
		err = p.readLifeTable(&reader, packet)
	default:
		err = fmt.Errorf("expected a tag up to %d", tagLifeTable)
	}
	if err != nil {
		return err
	}
	return reader.Finish()
}

func (p *ReplyParser) readBlocks(reader *varint.Reader, packet *Packet) error {
	blockCount := reader.ReadUint()
	if blockCount == 0 || blockCount > MaxBlockCount {
		return fmt.Errorf("block count %d is outside 1 to %d", blockCount, MaxBlockCount)
	}
	packet.Blocks = p.blocks.Allocate(int(blockCount))
	for index := range packet.Blocks {
		block := &packet.Blocks[index]
		block.CancerType = string(reader.ReadBytes())
		if err := readArrays(reader, &block.Packet, p.counts.Allocate(packetArrayCount*len(packet.Responders)), &p.packed); err != nil {
			return err
		}
	}
	return nil
}

func (p *ReplyParser) readPartners(reader *varint.Reader, packet *Packet) error {
	var partnerMasks [MaxTherapyCount]uint64
	therapyMask, pairCount := reader.ReadUint(), 0
	for mask := therapyMask; mask != 0; mask &= mask - 1 {
		partnerMask := reader.ReadUint()
		partnerMasks[bits.TrailingZeros64(mask)] = partnerMask
		pairCount += bits.OnesCount64(partnerMask)
	}
	if pairCount == 0 || pairCount > reader.Len() {
		return fmt.Errorf("%d pairs of therapies have %d bytes of counts", pairCount, reader.Len())
	}
	pairs := p.partners.Allocate(pairCount)[:0]
	for ; therapyMask != 0; therapyMask &= therapyMask - 1 {
		therapy := bits.TrailingZeros64(therapyMask)
		for mask := partnerMasks[therapy]; mask != 0; mask &= mask - 1 {
			// The count saturates, so that an oversized one fails validation.
			pairs = append(pairs, Partner{uint8(therapy), uint8(bits.TrailingZeros64(mask)), int32(min(reader.ReadUint(), MaxPatientCount+1))})
		}
	}
	packet.Partners = pairs
	return nil
}
