package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/platform/varint"
)

// PartsNetworkVersion is the first network version in which a request may have several parts.
// A node of an earlier release reads only the first.
const PartsNetworkVersion = 6

// Request requests one site's reply. After parsing, its byte slices alias the payload.
type Request struct {
	// ID identifies the request on its stream.
	ID        uint64
	QueryHash QueryHash
	// Definition names the therapies and vocabulary under which the entry reads the reply.
	Definition DefinitionID
	// Requester is "HOSPITAL/SUBJECT", for the audit log and the per-requester share.
	Requester []byte
	// IsUnlimited is set for an account that stands for many clinicians.
	IsUnlimited bool
	// Parts has 1 to profile.MaxStratumCount elements. The site answers all of them from one view of its evidence.
	Parts []Part
}

// Part asks for the packet of one profile. It has its own floor, charge and audit record.
type Part struct {
	// ProfileKey is the Key of the canonical profile.
	ProfileKey []byte
	Demand     withholding.Demand
	// FallbackFor names earlier parts. Unless the site's reply to each of them is an abstention
	// without a reason, it replaces this part's packet by such an abstention, at no charge.
	FallbackFor PartMask
}

// PartMask has the bit 1<<index for the part at each index.
type PartMask uint16

// The flags of a part. Only those of the first have flagUnlimited. The last two need network version 6.
const (
	flagUnlimited     = 1 << 0
	flagCommon        = 1 << 1
	flagRepeated      = 1 << 2
	sectionsShift     = 3
	flagLifeTable     = 1 << 7
	flagOmitsSections = 1 << 8
)

// Clone returns a copy that aliases nothing.
func (r *Request) Clone() Request {
	cloned := *r
	cloned.Requester = bytes.Clone(r.Requester)
	cloned.Parts = slices.Clone(r.Parts)
	for index := range cloned.Parts {
		cloned.Parts[index].ProfileKey = bytes.Clone(r.Parts[index].ProfileKey)
	}
	return cloned
}

// AppendRequest appends the encoding of request: its ID, and then its body.
func AppendRequest(buffer []byte, request *Request) []byte {
	return AppendRequestBody(binary.AppendUvarint(buffer, request.ID), request)
}

// AppendRequestBody appends the fields of request that a relay passes on unchanged.
//
//	query hash, definition, the first part's flags, requester, the first part's profile key and bounds
//	with further parts: their count, and for each its mask, flags, profile key and bounds
//
// A later field must follow that count, even if it is 0.
func AppendRequestBody(buffer []byte, request *Request) []byte {
	return appendFields(append(buffer, request.QueryHash[:]...), request, request.Requester)
}

// appendFields appends the fields that follow the query's hash.
func appendFields(buffer []byte, request *Request, requester []byte) []byte {
	first := &request.Parts[0]
	buffer = append(buffer, request.Definition[:]...)
	buffer = binary.AppendUvarint(buffer, first.encodeFlags()|encodeFlag(request.IsUnlimited))
	buffer = first.appendKeyAndBounds(varint.AppendBytes(buffer, requester))
	if len(request.Parts) > 1 {
		buffer = varint.AppendCount(buffer, len(request.Parts)-1)
	}
	for _, part := range request.Parts[1:] {
		buffer = binary.AppendUvarint(buffer, uint64(part.FallbackFor))
		buffer = part.appendKeyAndBounds(binary.AppendUvarint(buffer, part.encodeFlags()))
	}
	return buffer
}

func (p *Part) encodeFlags() uint64 {
	flags := encodeFlag(p.Demand.IsCommon)*flagCommon | encodeFlag(p.Demand.IsRepeated)*flagRepeated
	flags |= encodeFlag(p.Demand.NeedsLifeTable)*flagLifeTable | encodeFlag(p.Demand.OmitsSections)*flagOmitsSections
	return flags | uint64(p.Demand.Sections)<<sectionsShift
}

