package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"math/big"
	"slices"

	"tolvera.example/oncopool/internal/platform/transport"
)

// An enrolment id is a hash of the node's name, followed by a sequence number. Revoking an id
// also revokes the lower ids of that name, which an authority need not have a record of.
const (
	nameHashBytes = 12
	sequenceBits  = 56
)

// NewEnrolmentID returns the id of the named node's enrolment with sequenceNumber.
func NewEnrolmentID(name string, sequenceNumber int64) *big.Int {
	digest := sha256.Sum256([]byte(name))
	id := new(big.Int).SetBytes(digest[:nameHashBytes])
	return id.Lsh(id, sequenceBits).Add(id, big.NewInt(sequenceNumber))
}

// GetEnrolmentID returns the serial number of the first certificate in a chain
// of renewals, which the later ones carry in their subject. Revoking it revokes
// the whole chain, also renewals that the authority has no record of.
func GetEnrolmentID(certificate *x509.Certificate) *big.Int {
	if id, isRenewal := new(big.Int).SetString(certificate.Subject.SerialNumber, 10); isRenewal {
		return id
	}
	// An operator's first certificate has a random serial number. It counts as the earliest enrolment of its name.
	if slices.Contains(certificate.Subject.OrganizationalUnit, string(transport.RoleOperator)) {
		if earliestID := NewEnrolmentID(certificate.Subject.CommonName, 0); !haveSameName(earliestID, certificate.SerialNumber) {
			return earliestID
		}
	}
	return certificate.SerialNumber
}

// RevokedIDs is a set of revoked enrolment ids. It holds only the highest id of each name, in ascending order.
type RevokedIDs []*big.Int

// Contains reports whether id is revoked.
func (r RevokedIDs) Contains(id *big.Int) bool {
	index, _ := slices.BinarySearchFunc(r, id, (*big.Int).Cmp)
	return index < len(r) && haveSameName(r[index], id)
}

// GetSequenceNumber returns the highest revoked sequence number of the name whose first id is firstID, or 0.
func (r RevokedIDs) GetSequenceNumber(firstID *big.Int) int64 {
	if !r.Contains(firstID) {
		return 0
	}
	index, _ := slices.BinarySearchFunc(r, firstID, (*big.Int).Cmp)
	return new(big.Int).Sub(r[index], firstID).Int64()
}

// Add revokes id, and reports whether that changed the set.
func (r *RevokedIDs) Add(id *big.Int) bool {
	if r.Contains(id) {
		return false
	}
	index, _ := slices.BinarySearchFunc(*r, id, (*big.Int).Cmp)
	if index > 0 && haveSameName((*r)[index-1], id) {
		(*r)[index-1] = id
	} else {
		*r = slices.Insert(*r, index, id)
	}
	return true
}

func haveSameName(left, right *big.Int) bool {
	return new(big.Int).Xor(left, right).BitLen() <= sequenceBits
}
