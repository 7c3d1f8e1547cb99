package authority

import (
	"math/big"

	"tolvera.example/oncopool/internal/identity/pki"
)

// The removal of a site also revokes an id under a name that no node can have. Nodes of any release
// keep it in their revocation lists, from which a restored authority recovers it.
func newRemovalID(siteName string, sequenceNumber int64) *big.Int {
	return pki.NewEnrolmentID(siteName+"/removed", sequenceNumber)
}

// ReadRemovals returns a function that reports whether the latest revocation of a site was its removal, also if the registry lacks the site.
func (d *Directory) ReadRemovals() (isRemoved func(siteName string) bool, err error) {
	state, err := d.readRegistry()
	if err != nil {
		return nil, err
	}
	return state.isRemoved, nil
}

func (r *registry) isRemoved(siteName string) bool {
	removalNumber := r.RevokedIDs.GetSequenceNumber(newRemovalID(siteName, 0))
	return removalNumber > 0 && removalNumber >= r.RevokedIDs.GetSequenceNumber(pki.NewEnrolmentID(siteName, 0))
}
