package authority

import (
	"crypto/x509"
	"fmt"
	"math/big"
	"slices"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

// A registry from a backup lacks the later enrolments, renewals and revocations. The nodes hold
// them under the root's signature, as certificates and revocation lists, and return them.

// recoverRevocations adds the entries of PEM lists to the registry, and reports whether it lacked
// any. Every enrolment adds an entry too, so this also voids the tokens used since the backup.
func (d *Directory) recoverRevocations(lists []byte) (isChanged bool, err error) {
	number, revokedIDs, err := d.root.ParseRevocations(lists)
	if err != nil {
		return false, fmt.Errorf("%w: %w", errRefused, err)
	}
	// Lists that add nothing, which any node can repeat, cause no write.
	current, err := d.readRegistry()
	if err != nil || (number <= current.RevocationNumber && !slices.ContainsFunc(revokedIDs, current.RevokedIDs.Add)) {
		return false, err
	}
	return true, d.updateRegistry(func(state *registry) error {
		var addedIDs pki.RevokedIDs
		for _, id := range revokedIDs {
			if state.RevokedIDs.Add(id) {
				addedIDs.Add(id)
			}
		}
		for name, member := range state.Members {
			if addedIDs.Contains(pki.NewEnrolmentID(name, 0)) && (member.EnrolmentID == nil || addedIDs.Contains(member.EnrolmentID)) {
				member.markRevoked()
			}
			if member.EnrolmentID == nil && state.isRemoved(name) {
				member.Departure = DepartureRemoved
			}
		}
		state.RevocationNumber = max(state.RevocationNumber, number)
		state.advanceRevocationNumber()
		return nil
	})
}

// lacksEnrolment reports whether a verified certificate is from an enrolment that
// is neither recorded nor revoked.
func (r *registry) lacksEnrolment(certificate *x509.Certificate) bool {
	name, id := certificate.Subject.CommonName, pki.GetEnrolmentID(certificate)
	member := r.Members[name]
	return name != OperatorDirName && !r.RevokedIDs.Contains(id) && (member == nil || member.EnrolmentID == nil || member.EnrolmentID.Cmp(id) < 0)
}

// recoverEnrolment records the enrolment of a verified certificate, if the registry lacks it
// and the network file allows its identity.
func (d *Directory) recoverEnrolment(certificate *x509.Certificate) (isChanged bool, err error) {
	identity, err := pki.ParseIdentity(certificate)
	if err != nil {
		return false, err
	}
	network, err := config.LoadNetwork(d.GetNetworkFile())
	if err != nil || !isIdentityAllowed(network, identity) {
		return false, err
	}
	err = d.updateRegistry(func(state *registry) error {
		isChanged = state.lacksEnrolment(certificate)
		if !isChanged {
			return nil
		}
		id := pki.GetEnrolmentID(certificate)
		isUnconfirmed := identity.Role == transport.RoleSite // the network file lists the other nodes
		if known := state.Members[identity.Name]; known != nil {
			isUnconfirmed = known.IsUnconfirmed || known.IsRevoked && !known.isInvited() || known.Region != identity.Region
		}
		state.Members[identity.Name] = &Member{
			Name: identity.Name, Role: identity.Role, Region: identity.Region, IsUnconfirmed: isUnconfirmed,
			EnrolmentID: id, IssuedAt: pki.GetIssueTime(certificate), ExpiresAt: certificate.NotAfter,
		}
		if state.RevokedIDs.Add(new(big.Int).Sub(id, big.NewInt(1))) {
			state.advanceRevocationNumber()
		}
		return nil
	})
	return isChanged, err
}

// lacksRenewal reports whether a verified certificate is from a recorded enrolment, and was issued after its recorded certificate.
func (r *registry) lacksRenewal(certificate *x509.Certificate) bool {
	member := r.Members[certificate.Subject.CommonName]
	return member != nil && member.EnrolmentID != nil && member.EnrolmentID.Cmp(pki.GetEnrolmentID(certificate)) == 0 &&
		pki.GetIssueTime(certificate).After(member.IssuedAt)
}

// recoverRenewal records the validity period of a verified certificate, if the registry lacks it.
func (d *Directory) recoverRenewal(certificate *x509.Certificate) (isChanged bool, err error) {
	err = d.updateMember(certificate.Subject.CommonName, func(state *registry, member *Member) error {
		isChanged = state.lacksRenewal(certificate)
		if isChanged {
			member.IssuedAt, member.ExpiresAt = pki.GetIssueTime(certificate), certificate.NotAfter
		}
		return nil
	})
	return isChanged, err
}

// isIdentityAllowed reports whether network lists identity, or a site could be added with it.
// A signature is not enough: ReplaceRoot invites the members in their recorded roles after a theft of the key.
func isIdentityAllowed(network *config.Network, identity transport.Identity) bool {
	for _, store := range network.Stores {
		if store.Name == identity.Name {
			return identity.Role == transport.RoleStore && identity.Region == store.Region
		}
	}
	for _, region := range network.Regions {
		if slices.ContainsFunc(region.Coordinators, func(peer config.CoordinatorPeer) bool { return peer.Name == identity.Name }) {
			return identity.Role == transport.RoleCoordinator && identity.Region == region.Name
		}
	}
	return identity.Role == transport.RoleSite && network.FindRegion(identity.Region) != nil && config.ValidateName("name", identity.Name) == nil
}
