package evidence

import (
	"fmt"

	"tolvera.example/oncopool/internal/platform/varint"
)

// AppendReply appends the encoding of reply. Equal replies have equal encodings.
//
//	state
//	Refused, Missing: reason
//	Included: therapy count, AppendPacket
func AppendReply(buffer []byte, reply *Reply) []byte {
	buffer = append(buffer, byte(reply.State))
	switch reply.State {
	case Abstained:
		return buffer
	case Refused, Missing:
		return append(buffer, byte(reply.Reason))
	case Included:
	}
	return AppendPacket(varint.AppendCount(buffer, len(reply.Packet.Responders)), &reply.Packet)
}

// PeekState returns the state of a reply that AppendReply encoded.
func PeekState(data []byte) State { return State(data[0]) }

// PeekReply decodes a packet's reply that AppendReply encoded, except for the counts by therapy.
func PeekReply(data []byte) Reply {
	reply := Reply{State: PeekState(data)}
	reader := varint.NewReader(data[1:])
	reader.ReadUint() // the therapy count
	readPacketHeader(&reader, &reply.Packet)
	return reply
}

// ParseSharedReply is ParseReply for data that nobody modifies afterwards. The packet keeps it, so that AppendPacket only copies.
func ParseSharedReply(data []byte, therapyCount int) (Reply, error) {
	reply, err := ParseReply(data, therapyCount)
	if reply.State == Included {
		reader := varint.NewReader(data)
		reader.ReadUint() // the state
		reader.ReadUint() // the therapy count
		reply.Packet.encoding = reader.ReadRest()
	}
	return reply, err
}

// ParseReply decodes and validates a site's reply. The result does not alias data.
func ParseReply(data []byte, therapyCount int) (Reply, error) {
	reader := varint.NewReader(data)
	state := reader.ReadUint()
	var reply Reply
	var err error
	switch state {
	case uint64(Abstained):
		reply.State = Abstained
	case uint64(Missing):
		if reason := reader.ReadUint(); reason != uint64(ReasonUnavailable) {
			return Reply{}, fmt.Errorf("unknown reason %d of a missing reply", reason)
		}
		reply.Reason = ReasonUnavailable
	case uint64(Refused):
		reason := reader.ReadUint()
		if reason < uint64(ReasonBudgetExhausted) || reason > uint64(ReasonRequesterLimit) {
			return Reply{}, fmt.Errorf("unknown refusal reason %d", reason)
		}
		reply.State, reply.Reason = Refused, Reason(reason)
	case uint64(Included):
		if count := reader.ReadUint(); count != uint64(therapyCount) {
			return Reply{}, fmt.Errorf("packet has %d therapies, expected %d", count, therapyCount)
		}
		reply.State = Included
		err = ReadPacket(&reader, &reply.Packet, therapyCount)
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
