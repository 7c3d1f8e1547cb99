package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/varint"
)

// The messages and calls on a connection that an entry opens to a relay.
const (
	// KindPresence is a message from the relay, on connecting and after each change: a Presence.
	KindPresence transport.Kind = iota + 32
	// KindPlan is a message from the entry: a Plan.
	KindPlan
	// KindGather is a message from the entry: a Gather.
	KindGather
	// KindResponse is a message from the relay: a Response. Each Gather gets at least one.
	KindResponse
	// KindWait is a message from the entry: a Wait.
	KindWait
	// KindFindGene is a call from the entry: a gene symbol, with a GeneResult.
	KindFindGene
	// KindAdmitProfile is a call from the entry: an AdmitRequest, with a quota.Verdict.
	KindAdmitProfile
	// Network version 3 used one further kind.
	_
	// KindSurrenderLease is a call from the entry: a quota.SurrenderRequest, with a quota.Surrender.
	KindSurrenderLease
	// KindCheckFollowUpWorker is a call from the entry: no request, with whether the callee completes its share of the follow-ups.
	KindCheckFollowUpWorker
	// KindCheckCurrentFollowUpWorker is the same call. The earlier release refuses it, and cannot complete every follow-up.
	KindCheckCurrentFollowUpWorker
)

// AdmitRequest asks a coordinator to count a profile against a requester's limits.
type AdmitRequest struct{ Requester, ProfileKey string }

// maxGatherTime bounds how long a peer can make a relay hold a gather.
const maxGatherTime = 10 * time.Second

// Sender is the sending half of a connection, and the only output of the entry's and the relay's
// state machines. Its methods do not block, retain their arguments or call back.
type Sender interface {
	Send(kind transport.Kind, parts ...[]byte) error
	SetPacing(transport.Pacing)
	Close(cause error)
}

// SendOrClose closes conn if it cannot take the message, because later messages depend on earlier ones.
func SendOrClose(conn Sender, kind transport.Kind, payload []byte) {
	new(MessageBuffer).SendOrClose(conn, kind, payload)
}

// MessageBuffer sends frequent messages without allocating their payload, or the argument list of Sender.Send.
type MessageBuffer struct{ parts [3][]byte }

// Reset returns an empty slice with the capacity of the last payload.
func (b *MessageBuffer) Reset() []byte { return b.parts[0][:0] }

// SendOrClose is the function of that name for a payload that was appended to the result of Reset, and at most two further parts.
func (b *MessageBuffer) SendOrClose(conn Sender, kind transport.Kind, payload []byte, rest ...[]byte) {
	b.parts[0] = payload
	if err := conn.Send(kind, b.parts[:1+copy(b.parts[1:], rest)]...); err != nil {
		conn.Close(err)
	}
}

// Presence describes a relay's streams.
type Presence struct {
	// IsRecovering is set while sites are still attaching after the relay's start, or after it has closed their streams.
	IsRecovering bool `cbor:",omitempty"`
	// LostSites have attached during that recovery, and have lost their stream since.
	LostSites []string `cbor:",omitempty"`
	// DelayedSites have no stream, because they are loading their evidence, or the store calls that precede it are slow or time out.
	DelayedSites []string `cbor:",omitempty"`
	// Definition is that of the relay's files, or zero if it follows the definition in the store.
	Definition DefinitionID
	// Sites have a stream. LateSites are those among them that have been late for a while.
	Sites, LateSites []string
	// Incarnations follows Sites. A relay of network version 3 omits it.
	Incarnations []uint64 `cbor:",omitempty"`
	// SilentSites are among Sites. Their streams have owed a reply for so long that a request times out.
	SilentSites []string `cbor:",omitempty"`
	// UnresponsiveSites are the SilentSites that still send no reply at all, not even a late one.
	UnresponsiveSites []string `cbor:",omitempty"`
	// BackloggedSites have more requests than they can answer, and have answered one within gather.MinSiteTimeout.
	BackloggedSites []string `cbor:",omitempty"`
	// ImpairedSites are among Sites. Only status displays use them.
	ImpairedSites []ImpairedSite
}

