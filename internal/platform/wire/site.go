package wire

import (
	"encoding/binary"
	"encoding/hex"
	"math/big"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tolvera.example/oncopool/internal/method/duplicates"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/varint"
)

// The messages and calls on a stream that a site opens to a coordinator. A site
// may make store calls at once; it receives requests only after KindAttach.
const (
	// KindRequest is a message from the coordinator: a Request.
	// KindBatch replaces it unless one end has network version 5.
	KindRequest transport.Kind = iota
	// KindReply is a message from the site: the request's id (AppendReplyPrefix), then for each part a token and an
	// encoded evidence.Reply (AppendPart). A site that cannot answer yet replies later or never.
	KindReply
	// KindAttach is a call from the site: AttachRequest, with a Registration as result.
	KindAttach
	// KindRegister is a call from the site: RegisterRequest, with a RegisterResult.
	KindRegister
	// KindReadRegistration is a call from the site: no request, with a SiteRecord as
	// result. Its EvidenceVersion is 0 if the site has never registered.
	KindReadRegistration
	// KindReadRegister is a call from the site: RegisterName, with a RegisterState.
	KindReadRegister
	// KindSwapRegister is a call from the site: SwapRequest, with a RegisterState.
	KindSwapRegister
	// KindUploadCatalog is a call from the site: CatalogPart, with an UploadResult.
	KindUploadCatalog
	// KindDeferral is a message from the site: the id of a request, as CBOR. Its reply waits for the store, for a congested disk, for
	// an import or for a change of the definition, or the site has too many waiting replies. The relay then reports the site as shed, and not as late.
	KindDeferral
	// KindPing is a call from the site, without request or result, that does not involve the store.
	// A coordinator of network version 2 fails it, which shows a round trip too.
	KindPing
	// KindLoading is an empty message that a starting site repeats while it loads or rebuilds its evidence. The relay reports it among
	// Presence.DelayedSites if that closely follows a KindStopping, for at most MaxDeferralTime.
	KindLoading
	// KindStopping is a call, without request or result, from a site that is about to stop. A coordinator of network version 4 fails it.
	KindStopping
	// KindSavePause is a call from a site that is paused while the store is unreachable: the pause's stamp as an int64, without result.
	KindSavePause
	// KindReadPause is a call from the site: no request, with its highest saved stamp or 0 as result. A coordinator of network version 4 fails both calls.
	KindReadPause
)

// DefinitionID is the start of a profile.Definition's digest.
type DefinitionID [8]byte

// NewDefinitionID returns the id of the definition with the hex digest.
func NewDefinitionID(digest string) (id DefinitionID) {
	decoded, _ := hex.DecodeString(digest)
	copy(id[:], decoded)
	return id
}

// QueryHash is the start of the SHA-256 of a query id. Sites never see the id.
type QueryHash [16]byte

// AppendReplyPrefix appends the part of a KindReply payload that precedes a reply of replyLength bytes.
func AppendReplyPrefix(buffer []byte, requestID uint64, replyLength int) []byte {
	return varint.AppendCount(binary.AppendUvarint(buffer, requestID), replyLength)
}

// SplitReply returns the request id and the reply of a KindReply payload.
func SplitReply(payload []byte) (requestID uint64, reply []byte, err error) {
	reader := varint.NewReader(payload)
	requestID, reply = reader.ReadUint(), reader.ReadBytes()
	return requestID, reply, skipUnknownFields(&reader)
}

// SplitToken returns the token that starts a part of a site's reply, and the encoded evidence.Reply after it.
func SplitToken(reply []byte) (token evidence.Token, encoded []byte) {
	if len(reply) < len(token) {
		return token, nil
	}
	return evidence.Token(reply), reply[len(token):]
}

