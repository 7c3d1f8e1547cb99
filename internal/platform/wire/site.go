package wire

import (
	"encoding/binary"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/varint"
)

// The messages and calls on a stream that a site opens to a coordinator. A site
// may make store calls at once; it receives asks only after KindAttach.
const (
	// KindRequest is a message from the coordinator: a Request.
	KindRequest transport.Kind = iota
	// KindReply is a message from the site: the ask's id (AppendReplyPrefix), then an
	// encoded evidence.Reply. A site that cannot answer yet replies later or never.
	KindReply
	// KindAttach is a call from the site: AttachRequest, with a Registration as result.
	KindAttach
	// KindRegister is a call from the site: RegisterRequest, with a RegisterResult.
	KindRegister
	// KindReadRegistration is a call from the site: no request, with a Registration as
	// result. Its EvidenceVersion is 0 if the site has never registered.
	KindReadRegistration
	// KindReadRegister is a call from the site: RegisterName, with a RegisterState.
	KindReadRegister
	// KindSwapRegister is a call from the site: SwapRequest, with a RegisterState.
	KindSwapRegister
)

// QueryHash is the start of the SHA-256 of a query id. Sites never see the id.
type QueryHash [16]byte

// Request requests one site's reply. The coordinator repeats it to a late site with
// the same ID. After ParseRequest, its slices alias the payload.
type Request struct {
	// ID identifies the gather at the coordinator that asks.
	ID        uint64
	QueryHash QueryHash
	// Requester is "HOSPITAL/SUBJECT", for the audit log and the per-requester share.
	Requester []byte
	// IsUnlimited is set for an account that stands for many clinicians.
	IsUnlimited bool
	// ProfileKey is the Key of the canonical profile.
	ProfileKey []byte
}

// AppendRequest appends the encoding of ask.
func AppendRequest(buffer []byte, ask *Request) []byte {
	buffer = append(binary.AppendUvarint(buffer, ask.ID), ask.QueryHash[:]...)
	var flags byte
	if ask.IsUnlimited {
		flags = 1
	}
	return varint.AppendBytes(varint.AppendBytes(append(buffer, flags), ask.Requester), ask.ProfileKey)
}

// ParseRequest decodes the payload of a KindRequest message.
func ParseRequest(payload []byte) (Request, error) {
	reader := varint.NewReader(payload)
	ask := Request{ID: reader.ReadUint()}
	copy(ask.QueryHash[:], reader.ReadFixed(uint64(len(ask.QueryHash))))
	ask.IsUnlimited = reader.ReadUint()&1 != 0
	ask.Requester = reader.ReadBytes()
	ask.ProfileKey = reader.ReadBytes()
	return ask, reader.Finish()
}

// AppendReplyPrefix appends the part of a KindReply payload that precedes the reply.
func AppendReplyPrefix(buffer []byte, requestID uint64) []byte {
	return binary.AppendUvarint(buffer, requestID)
}

// SplitReply returns the ask id and the encoded reply of a KindReply payload.
func SplitReply(payload []byte) (requestID uint64, reply []byte, err error) {
	reader := varint.NewReader(payload)
	requestID, reply = reader.ReadUint(), reader.ReadRest()
	return requestID, reply, reader.Finish()
}

// AttachRequest starts the asks on a stream. The coordinator refuses it if the
// definition differs or the site's registration is newer, and closes the stream
// when a higher incarnation registers or the site leaves.
type AttachRequest struct {
	Incarnation      uint64
	EvidenceVersion  uint64
	DefinitionDigest string
}

// Registration is a site's entry in the store's directory.
type Registration struct {
	Format int
	// Region comes from the site's certificate.
	Region string
	// Incarnation grows with every start of the site process, and fences older processes.
	Incarnation     uint64
	EvidenceVersion uint64
	// ImportedAt is the Unix time of the import of EvidenceVersion, in seconds.
	ImportedAt int64
	// CatalogDigest is the hex SHA-256 of the catalog of EvidenceVersion.
	CatalogDigest string
	// HasLeft removes the site from the roster.
	HasLeft bool
	// IsPaused is for status displays. Queries go to a paused site too.
	IsPaused bool
}

// RegisterRequest publishes an evidence version or a new incarnation, or leaves
// the network. Repeating it is safe.
type RegisterRequest struct {
	Incarnation      uint64
	EvidenceVersion  uint64
	ImportedAt       int64
	DefinitionDigest string
	// Catalog may be nil when EvidenceVersion is already registered.
	Catalog  []byte
	HasLeft  bool
	IsPaused bool
}

// RegisterResult is the site's registration after a RegisterRequest. The request is not
// accepted if it has a lower incarnation or version, or another catalog for the same version.
type RegisterResult struct {
	IsAccepted   bool
	Registration Registration
}

// RegisterName names one of the calling site's private registers in the store.
type RegisterName struct{ Name string }

// SwapRequest is a compare-and-swap of one of the calling site's private registers.
// After an error its outcome is unknown.
type SwapRequest struct {
	Name            string
	ExpectedVersion uint64
	Data            []byte
}

// RegisterState is a private register after a read or a swap.
type RegisterState struct {
	Version   uint64
	Data      []byte
	IsSwapped bool
}

// Limits of the store calls of a site.
const (
	MaxRegisterNameBytes = 64
	MaxRegisterDataBytes = 1 << 20
)