// GetIncarnation returns that of the stream of Sites[index], or 0 if it is unknown.
func (p *Presence) GetIncarnation(index int) uint64 {
	if index >= len(p.Incarnations) {
		return 0
	}
	return p.Incarnations[index]
}

// HasWorkingStream reports whether the named site has a stream, and is not unresponsive.
func (p *Presence) HasWorkingStream(siteName string) bool {
	return slices.Contains(p.Sites, siteName) && !slices.Contains(p.UnresponsiveSites, siteName)
}

// HasSameStreams reports whether p and other have the same Sites and UnresponsiveSites.
func (p *Presence) HasSameStreams(other *Presence) bool {
	return slices.Equal(p.Sites, other.Sites) && slices.Equal(p.UnresponsiveSites, other.UnresponsiveSites)
}

// PlanSlot names one of the lists of sites that a relay keeps for each entry.
type PlanSlot uint8

// The slots of the first path, of the second path, and of a single Gather.
const (
	SlotFirstPath PlanSlot = iota
	SlotSecondPath
	SlotSingleUse
	PlanSlotCount
)

// Plan sets the sites of the later gathers with its slot. A response names a site by its
// position in Targets, so a relay cannot speak for a site that it was not asked about.
type Plan struct {
	Slot    PlanSlot
	Targets []Target
	// BoundTargets are not asked. The first response has their bounds, at the positions after those of Targets.
	BoundTargets []Target `cbor:",omitempty"`
	// RosterSize is the number of sites in the network. It is 0 in SlotSingleUse, and from an entry of network version 3.
	RosterSize uint32 `cbor:",omitempty"`
}

// Target is a site as the entry's roster has it.
type Target struct {
	Name string `cbor:"1,keyasint"`
	// Incarnation is the lowest incarnation of the site that may reply.
	Incarnation uint64 `cbor:"2,keyasint"`
	// CatalogDigest names the only catalog whose bound counts.
	CatalogDigest string `cbor:"3,keyasint"`
}

// GatherMode says how far a relay follows a Gather.
type GatherMode uint8

const (
	// ModeFirstRound asks the sites and reports those that miss the first round. Later replies are still forwarded.
	ModeFirstRound GatherMode = iota
	// ModeWait also retransmits until the deadline, and then reports each site's final status.
	ModeWait
	// ModeBounds asks no site, and reports only bounds.
	ModeBounds
)

// Gather asks a relay for the replies of the sites of a plan. After ParseGather, Body aliases the payload.
type Gather struct {
	// QueryID and RequestIndex identify the Gather at the entry.
	QueryID, RequestIndex uint64
	Slot                  PlanSlot
	Mode                  GatherMode
	// Remaining is the time until the relay's deadline. Clocks are never compared.
	Remaining time.Duration
	// Slack is how long the relay may wait for further gathers before it asks the sites.
	Slack time.Duration
	// Tokens is empty, or complete from other relays' sites.
	Tokens Tokens
	// Body is the result of AppendRequestBody.
	Body []byte
	// NetworkQueueingDelay is the median of the relays' Response.QueueingDelay, or 0 if it is unknown.
	NetworkQueueingDelay time.Duration
}

// AppendGather appends the encoding of gather.
func AppendGather(buffer []byte, gather *Gather) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, gather.QueryID), gather.RequestIndex)
	buffer = binary.AppendVarint(append(buffer, byte(gather.Slot), byte(gather.Mode)), gather.Remaining.Milliseconds())
	buffer = binary.AppendUvarint(buffer, uint64(gather.Slack.Milliseconds()))
	for _, tokens := range gather.Tokens.encoded {
		if !gather.Tokens.IsComplete() {
			tokens = ""
		}
		buffer = varint.AppendBytes(buffer, tokens)
	}
	return appendTrailingDelay(varint.AppendBytes(buffer, gather.Body), gather.NetworkQueueingDelay)
}