// AttachRequest starts the requests on a stream. The coordinator refuses it if the definition
// differs and the store holds none, or if the site's registration is newer, and closes the stream
// when a higher incarnation registers or the site leaves.
type AttachRequest struct {
	Incarnation      uint64
	EvidenceVersion  uint64
	DefinitionDigest string
	// BoundExcess and IsPaused are those of the site's latest registration, which a restored store can lack.
	BoundExcess int32 `cbor:",omitempty"`
	IsPaused    bool  `cbor:",omitempty"`
	// AcceptsBatches asks for KindBatch. A coordinator of network version 5 ignores it.
	AcceptsBatches bool `cbor:",omitempty"`
}

// CatalogDescription locates and identifies the evidence.Bounds of an evidence version.
type CatalogDescription struct {
	// CatalogDigest is the hex SHA-256 of the encoded catalog.
	CatalogDigest string
	// Definition is the key of the definition under which the catalog is tight.
	Definition DefinitionID
	// The catalog is the first CatalogPartCount parts of slot CatalogSlot. A registration of
	// format 1 has no parts: its catalog is only an evidence.Catalog, stored under its digest.
	CatalogSlot, CatalogPartCount uint8
	// CatalogKeyID identifies the key of the catalog's tokens and of Sketch. It is 0 if the site had none.
	CatalogKeyID uint32
	// PatientBound is the catalog's total, which bounds every profile.
	PatientBound int32
	// Sketch finds the sites with the same records. It is zero for a site that always counts.
	Sketch [duplicates.SketchSize]byte
	// SketchExtension is the rest of the duplicates.Sketch. SketchVersion is duplicates.SketchVersion of the site's release.
	SketchExtension cbor.ByteString `cbor:",omitempty"`
	SketchVersion   uint8           `cbor:",omitempty"`
	// StableSketch is duplicates.Sketches.Stable, if HasStableSketch. A coordinator of network version 4 drops both, and the site then registers them again.
	StableSketch    cbor.ByteString `cbor:",omitempty"`
	HasStableSketch bool            `cbor:",omitempty"`
	// Recorded is zero from a site of network version 5. A coordinator of that version drops it, and the site then
	// registers it again.
	Recorded RecordedFields `cbor:",omitzero"`
}

// SetSketch stores sketches, which may be zero.
func (d *CatalogDescription) SetSketch(sketches duplicates.Sketches) {
	d.Sketch, d.SketchVersion = [duplicates.SketchSize]byte{}, duplicates.SketchVersion
	d.SketchExtension = cbor.ByteString(sketches.Full[copy(d.Sketch[:], sketches.Full):])
	d.StableSketch, d.HasStableSketch = cbor.ByteString(sketches.Stable), true
}

// GetSketch returns the zero value for a site that always counts.
func (d *CatalogDescription) GetSketch() duplicates.Sketches {
	if d.Sketch == [duplicates.SketchSize]byte{} {
		return duplicates.Sketches{}
	}
	return duplicates.Sketches{Full: append(d.Sketch[:], d.SketchExtension...), Stable: duplicates.Sketch(d.StableSketch)}
}

