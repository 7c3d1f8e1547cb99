package wire

import (
	"crypto/sha256"

	"tolvera.example/oncopool/internal/platform/transport"
)

// The calls of `verify --attest`. No query sends them or depends on them.
const (
	// KindAttest is a call from a coordinator to a site: an AttestationRequest, with a SignedStatement.
	KindAttest transport.Kind = iota + 80
	// KindPollAttestations is a call between coordinators. Package attestations has its request and result.
	KindPollAttestations
)

// NewQueryHash returns the hash under which sites know queryID.
func NewQueryHash(queryID string) QueryHash {
	digest := sha256.Sum256([]byte(queryID))
	return QueryHash(digest[:])
}

// AttestationRequest asks a site what it sent for one profile under one query id.
type AttestationRequest struct {
	QueryHash  QueryHash
	ProfileKey string
	// CreatedAt is the Unix time of the answer, in seconds.
	CreatedAt int64
	// Nonce comes from the auditor. Without it, a coordinator could present a statement that it obtained before the query.
	Nonce string
}

// SignedStatement is an encoded attestation.Statement, its signature, and the site's certificate in DER.
type SignedStatement struct{ Statement, Signature, Certificate []byte }
