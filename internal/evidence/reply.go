// Package evidence defines what a site releases: packets, replies and catalogs.
package evidence

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"tolvera.example/oncopool/internal/varint"
)

const (
	// MinPatientCount is the lowest floor: no packet holds fewer patients.
	MinPatientCount = 3
	// MaxPatientCount bounds a packet, so that sums of squared counts fit in 64 bits.
	MaxPatientCount = 1 << 24
	// MaxNoiseVariance bounds Packet.NoiseVariance.
	MaxNoiseVariance = 100
)

// ReleaseID is a keyed hash of the set of courses in a packet.
type ReleaseID [16]byte

// Packet is one site's outcome counts for one profile. Nobody modifies a released packet.
type Packet struct {
	EvidenceVersion uint64
	ReleaseID       ReleaseID
	PatientCount    int32
	// Responders and NonResponders follow the network's therapy order. With noise they can be negative.
	Responders    []int32
	NonResponders []int32
	// NoiseVariance is the variance of the noise in each count, and 0 for exact counts.
	NoiseVariance int32
}

// State is a site's part in an answer.
type State byte

// The states of a site. A reply has any state but Missing.
const (
	Missing State = iota
	Included
	Abstained
	Refused
)

// Reason says why a site refused or is missing. The values are stored, so new ones go at the end.
type Reason byte

// The reasons of a refusal, and of a missing site.
const (
	ReasonNone Reason = iota
	// ReasonBudgetExhausted is a refusal because the site's disclosure budget is spent.
	ReasonBudgetExhausted
	// ReasonPaused is a refusal because the site's privacy officer has paused it.
	ReasonPaused
	// ReasonRequesterLimit is a refusal because the requester has used its share of the budget.
	ReasonRequesterLimit
	// ReasonOffline marks a missing site that has no stream to a reachable coordinator.
	ReasonOffline
	// ReasonLate marks a missing site that had not replied when the gather closed.
	ReasonLate
	// ReasonInvalidReply marks a missing site whose reply failed validation.
	ReasonInvalidReply
)

// ReasonNames holds the name of each Reason in answers.
var ReasonNames = [...]string{"", "budget_exhausted", "paused", "requester_limit", "offline", "late", "invalid_reply"}

func (r Reason) String() string { return ReasonNames[r] }

// Reply is a site's response to one profile.
type Reply struct {
	State State
	// Reason is set for Refused and Missing.
	Reason Reason
	// CatalogBound is Catalog.Bound of the site's catalog for the profile: 0 or a power of two.
	CatalogBound int32
	// Packet is set for Included.
	Packet Packet
}

// SiteResult is one enrolled site's part in a gather.
type SiteResult struct {
	Name   string
	Region string
	// ImportedAt is the Unix time, in seconds, of the site's registered evidence version.
	ImportedAt int64
	Reply
	// CanReply is set for a Missing site that may still reply before the deadline.
	CanReply bool
}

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

// Validate returns an error if no set of patients can have the packet's counts.
func (p *Packet) Validate() error {
	if p.EvidenceVersion == 0 {
		return errors.New("evidence_version is 0")
	}
	if p.PatientCount < MinPatientCount || p.PatientCount > MaxPatientCount {
		return fmt.Errorf("patient_count %d is outside %d to %d", p.PatientCount, MinPatientCount, MaxPatientCount)
	}
	if p.NoiseVariance < 0 || p.NoiseVariance > MaxNoiseVariance {
		return fmt.Errorf("noise_variance %d is outside 0 to %d", p.NoiseVariance, MaxNoiseVariance)
	}
	// Noise moves a count by far less than this tolerance, which is 0 for exact counts.
	tolerance := 50 * int64(p.NoiseVariance)
	var courseCount int64
	for index := range p.Responders {
		responders, nonResponders := int64(p.Responders[index]), int64(p.NonResponders[index])
		if min(responders, nonResponders) < -tolerance || responders+nonResponders > int64(p.PatientCount)+tolerance {
			return fmt.Errorf("therapy %d has %d responders and %d non-responders among %d patients",
				index, responders, nonResponders, p.PatientCount)
		}
		courseCount += responders + nonResponders
	}
	if p.NoiseVariance == 0 && courseCount < int64(p.PatientCount) {
		return fmt.Errorf("%d courses cannot cover %d patients", courseCount, p.PatientCount)
	}
	return nil
}