func (p *Part) appendKeyAndBounds(buffer []byte) []byte {
	buffer = varint.AppendBytes(buffer, p.ProfileKey)
	if p.Demand.IsCommon {
		for _, value := range [...]int32{p.Demand.Floor, p.Demand.MaxTotalBound, p.Demand.MaxCoarseBound} {
			buffer = binary.AppendUvarint(buffer, uint64(value))
		}
	}
	return buffer
}

// readPart reads the result of appendKeyAndBounds.
func readPart(reader *varint.Reader, flags uint64, fallbackFor PartMask) Part {
	part := Part{ProfileKey: reader.ReadBytes(), FallbackFor: fallbackFor}
	if flags&flagCommon != 0 {
		readBound := func() int32 { return int32(min(reader.ReadUint(), evidence.UnknownBound)) }
		part.Demand = withholding.Demand{
			IsCommon: true, IsRepeated: flags&flagRepeated != 0,
			Floor: readBound(), MaxTotalBound: readBound(), MaxCoarseBound: readBound(),
		}
	}
	part.Demand.NeedsLifeTable = flags&flagLifeTable != 0
	part.Demand.OmitsSections = flags&flagOmitsSections != 0
	if !part.Demand.OmitsSections {
		part.Demand.Sections = evidence.SectionSet(flags>>sectionsShift) & evidence.AllSections
	}
	return part
}

// ParseRequest decodes the payload of a KindRequest message.
func ParseRequest(payload []byte) (request Request, err error) {
	err = request.Parse(payload)
	return request, err
}

// ParseRequestBody decodes the result of AppendRequestBody.
func ParseRequestBody(body []byte) (request Request, err error) {
	err = request.ParseBody(body)
	return request, err
}

// Parse is ParseRequest that reuses the capacity of r.Parts.
func (r *Request) Parse(payload []byte) error {
	reader := varint.NewReader(payload)
	r.ID = reader.ReadUint()
	return r.ParseBody(reader.ReadRest())
}

// ParseBody is ParseRequestBody that reuses the capacity of r.Parts, and keeps r.ID.
func (r *Request) ParseBody(body []byte) error {
	reader := varint.NewReader(body)
	copy(r.QueryHash[:], reader.ReadFixed(uint64(len(r.QueryHash))))
	return r.readFields(&reader)
}

// readFields reads the result of appendFields.
func (r *Request) readFields(reader *varint.Reader) error {
	copy(r.Definition[:], reader.ReadFixed(uint64(len(r.Definition))))
	flags := reader.ReadUint()
	r.IsUnlimited = flags&flagUnlimited != 0
	r.Requester = reader.ReadBytes()
	r.Parts = append(r.Parts[:0], readPart(reader, flags, 0))
	if reader.Len() == 0 {
		return reader.Finish()
	}
	furtherCount := reader.ReadUint()
	if furtherCount >= profile.MaxStratumCount {
		return fmt.Errorf("a request has %d further parts, expected fewer than %d", furtherCount, profile.MaxStratumCount)
	}
	for range furtherCount {
		mask := reader.ReadUint()
		if mask>>len(r.Parts) != 0 {
			return fmt.Errorf("the mask %#b of part %d names a part that does not precede it", mask, len(r.Parts))
		}
		r.Parts = append(r.Parts, readPart(reader, reader.ReadUint(), PartMask(mask)))
	}
	return skipUnknownFields(reader)
}

// SplitRequestBody divides a valid body into the piece that is new for each query, the piece that repeats for a
// requester, and the piece that repeats for its profiles. A connection sends a repeated piece as a reference.
func SplitRequestBody(body []byte) (query, requester, profiles []byte) {
	query, rest := body[:len(QueryHash{})], body[len(QueryHash{}):]
	reader := varint.NewReader(rest[len(DefinitionID{}):])
	reader.ReadUint()
	reader.ReadBytes()
	return query, rest[:len(rest)-reader.Len()], reader.ReadRest()
}
