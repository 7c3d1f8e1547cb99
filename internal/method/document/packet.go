package document

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"strconv"

	"tolvera.example/oncopool/internal/method/evidence"
)

// An element of a packet's member details has these columns. Only the therapies with a course have one,
// because a regimen list has up to 64 rows and a packet few of them.
const (
	columnTherapy = iota
	columnExcess
	columnOverlap
	columnCombinationCourses
	// A packet with a life table also has at_risk for each interval, and then events for each.
	columnAtRisk
	columnEvents        = columnAtRisk + evidence.IntervalCount
	lifeTableColumnsEnd = columnEvents + evidence.IntervalCount
)

// PrerenderPacket stores the text of packet in it, so that each document only copies that.
func PrerenderPacket(packet *evidence.Packet) {
	var scratch [2048]byte
	packet.Rendered = append([]byte(nil), appendPacket(scratch[:0], packet)...)
}

// appendPacket completes a packet's object. The packet has no blocks, earlier packet or unpaid sections.
func appendPacket(buffer []byte, packet *evidence.Packet) []byte {
	if packet.Rendered != nil {
		return append(buffer, packet.Rendered...)
	}
	buffer = strconv.AppendUint(appendKey(buffer, "evidence_version"), packet.EvidenceVersion, 10)
	buffer = append(hex.AppendEncode(append(buffer, `,"release_id":"`...), packet.ReleaseID[:]), '"')
	buffer = appendNumber(buffer, "patient_count", packet.PatientCount)
	buffer = appendCounts(appendKey(buffer, "responders"), packet.Responders)
	buffer = appendCounts(appendKey(buffer, "non_responders"), packet.NonResponders)
	buffer = appendStandardErrors(appendKey(buffer, "std_error"), packet)
	buffer = appendNumber(buffer, "noise_variance", packet.NoiseVariance)
	buffer = appendDetails(appendKey(buffer, "details"), packet)
	if len(packet.Partners) > 0 {
		buffer = append(buffer, `,"partners":[`...)
		for _, pair := range packet.Partners {
			buffer = appendCounts(appendSeparator(buffer), []int32{int32(pair.Therapy), int32(pair.Partner), pair.CourseCount})
		}
		buffer = append(buffer, ']')
	}
	buffer = appendOptionalIndexes(buffer, "excluded", packet.Excluded)
	buffer = appendOptionalIndexes(buffer, "mostly_altered", packet.MostlyAltered)
	if packet.UnsentBound != 0 {
		buffer = appendNumber(buffer, "unsent_bound", packet.UnsentBound)
	}
	return append(buffer, '}')
}

func appendCounts(buffer []byte, counts []int32) []byte {
	buffer = append(buffer, '[')
	for _, count := range counts {
		if uint32(count) < 10 {
			buffer = append(buffer, '0'+byte(count), ',')
		} else {
			buffer = append(strconv.AppendInt(buffer, int64(count), 10), ',')
		}
	}
	return append(buffer[:len(buffer)-min(len(counts), 1)], ']')
}

// computeStandardError returns the standard deviation of a rate under a uniform prior, in thousandths from 1 to 289.
func computeStandardError(responders, nonResponders int32) int {
	alpha, beta := float64(max(responders, 0)+1), float64(max(nonResponders, 0)+1)
	sum := alpha + beta
	return max(int(float64(1000*math.Sqrt(alpha/sum*beta/sum/(sum+1)))+0.5), 1)
}

var standardErrorWithoutCourses = computeStandardError(0, 0)

// appendStandardErrors writes three decimals for each therapy.
func appendStandardErrors(buffer []byte, packet *evidence.Packet) []byte {
	buffer = append(buffer, '[')
	for therapy, responders := range packet.Responders {
		value := standardErrorWithoutCourses
		if nonResponders := packet.NonResponders[therapy]; responders|nonResponders != 0 {
			value = computeStandardError(responders, nonResponders)
		}
		buffer = append(buffer, '0', '.', '0'+byte(value/100), '0'+byte(value/10%10), '0'+byte(value%10), ',')
	}
	return append(buffer[:len(buffer)-min(len(packet.Responders), 1)], ']')
}

