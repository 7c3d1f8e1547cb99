package evidence

import (
	"encoding/binary"
	"fmt"
	"math"

	"tolvera.example/oncopool/internal/varint"
)

// AppendReply appends the encoding of reply. Equal replies have equal encodings.
// Answer records store it, so the format never changes.
//
//	state, catalog bound
//	Refused, Missing: reason
//	Included: evidence version, release id, patient count, noise variance, therapy count,
//	          bit mask of the therapies with a nonzero count, and both counts of each of those
func AppendReply(buffer []byte, reply *Reply) []byte {
	buffer = append(buffer, byte(reply.State), encodeBound(reply.CatalogBound))
	switch reply.State {
	case Abstained:
		return buffer
	case Refused, Missing:
		return append(buffer, byte(reply.Reason))
	case Included:
	}
	packet := &reply.Packet
	buffer = append(binary.AppendUvarint(buffer, packet.EvidenceVersion), packet.ReleaseID[:]...)
	buffer = binary.AppendVarint(buffer, int64(packet.PatientCount))
	buffer = binary.AppendVarint(buffer, int64(packet.NoiseVariance))
	var mask uint64
	for index, responders := range packet.Responders {
		if responders != 0 || packet.NonResponders[index] != 0 {
			mask |= 1 << index
		}
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(packet.Responders))), mask)
	for index, responders := range packet.Responders {
		if mask&(1<<index) != 0 {
			buffer = binary.AppendVarint(buffer, int64(responders))
			buffer = binary.AppendVarint(buffer, int64(packet.NonResponders[index]))
		}
	}
	return buffer
}

// PeekState returns the state of a reply that AppendReply encoded.
func PeekState(data []byte) State { return State(data[0]) }

// PeekReply decodes a packet's reply that AppendReply encoded, except for the counts by therapy.
func PeekReply(data []byte) Reply {
	reply := Reply{State: PeekState(data), CatalogBound: decodeBound(data[1])}
	reader := varint.NewReader(data[2:])
	readPacketHeader(&reader, &reply.Packet)
	return reply
}

// ParseReply decodes and validates a site's reply. The result does not alias data.
func ParseReply(data []byte, therapyCount int) (Reply, error) {
	reader := varint.NewReader(data)
	state, boundCode := reader.ReadUint(), reader.ReadUint()
	if boundCode > maxBoundCode {
		return Reply{}, fmt.Errorf("catalog bound code %d exceeds %d", boundCode, maxBoundCode)
	}
	reply := Reply{CatalogBound: decodeBound(byte(boundCode))}
	var err error
	switch state {
	case uint64(Abstained):
		reply.State = Abstained
	case uint64(Refused):
		reason := reader.ReadUint()
		if reason < uint64(ReasonBudgetExhausted) || reason > uint64(ReasonRequesterLimit) {
			return Reply{}, fmt.Errorf("unknown refusal reason %d", reason)
		}
		reply.State, reply.Reason = Refused, Reason(reason)
	case uint64(Included):
		reply.State = Included
		err = readPacket(&reader, &reply.Packet, therapyCount)
	default:
		err = fmt.Errorf("unknown reply state %d", state)
	}
	if err == nil {
		err = reader.Finish()
	}
	if err != nil {
		return Reply{}, err
	}
	return reply, nil
}

func readPacketHeader(reader *varint.Reader, packet *Packet) {
	packet.EvidenceVersion = reader.ReadUint()
	copy(packet.ReleaseID[:], reader.ReadFixed(uint64(len(packet.ReleaseID))))
	packet.PatientCount, packet.NoiseVariance = readCount(reader), readCount(reader)
}

func readPacket(reader *varint.Reader, packet *Packet, therapyCount int) error {
	readPacketHeader(reader, packet)
	if count := reader.ReadUint(); count != uint64(therapyCount) {
		return fmt.Errorf("packet has %d therapies, expected %d", count, therapyCount)
	}
	mask := reader.ReadUint()
	if mask>>therapyCount != 0 {
		return fmt.Errorf("packet has counts beyond therapy %d", therapyCount)
	}
	counts := make([]int32, 2*therapyCount)
	packet.Responders, packet.NonResponders = counts[:therapyCount:therapyCount], counts[therapyCount:]
	for index := range therapyCount {
		if mask&(1<<index) != 0 {
			packet.Responders[index], packet.NonResponders[index] = readCount(reader), readCount(reader)
		}
	}
	return packet.Validate()
}

// readCount saturates, so that an oversized count fails validation instead of wrapping around.
func readCount(reader *varint.Reader) int32 {
	return int32(min(max(reader.ReadInt(), math.MinInt32), math.MaxInt32))
}