// ParseGather decodes a KindGather payload.
func ParseGather(payload []byte) (Gather, error) {
	reader := varint.NewReader(payload)
	gather := Gather{
		QueryID: reader.ReadUint(), RequestIndex: reader.ReadUint(), Slot: PlanSlot(reader.ReadUint()), Mode: GatherMode(reader.ReadUint()),
		Remaining: time.Duration(min(max(reader.ReadInt(), 0), maxGatherTime.Milliseconds())) * time.Millisecond,
		Slack:     readInterval(&reader),
	}
	for index := range gather.Tokens.encoded {
		gather.Tokens.Add(-1-index, reader.ReadBytes())
	}
	gather.Body = reader.ReadBytes()
	gather.NetworkQueueingDelay = readTrailingDelay(&reader)
	return gather, skipUnknownFields(&reader)
}

// Wait changes the mode of an earlier Gather to ModeWait. Only the queries that
// need a late site send it, so only they draw on its retransmission budget.
type Wait struct {
	ScatterID uint64 `cbor:"1,keyasint"`
}

// Response carries what a relay has learned about a Gather since its last one. After ParseResponse, Items aliases the payload.
type Response struct {
	QueryID, RequestIndex uint64
	// ScatterID identifies the Gather at the relay. It is 0 if the relay lacked the credit to accept it.
	ScatterID uint64
	// HasSpareCredit is set while the relay could serve every query twice.
	HasSpareCredit bool
	// IsSufficient is set while the network is busy and the streams of the Gather's sites lose no packets, so that they need no second path.
	IsSufficient bool
	// IsCongested is set while a second path would delay the replies by more than lost packets do.
	IsCongested bool
	// RoundInterval is the time between the relay's writes, which more frequent gathers would not shorten.
	RoundInterval time.Duration
	// Elapsed is how long the relay has had the Gather, and HoldTime the part of that before its round.
	Elapsed, HoldTime time.Duration
	// Items is a series of AppendItem results.
	Items []byte
	// QueueingDelay is the median by which the replies to the relay's rounds exceed their least latency, or 0 if it is unknown.
	QueueingDelay time.Duration
}

// AppendResponse appends the encoding of response.
func AppendResponse(buffer []byte, response *Response) []byte {
	flags := encodeFlag(response.HasSpareCredit) | encodeFlag(response.IsSufficient)<<1 | encodeFlag(response.IsCongested)<<2
	for _, number := range [...]uint64{
		response.QueryID, response.RequestIndex, response.ScatterID, flags,
		uint64(response.RoundInterval.Milliseconds()), uint64(response.Elapsed.Milliseconds()), uint64(response.HoldTime.Milliseconds()),
	} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return appendTrailingDelay(varint.AppendBytes(buffer, response.Items), response.QueueingDelay)
}

// ParseResponse decodes a KindResponse payload.
func ParseResponse(payload []byte) (Response, error) {
	reader := varint.NewReader(payload)
	response := Response{QueryID: reader.ReadUint(), RequestIndex: reader.ReadUint(), ScatterID: reader.ReadUint()}
	flags := reader.ReadUint()
	response.HasSpareCredit, response.IsSufficient, response.IsCongested = flags&1 != 0, flags&2 != 0, flags&4 != 0
	response.RoundInterval, response.Elapsed = readInterval(&reader), time.Duration(reader.ReadUint())*time.Millisecond
	response.HoldTime, response.Items = readInterval(&reader), reader.ReadBytes()
	response.QueueingDelay = readTrailingDelay(&reader)
	return response, skipUnknownFields(&reader)
}

// ItemKind says what an item of a Response reports about one site. A receiver skips a kind that it does not know.
type ItemKind uint8

const (
	// ItemNone is no item: the site is still within its usual round trip.
	ItemNone ItemKind = iota
	// ItemReply holds the site's encoded evidence.Reply for each part. SplitParts reads it.
	ItemReply
	// ItemLate says that the site has just missed the first round.
	ItemLate
	// ItemSuspected says that the site was already late, so that the first round did not wait for it.
	ItemSuspected
	// ItemOffline says that the relay has no usable stream of the site.
	ItemOffline
	// ItemTimeout is final: the site had enough time, and its silence is its own.
	ItemTimeout
	// ItemShed is final: the site replies, but has a backlog or waits for the store.
	ItemShed
	// ItemExpired is final: the site had too little time to tell a timeout from a backlog, or has a backlog and was not sent a second copy.
	ItemExpired
	// ItemToken holds the evidence.Token that the site sent for each part. Tokens.Add reads it.
	ItemToken
	// ItemBound holds the site's bound for each part, as varints. ParseBounds reads it.
	ItemBound
	// ItemCoarseBound is an ItemBound of which complete tokens could lower a bound.
	ItemCoarseBound
)