func appendDetails(buffer []byte, packet *evidence.Packet) []byte {
	buffer = append(buffer, '[')
	for mask := packet.ComputeTherapyMask(); mask != 0 && packet.NoiseVariance == 0; mask &= mask - 1 {
		therapy := bits.TrailingZeros64(mask)
		columns := [lifeTableColumnsEnd]int32{
			columnTherapy:            int32(therapy),
			columnExcess:             evidence.GetCount(packet.Excess, therapy),
			columnOverlap:            evidence.GetCount(packet.Overlap, therapy),
			columnCombinationCourses: evidence.GetCount(packet.CombinationCourses, therapy),
		}
		columnCount := columnAtRisk
		if len(packet.LifeTable) > 0 {
			copy(columns[columnAtRisk:], packet.LifeTable[therapy].AtRisk[:])
			copy(columns[columnEvents:], packet.LifeTable[therapy].Events[:])
			columnCount = lifeTableColumnsEnd
		}
		buffer = appendCounts(appendSeparator(buffer), columns[:columnCount])
	}
	return append(buffer, ']')
}

func appendOptionalIndexes(buffer []byte, key string, mask uint64) []byte {
	if mask == 0 {
		return buffer
	}
	buffer = append(appendKey(buffer, key), '[')
	for ; mask != 0; mask &= mask - 1 {
		buffer = strconv.AppendInt(appendSeparator(buffer), int64(bits.TrailingZeros64(mask)), 10)
	}
	return append(buffer, ']')
}

// packetObject holds what appendPacket wrote. A verification renders it again, which rejects every other spelling.
type packetObject struct {
	Site            string     `json:"site"`
	EvidenceVersion uint64     `json:"evidence_version"`
	ReleaseID       string     `json:"release_id"`
	PatientCount    int32      `json:"patient_count"`
	Responders      []int32    `json:"responders"`
	NonResponders   []int32    `json:"non_responders"`
	NoiseVariance   int32      `json:"noise_variance"`
	Details         [][]int32  `json:"details"`
	Partners        [][3]int32 `json:"partners"`
	Excluded        []uint     `json:"excluded"`
	MostlyAltered   []uint     `json:"mostly_altered"`
	UnsentBound     int32      `json:"unsent_bound"`
}

// parse returns the validated packet.
func (o *packetObject) parse(therapyCount int) (evidence.Packet, error) {
	packet := evidence.Packet{
		EvidenceVersion: o.EvidenceVersion, PatientCount: o.PatientCount, NoiseVariance: o.NoiseVariance,
		Responders: o.Responders, NonResponders: o.NonResponders, UnsentBound: o.UnsentBound,
		Excess: make([]int32, therapyCount), Overlap: make([]int32, therapyCount),
		CombinationCourses: make([]int32, therapyCount),
		Excluded:           newMask(o.Excluded), MostlyAltered: newMask(o.MostlyAltered),
	}
	releaseID, err := hex.DecodeString(o.ReleaseID)
	if err != nil || len(releaseID) != len(packet.ReleaseID) {
		return packet, fmt.Errorf("release_id %q is not %d bytes of hexadecimal", o.ReleaseID, len(packet.ReleaseID))
	}
	copy(packet.ReleaseID[:], releaseID)
	if len(o.Responders) != therapyCount || len(o.NonResponders) != therapyCount {
		return packet, fmt.Errorf("responders or non_responders does not have %d counts", therapyCount)
	}
	for _, triple := range o.Partners {
		partner := evidence.Partner{Therapy: uint8(triple[0]), Partner: uint8(triple[1]), CourseCount: triple[2]}
		packet.Partners = append(packet.Partners, partner)
	}
	if err := o.parseDetails(&packet); err != nil {
		return packet, err
	}
	return packet, packet.Validate()
}

func (o *packetObject) parseDetails(packet *evidence.Packet) error {
	columnCount := columnAtRisk
	if len(o.Details) > 0 && len(o.Details[0]) == lifeTableColumnsEnd {
		columnCount = lifeTableColumnsEnd
		packet.LifeTable = make([]evidence.LifeTableRow, len(packet.Responders))
	}
	for _, columns := range o.Details {
		if len(columns) != columnCount || uint32(columns[columnTherapy]) >= uint32(len(packet.Responders)) {
			return errors.New("an element of details has another length than the first, or an unknown therapy")
		}
		therapy := columns[columnTherapy]
		packet.Excess[therapy] = columns[columnExcess]
		packet.Overlap[therapy] = columns[columnOverlap]
		packet.CombinationCourses[therapy] = columns[columnCombinationCourses]
		if packet.LifeTable != nil {
			copy(packet.LifeTable[therapy].AtRisk[:], columns[columnAtRisk:])
			copy(packet.LifeTable[therapy].Events[:], columns[columnEvents:])
		}
	}
	return nil
}

func newMask(indexes []uint) (mask uint64) {
	for _, index := range indexes {
		mask |= 1 << index
	}
	return mask
}
