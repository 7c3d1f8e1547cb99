// Package attestation defines a site's signed statement of what it sent for a query, and compares an answer with
// the statements of its sites. See journal/attestation.md.
package attestation

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// signaturePrefix starts nothing else that a node's key signs.
const signaturePrefix = "oncopool attestation 1\n"

// Digest identifies a packet. The packet's release id is unguessable, so it reveals no count.
type Digest [sha256.Size]byte

// ComputeDigest returns the digest of packet with its sections. It omits UnpaidSections, which depends on a request that no log holds.
func ComputeDigest(packet *evidence.Packet) Digest {
	return sha256.Sum256(evidence.AppendPacketWithSections(nil, packet.WithUnpaidSections(0)))
}

// ComputeTotalsDigest returns the digest of packet as method version 3 records it.
func ComputeTotalsDigest(packet *evidence.Packet) Digest {
	return sha256.Sum256(evidence.AppendPacket(nil, packet))
}

// Statement is what a site's audit log holds on Request. Times are Unix seconds on the site's clock.
type Statement struct {
	Request    wire.AttestationRequest
	ReceivedAt int64
	// Packets is empty if the site sent none. A retry of the query id can have added others than the answer's.
	Packets []SentPacket
	// Gaps are the periods around Request.CreatedAt of which the log may lack rows.
	Gaps []Period
	// RefusalTimes are those at which the site refused a request of the query for its requester or budget. At SwitchTimes it changed
	// its evidence version, mode or definition. Both are empty without Packets, and lack the time before network version 5.
	RefusalTimes []int64 `cbor:",omitempty"`
	SwitchTimes  []int64 `cbor:",omitempty"`
}

// Period includes both of its ends.
type Period struct{ Start, End int64 }

// SentPacket stands for the sends of one release under one evidence version. It has only SendTimes if the site cannot recompute the packet.
type SentPacket struct {
	SendTimes    []int64
	TotalsDigest Digest
	// Digests has one element, unless only some of the sends had an optional section.
	Digests []Digest
	// ReducedDigests are those of the packet without a section that the log shows for every send.
	ReducedDigests []Digest
}

// SignStatement signs statement with a site's keyPair.
func SignStatement(statement *Statement, keyPair *tls.Certificate) (wire.SignedStatement, error) {
	encoded := wire.Marshal(statement)
	message := append([]byte(signaturePrefix), encoded...)
	signature, err := crypto.SignMessage(keyPair.PrivateKey.(crypto.Signer), rand.Reader, message, crypto.SHA256)
	return wire.SignedStatement{Statement: encoded, Signature: signature, Certificate: keyPair.Certificate[0]}, err
}

// verifyStatement returns the statement of signed, if its site signed it with a certificate that was valid at requestedAt.
func verifyStatement(signed *client.SiteAttestation, roots *x509.CertPool, requestedAt time.Time) (*Statement, error) {
	certificate, err := x509.ParseCertificate(signed.Certificate)
	if err != nil {
		return nil, err
	}
	options := x509.VerifyOptions{Roots: roots, CurrentTime: requestedAt, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := certificate.Verify(options); err != nil {
		return nil, err
	}
	signer, err := pki.ParseIdentity(certificate)
	if err != nil {
		return nil, err
	}
	if signer.Role != transport.RoleSite || signer.Name != signed.Site {
		return nil, fmt.Errorf("the certificate is that of %s %s", signer.Role, signer.Name)
	}
	message := append([]byte(signaturePrefix), signed.Statement...)
	if err := certificate.CheckSignature(x509.ECDSAWithSHA256, message, signed.Signature); err != nil {
		return nil, err
	}
	statement := &Statement{}
	return statement, wire.Unmarshal(signed.Statement, statement)
}
