package wire

import (
	"encoding/binary"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/varint"
)

// The messages on a connection that an entry coordinator opens to a relaying one.
const (
	// KindGather is a message from the entry: a Gather.
	KindGather transport.Kind = iota + 32
	// KindReplies is a message from the relay: AppendRepliesPrefix, then any number of
	// AppendSiteReply items. The relay sends at least one for each Gather that it accepts.
	KindReplies
	// KindOverloaded is a message from the relay: the AppendRepliesPrefix of a Gather that it does not accept.
	KindOverloaded
	// KindPresence is a message from the relay, on connecting and after each change: a Presence.
	KindPresence
)

// maxGatherTime bounds how long a peer can make a relay hold a gather.
const maxGatherTime = 10 * time.Second

// Presence lists the sites that are attached to a coordinator.
type Presence struct {
	Definition DefinitionID
	Sites      []string
	// SilentSites are those among them that have asks outstanding and have replied to none for gather.MinFairWait.
	SilentSites []string
	// SiteRoundTrip is the median of the sites' shortest round trips, or 0 until the relay has asked them.
	SiteRoundTrip time.Duration
	// IsSaturated is set far above the peak load, where a late reply is probably queued and a second request would delay it further.
	IsSaturated bool
}

// Target is a site that a relay is to ask.
type Target struct {
	// Index is the site's index in the entry's roster. The relay returns it with the reply.
	Index uint64
	// Incarnation is the lowest incarnation of the site that may reply.
	Incarnation uint64
	Name        []byte
}

// Gather asks a relay for the replies of some of its sites. The relay responds to one
// without Targets in its next round, after the replies that are due for earlier ones.
type Gather struct {
	// Remaining is the time until the entry's deadline. Clocks are never compared.
	Remaining time.Duration
	Request   Request
	Targets   []Target
}

// AppendGatherPrefix appends the part of a KindGather payload that precedes its AppendTarget items.
func AppendGatherPrefix(buffer []byte, remaining time.Duration, encodedAsk []byte) []byte {
	return varint.AppendBytes(binary.AppendVarint(buffer, remaining.Milliseconds()), encodedAsk)
}

// AppendTarget appends one target of a Gather.
func AppendTarget(buffer []byte, target Target) []byte {
	return varint.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(buffer, target.Index), target.Incarnation), target.Name)
}

// ParseGather decodes a KindGather payload into gather, whose Targets it reuses. The result aliases payload.
func ParseGather(payload []byte, gather *Gather) error {
	reader := varint.NewReader(payload)
	gather.Remaining = time.Duration(min(max(reader.ReadInt(), 0), maxGatherTime.Milliseconds())) * time.Millisecond
	var err error
	if gather.Request, err = ParseRequest(reader.ReadBytes()); err != nil {
		return err
	}
	gather.Targets = gather.Targets[:0]
	for reader.Len() > 0 {
		gather.Targets = append(gather.Targets, Target{Index: reader.ReadUint(), Incarnation: reader.ReadUint(), Name: reader.ReadBytes()})
	}
	return reader.Finish()
}

// Replies is a decoded KindReplies or KindOverloaded message.
type Replies struct {
	RequestID uint64
	// ReplyLatency is the relay's estimate of how long its sites take to reply.
	ReplyLatency time.Duration
	// Items is for VisitSiteReplies.
	Items []byte
}

// AppendRepliesPrefix appends the part of a KindReplies payload that precedes its items.
func AppendRepliesPrefix(buffer []byte, requestID uint64, replyLatency time.Duration) []byte {
	return binary.AppendVarint(binary.AppendUvarint(buffer, requestID), replyLatency.Microseconds())
}

// ParseReplies decodes a KindReplies or KindOverloaded payload. The result aliases payload.
func ParseReplies(payload []byte) (Replies, error) {
	reader := varint.NewReader(payload)
	replies := Replies{RequestID: reader.ReadUint(), ReplyLatency: time.Duration(reader.ReadInt()) * time.Microsecond, Items: reader.ReadRest()}
	return replies, reader.Finish()
}

// AppendSiteReply appends one site's encoded reply to a KindReplies payload.
func AppendSiteReply(buffer []byte, targetIndex uint64, reply []byte) []byte {
	return varint.AppendBytes(binary.AppendUvarint(buffer, targetIndex), reply)
}

// VisitSiteReplies calls visit for each AppendSiteReply item in items.
func VisitSiteReplies(items []byte, visit func(targetIndex uint64, reply []byte)) error {
	reader := varint.NewReader(items)
	for reader.Len() > 0 {
		if targetIndex, reply := reader.ReadUint(), reader.ReadBytes(); reply != nil {
			visit(targetIndex, reply)
		}
	}
	return reader.Finish()
}
