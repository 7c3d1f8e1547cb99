package document

import (
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
)

// appendSections appends a member for each section that packet has.
func appendSections(buffer []byte, packet *evidence.Packet) []byte {
	if len(packet.Blocks) > 0 {
		buffer = append(buffer, `,"blocks":[`...)
		for index := range packet.Blocks {
			block := &packet.Blocks[index]
			buffer = AppendStringMember(append(AppendSeparator(buffer), '{'), "cancer_type", block.CancerType)
			buffer = append(appendCaseMix(appendOutcomes(buffer, &block.Packet), &block.Packet), '}')
		}
		buffer = append(buffer, ']')
	}
	if earlier := packet.Earlier; earlier != nil {
		buffer = appendRelease(append(buffer, `,"earlier":{`...), earlier)
		buffer = append(appendCaseMix(appendOutcomes(buffer, earlier), earlier), '}')
	}
	if len(packet.Partners) > 0 {
		buffer = append(buffer, `,"partners":[`...)
		for _, pair := range packet.Partners {
			buffer = append(appendCounts(append(AppendSeparator(buffer), '['), []int32{int32(pair.Therapy), int32(pair.Partner), pair.CourseCount}), ']')
		}
		buffer = append(buffer, ']')
	}
	buffer = appendOptionalIndexes(buffer, "excluded", TherapySet(packet.Excluded))
	buffer = appendOptionalIndexes(buffer, "mostly_altered", TherapySet(packet.MostlyAltered))
	if packet.UnsentBound != 0 {
		buffer = AppendInt(AppendKey(buffer, "unsent_bound"), packet.UnsentBound)
	}
	if packet.UnpaidSections != 0 {
		buffer = AppendStringsMember(buffer, "unpaid_sections", TherapySet(packet.UnpaidSections).ListNames(evidence.SectionNames[:]))
	}
	return buffer
}

func appendOptionalIndexes(buffer []byte, key string, therapies TherapySet) []byte {
	if therapies == 0 {
		return buffer
	}
	buffer = append(AppendKey(buffer, key), '[')
	for therapy := range therapies.All() {
		buffer = AppendInt(AppendSeparator(buffer), therapy)
	}
	return append(buffer, ']')
}

// sectionsEntry holds what appendSections wrote. A verification renders it again, which rejects every other spelling.
type sectionsEntry struct {
	Blocks []struct {
		CancerType string `json:"cancer_type"`
		countsEntry
	} `json:"blocks"`
	Earlier        *releaseEntry `json:"earlier"`
	Partners       [][3]int32    `json:"partners"`
	Excluded       []uint        `json:"excluded"`
	MostlyAltered  []uint        `json:"mostly_altered"`
	UnsentBound    int32         `json:"unsent_bound"`
	UnpaidSections []string      `json:"unpaid_sections"`
}

func (e *sectionsEntry) parseInto(packet *evidence.Packet) error {
	for _, block := range e.Blocks {
		packet.Blocks = append(packet.Blocks, evidence.Block{CancerType: block.CancerType, Packet: block.newPacket()})
	}
	for _, triple := range e.Partners {
		packet.Partners = append(packet.Partners, evidence.Partner{Therapy: uint8(triple[0]), Partner: uint8(triple[1]), CourseCount: triple[2]})
	}
	packet.Excluded, packet.MostlyAltered, packet.UnsentBound = newMask(e.Excluded), newMask(e.MostlyAltered), e.UnsentBound
	for index, name := range evidence.SectionNames {
		if slices.Contains(e.UnpaidSections, name) {
			packet.UnpaidSections |= 1 << index
		}
	}
	if e.Earlier == nil {
		return nil
	}
	earlier, err := e.Earlier.parse(packet.NoiseVariance)
	packet.Earlier = &earlier
	return err
}

func newMask(indexes []uint) (mask uint64) {
	for _, index := range indexes {
		mask |= 1 << index
	}
	return mask
}