// CatalogPart is a piece of an encoded catalog. A site uploads into the lowest slot that it has
// not registered, so that a registered catalog stays readable. Only a change of definition uses more than two.
type CatalogPart struct {
	Incarnation uint64
	Slot, Index uint8
	Data        []byte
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
	CatalogDescription
	// PairedCatalog is zero unless the site also serves the same courses under a second definition.
	PairedCatalog CatalogDescription `cbor:",omitzero"`
	// RestoreID is the version of kv.RestoreKey when the site last confirmed that it serves EvidenceVersion, or that it has left.
	// After a later restore, the store may have lost the registration of a newer version.
	RestoreID uint64
	// NewestVersion is transport.NewestVersion of the site's release.
	NewestVersion int
	// Sequence and EnrolmentID are those of the last accepted RegisterRequest.
	Sequence    uint64 `cbor:",omitempty"`
	EnrolmentID string `cbor:",omitempty"`
	// IsRemoved is set by the operator, and refuses every request under EnrolmentID or RemovedEnrolmentID.
	// The latter is the newest enrolment at that time, under which the site may not have registered yet.
	IsRemoved          bool   `cbor:",omitempty"`
	RemovedEnrolmentID string `cbor:",omitempty"`
	// BoundExcess is the most by which a packet of the site's newest version exceeds its bound in the catalogs.
	// It is 0 unless a paused or stopped site has a newer version than EvidenceVersion, whose catalog it does not disclose,
	// or the site needs an import under a changed definition.
	BoundExcess int32 `cbor:",omitempty"`
	// DroppedExcess adds to BoundExcess under a definition for which the site has no catalog. That one may read rows that the import dropped.
	DroppedExcess int32 `cbor:",omitempty"`
	// HasLeft removes the site from the roster.
	HasLeft bool
	// IsPaused is for status displays. Queries go to a paused site too.
	IsPaused bool
}

// IsEnrolmentRemoved reports whether the operator has removed the site under enrolmentID. A site of network version 2 states none.
func (r *Registration) IsEnrolmentRemoved(enrolmentID string) bool {
	return r.IsRemoved && enrolmentID != "" && (enrolmentID == r.EnrolmentID || enrolmentID == r.RemovedEnrolmentID)
}

// FormatEnrolmentID returns the form in which a Registration holds id.
func FormatEnrolmentID(id *big.Int) string { return id.Text(16) }

// RegisterRequest publishes an evidence version or a new incarnation, or leaves
// the network. Repeating it is safe.
type RegisterRequest struct {
	NewestVersion    int
	Incarnation      uint64
	EvidenceVersion  uint64
	ImportedAt       int64
	DefinitionDigest string
	// Catalog describes the parts that the site has uploaded. It may be nil when EvidenceVersion is already registered.
	Catalog *CatalogDescription
	// PairedCatalog counts only with Catalog.
	PairedCatalog CatalogDescription `cbor:",omitzero"`
	HasLeft       bool
	IsPaused      bool
	// LeftRestoreID is SiteRecord.StoreRestoreID if the site itself knows that HasLeft holds, and otherwise 0.
	LeftRestoreID uint64 `cbor:",omitempty"`
	// Sequence orders the requests of one incarnation, since a coordinator can execute one after its timeout.
	Sequence      uint64 `cbor:",omitempty"`
	EnrolmentID   string `cbor:",omitempty"`
	BoundExcess   int32  `cbor:",omitempty"`
	DroppedExcess int32  `cbor:",omitempty"`
}

// RegisterResult is the site's registration after a RegisterRequest. The request is not
// accepted if it has a lower incarnation, sequence or version, a removed enrolment, or another catalog for the same version and key.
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

// RegisterNames lists the private registers that a site has.
var RegisterNames = func() []string {
	names := []string{"budget", "settings", "rebuilds"}
	for index := range EarlierRebuildLogCount {
		names = append(names, FormatEarlierRebuildLogName(index))
	}
	return names
}()

// EarlierRebuildLogCount is the number of registers for the entries that "rebuilds" has no room for. A coordinator of network version 2 refuses them.
const EarlierRebuildLogCount = 15

// FormatEarlierRebuildLogName returns the name of one of those registers.
func FormatEarlierRebuildLogName(index int) string { return "rebuilds-" + strconv.Itoa(index) }

// Limits of the store calls of a site.
const (
	// CatalogPartBytes delays the replies on a link of 5 Mbit/s by 0.4 s.
	CatalogPartBytes     = 256 << 10
	MaxCatalogPartCount  = 128
	CatalogSlotCount     = 4
	MaxRegisterDataBytes = 1 << 20
)

// MaxDeferralTime bounds how long the queries that need a site get 503 while it cannot apply its settings. It then counts as missing.
const MaxDeferralTime = 2 * time.Minute
