package evidence

import (
	"fmt"

	"tolvera.example/oncopool/internal/method/arena"
	"tolvera.example/oncopool/internal/platform/varint"
)

// MaxReplyBytes exceeds the length of every valid reply, with its token.
const MaxReplyBytes = 64 << 10

// AppendReply appends the encoding of reply. Equal replies have equal encodings.
//
//	state
//	Refused, Missing, and Abstained with a reason: reason
//	ReasonWithheld: the bound and the retry; ReasonBudgetExhausted: the retry, unless it is RetryNever
//	Included: therapy count, AppendPacket, the sections
func AppendReply(buffer []byte, reply *Reply) []byte {
	buffer = append(buffer, byte(reply.State))
	switch {
	case reply.State == Included:
		return appendSections(AppendPacket(varint.AppendCount(buffer, len(reply.Packet.Responders)), &reply.Packet), &reply.Packet)
	case reply.State == Abstained && reply.Reason == ReasonNone:
		return buffer
	case reply.IsWithheld():
		return append(buffer, byte(reply.Reason), byte(reply.WithheldBound), byte(reply.Retry))
	case reply.Retry != RetryNever:
		return append(buffer, byte(reply.Reason), byte(reply.Retry))
	}
	return append(buffer, byte(reply.Reason))
}

// PeekState returns the state of a reply that AppendReply encoded.
func PeekState(data []byte) State { return State(data[0]) }

// PeekIsWithheld is Reply.IsWithheld for a reply that AppendReply encoded.
func PeekIsWithheld(data []byte) bool {
	return PeekState(data) == Abstained && len(data) > 1 && Reason(data[1]) == ReasonWithheld
}

// PeekTherapyCount returns the length of the arrays of a packet's reply that AppendReply encoded.
func PeekTherapyCount(data []byte) int { return int(data[1]) } // MaxTherapyCount fits in a varint of one byte.

// PeekReply decodes a packet's reply that AppendReply encoded, except for the counts by therapy.
func PeekReply(data []byte) Reply {
	reply := Reply{State: PeekState(data)}
	reader := varint.NewReader(data[1:])
	reader.ReadUint() // the therapy count
	readIdentity(&reader, &reply.Packet)
	readLayout(&reader, &reply.Packet)
	return reply
}

// ParseReply decodes and validates a site's reply. The result does not alias data.
func ParseReply(data []byte, therapyCount int) (Reply, error) {
	var parser ReplyParser
	if _, err := parser.Parse(data, therapyCount); err != nil {
		return Reply{}, err
	}
	parser.reply.Packet.encoding, parser.reply.Packet.sectionEncoding = nil, nil
	return parser.reply, nil
}

// ReplyParser decodes a series of replies. The zero value allocates each packet by itself.
type ReplyParser struct {
	reply    Reply
	packed   packedValues
	counts   arena.Arena[int32]
	blocks   arena.Arena[Block]
	earlier  arena.Arena[Packet]
	partners arena.Arena[Partner]

	lifeTables arena.Arena[LifeTableRow]
}

var (
	countPool   arena.Pool[int32]
	blockPool   arena.Pool[Block]
	earlierPool arena.Pool[Packet]
	partnerPool arena.Pool[Partner]

	lifeTablePool arena.Pool[LifeTableRow]
)

// Reset ends the use of the packets that were parsed since the last Reset. Later ones share their memory with those of other parsers.
func (p *ReplyParser) Reset() {
	p.counts.Pool, p.blocks.Pool, p.earlier.Pool, p.partners.Pool = &countPool, &blockPool, &earlierPool, &partnerPool
	p.counts.Release()
	p.blocks.Release()
	p.earlier.Release()
	p.partners.Release()
	p.lifeTables.Pool = &lifeTablePool
	p.lifeTables.Release()
}

// Parse is ParseReply for data that nobody modifies afterwards. The packet keeps it, so that
// AppendPacket only copies. The next call overwrites the result, but not a copy of it.
func (p *ReplyParser) Parse(data []byte, therapyCount int) (*Reply, error) {
	p.reply = Reply{}
	reply, reader := &p.reply, varint.NewReader(data)
	state := reader.ReadUint()
	var err error
	switch state {
	case uint64(Abstained):
		reply.State = Abstained
		if reader.Len() > 0 {
			reason := reader.ReadUint()
			reply.Reason = Reason(reason)
			if uint64(reply.Reason) != reason || !reply.Reason.IsAbstentionReason() {
				return nil, fmt.Errorf("unknown abstention reason %d", reason)
			}
		}
		if reply.IsWithheld() {
			reply.WithheldBound = int32(min(reader.ReadUint(), UnknownBound))
			reply.Retry, err = readRetry(&reader), ValidateWithheldBound(reply.WithheldBound)
		}
	case uint64(Missing):
		reason := reader.ReadUint()
		if reply.Reason = Reason(reason); uint64(reply.Reason) != reason || !reply.Reason.IsMissingReplyReason() {
			return nil, fmt.Errorf("unknown reason %d of a missing reply", reason)
		}
	case uint64(Refused):
		reason := reader.ReadUint()
		if reason < uint64(ReasonBudgetExhausted) || reason > uint64(ReasonRequesterLimit) {
			return nil, fmt.Errorf("unknown refusal reason %d", reason)
		}
		reply.State, reply.Reason = Refused, Reason(reason)
		if reply.Reason == ReasonBudgetExhausted && reader.Len() > 0 {
			reply.Retry = min(readRetry(&reader), RetryIfDecisive)
		}
	case uint64(Included):
		if count := reader.ReadUint(); count != uint64(therapyCount) {
			return nil, fmt.Errorf("packet has %d therapies, expected %d", count, therapyCount)
		}
		reply.State = Included
		err = p.parsePacket(reader.ReadRest(), &reply.Packet, therapyCount)
	default:
		err = fmt.Errorf("unknown reply state %d", state)
	}
	if err == nil {
		err = reader.Finish()
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

func readRetry(reader *varint.Reader) Retry {
	return Retry(min(reader.ReadUint(), uint64(RetryAlways)))
}

// ValidateWithheldBound returns an error unless a withheld packet can have bound.
func ValidateWithheldBound(bound int32) error {
	if bound < MinPatientCount || bound > MaxWithheldBound {
		return fmt.Errorf("the bound %d of a withheld packet is outside %d to %d", bound, MinPatientCount, MaxWithheldBound)
	}
	return nil
}

func (p *ReplyParser) parsePacket(data []byte, packet *Packet, therapyCount int) error {
	reader := varint.NewReader(data)
	if err := readPacket(&reader, packet, p.counts.Allocate(packetArrayCount*therapyCount), &p.packed); err != nil {
		return err
	}
	length := len(data) - reader.Len()
	packet.encoding, packet.sectionEncoding = data[:length:length], reader.ReadRest()
	if err := reader.Finish(); err != nil {
		return err
	}
	return p.parseSections(packet.sectionEncoding, packet)
}