// AppendItem appends an item about the site at position in the plan.
func AppendItem(buffer []byte, position int, kind ItemKind, data []byte) []byte {
	return varint.AppendBytes(append(varint.AppendCount(buffer, position), byte(kind)), data)
}

// VisitItems calls visit for each item. It returns an error at one with a position that is not below targetCount.
func VisitItems(items []byte, targetCount int, visit func(position int, kind ItemKind, data []byte)) error {
	reader := varint.NewReader(items)
	for reader.Len() > 0 {
		position, kind, data := reader.ReadUint(), reader.ReadUint(), reader.ReadBytes()
		if data == nil || position >= uint64(targetCount) {
			return fmt.Errorf("an item is truncated, or its position %d is not among the %d requested sites", position, targetCount)
		}
		visit(int(position), ItemKind(min(kind, math.MaxUint8)), data)
	}
	return nil
}

// GeneResult says whether a catalog that a relay holds has an alteration of a gene, and whether it has read all its catalogs.
type GeneResult struct{ IsFound, IsComplete bool }

// MaxRoundInterval bounds the time between the writes of a busy connection. See journal/query-path.md.
const MaxRoundInterval = 60 * time.Millisecond

// ReferenceSiteCount is the size of network up to which MaxRoundInterval applies.
const ReferenceSiteCount = 400

// GetMaxRoundInterval is MaxRoundInterval for a network of siteCount sites, in which a round costs in proportion.
// It grows with the square root of the size, up to twice.
func GetMaxRoundInterval(siteCount int) time.Duration {
	factor := math.Sqrt(float64(siteCount) / ReferenceSiteCount)
	return time.Duration(float64(MaxRoundInterval) * min(max(factor, 1), 2)).Truncate(10 * time.Millisecond)
}

func readInterval(reader *varint.Reader) time.Duration {
	return time.Duration(min(reader.ReadUint(), uint64(2*MaxRoundInterval.Milliseconds()))) * time.Millisecond
}

// IntervalPerQueueingDelay is the ratio of the round interval to the queueing delay of the network.
// A write costs far more than a request, so slow receivers get larger batches.
const IntervalPerQueueingDelay = 8

// delayUnit is the resolution of a queueing delay in a message.
const delayUnit = 100 * time.Microsecond

// appendTrailingDelay rounds up, so that a known delay does not become 0.
func appendTrailingDelay(buffer []byte, delay time.Duration) []byte {
	return binary.AppendUvarint(buffer, uint64((delay+delayUnit-1)/delayUnit))
}

// readTrailingDelay returns 0 at the end of a message of network version 4.
func readTrailingDelay(reader *varint.Reader) time.Duration {
	if reader.Len() == 0 {
		return 0
	}
	return time.Duration(min(reader.ReadUint(), uint64(2*MaxRoundInterval/delayUnit))) * delayUnit
}

// NewPacing returns the pacing of a relay's rounds, and of the writes between it and an entry.
func NewPacing(roundInterval time.Duration) transport.Pacing {
	return transport.Pacing{Interval: roundInterval, Burst: 2}
}

// GetLinkInterval returns the time between the writes on a connection between a relay and one of entryCount entries.
// The writes of all such connections cost about as much as the rounds if there are 60 entries. With fewer they can be more
// frequent, except that a relay whose round trip is shorter than the longest by lead has time to spare.
func GetLinkInterval(roundInterval time.Duration, entryCount int, lead time.Duration) time.Duration {
	const referenceEntryCount, minInterval = 60, 10 * time.Millisecond
	return min(roundInterval, max(minInterval, roundInterval/4, roundInterval*time.Duration(entryCount)/referenceEntryCount)+lead*3/4)
}
