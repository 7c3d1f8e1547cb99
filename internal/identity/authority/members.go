package authority

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

// errRefused marks a request that is refused for a reason the caller may read.
var errRefused = errors.New("refused")

// Member is a node that the operator has admitted.
type Member struct {
	Name   string         `json:"name"`
	Role   transport.Role `json:"role"`
	Region string         `json:"region"`
	// TokenHash is the hex SHA-256 of the secret of the unused token, if there is one.
	TokenHash      string    `json:"token_hash,omitempty"`
	TokenExpiresAt time.Time `json:"token_expires_at,omitzero"`
	// EnrolmentID is nil while the member holds no valid credentials.
	EnrolmentID *big.Int `json:"enrolment_id,omitempty"`
	// IssuedAt and ExpiresAt describe the newest certificate.
	IssuedAt  time.Time `json:"issued_at,omitzero"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	IsRevoked bool      `json:"is_revoked,omitempty"`
	// IsUnconfirmed marks a member that only a certificate has admitted, which a stolen root key can forge. A new token clears it.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
	// Departure is empty unless the operator has revoked the member, or replaced the root, with this release or a later one.
	Departure Departure `json:"departure,omitempty"`
}

// Departure says what the revocation of a site means for the roster, which a restore of the store can lose.
type Departure string

// The values of Departure.
const (
	// DepartureRevoked leaves the site on the roster, as missing.
	DepartureRevoked Departure = "revoked"
	// DepartureRemoved takes the site off the roster.
	DepartureRemoved Departure = "removed"
	// DepartureNeverEnrolled withdraws the first token of a site.
	DepartureNeverEnrolled Departure = "never_enrolled"
)

func (m *Member) isInvited() bool { return m.TokenHash != "" && time.Now().Before(m.TokenExpiresAt) }

// DescribeState returns the member's state for an operator.
func (m *Member) DescribeState() string {
	switch {
	case m.isInvited():
		return "invited until " + m.TokenExpiresAt.UTC().Format(time.RFC3339)
	case m.IsRevoked:
		return "revoked"
	case m.EnrolmentID == nil:
		return "token expired"
	case time.Now().After(m.ExpiresAt):
		return "certificate expired"
	}
	return "enrolled until " + m.ExpiresAt.UTC().Format(time.RFC3339)
}

// NewMember describes a node to admit.
type NewMember struct {
	transport.Identity
	// Address is the HOST:PORT of a store node or coordinator.
	Address string
	// APIURL and BackupRegion apply to a coordinator. An empty BackupRegion keeps
	// the region's setting; a region that has none is given the one listed before it.
	APIURL, BackupRegion string
}

// AddMember admits a node, lists it in the network file, and returns its token.
func (d *Directory) AddMember(added NewMember, tokenLifetime time.Duration) (token []byte, err error) {
	if err := errors.Join(config.ValidateName("name", added.Name), config.ValidateName("region", added.Region)); err != nil {
		return nil, err
	}
	err = d.updateRegistry(func(state *registry) error {
		for _, name := range append(slices.Collect(maps.Keys(state.Members)), serviceName, OperatorDirName) {
			if strings.EqualFold(name, added.Name) {
				return fmt.Errorf("the name %q is taken; for a new token of an existing node use `oncopool network invite`", name)
			}
		}
		member := &Member{Name: added.Name, Role: added.Role, Region: added.Region}
		state.Members[member.Name] = member
		state.editNetwork = func(network *config.Network) error { return addToNetwork(network, added) }
		token, err = d.issueToken(member, tokenLifetime)
		return err
	})
	return token, err
}

func addToNetwork(network *config.Network, added NewMember) error {
	// A crash between writing the network file and the registry leaves the node listed.
	removeFromNetwork(network, added.Name)
	switch added.Role {
	case transport.RoleStore:
		network.Stores = append(network.Stores, config.StorePeer{Name: added.Name, Region: added.Region, Address: added.Address})
	case transport.RoleCoordinator:
		if !strings.HasPrefix(added.APIURL, "https://") {
			return fmt.Errorf("the API URL %q must start with https://", added.APIURL)
		}
		if network.FindRegion(added.Region) == nil {
			network.Regions = append(network.Regions, config.Region{Name: added.Region})
		}
		region := network.FindRegion(added.Region)
		region.BackupRegion = cmp.Or(added.BackupRegion, region.BackupRegion)
		region.Coordinators = append(region.Coordinators, config.CoordinatorPeer{Name: added.Name, Address: added.Address, APIURL: added.APIURL, IsPending: true})
		for index := range network.Regions {
			if other := &network.Regions[index]; other.BackupRegion == "" && len(network.Regions) > 1 {
				other.BackupRegion = network.Regions[(index+len(network.Regions)-1)%len(network.Regions)].Name
			}
		}
	default:
		if network.FindRegion(added.Region) == nil {
			return fmt.Errorf("region %q has no coordinator; add one first", added.Region)
		}
	}
	return nil
}

// clearPending records in the network file that the named coordinator has enrolled.
func (d *Directory) clearPending(name string) error {
	return config.EditNetwork(d.GetNetworkFile(), func(network *config.Network) error {
		for _, region := range network.Regions {
			for index := range region.Coordinators {
				if peer := &region.Coordinators[index]; peer.Name == name {
					peer.IsPending = false
				}
			}
		}
		return nil
	})
}

func removeFromNetwork(network *config.Network, name string) {
	network.RemoveEntry(name)
	network.Stores = slices.DeleteFunc(network.Stores, func(store config.StorePeer) bool { return store.Name == name })
	for index := range network.Regions {
		region := &network.Regions[index]
		region.Coordinators = slices.DeleteFunc(region.Coordinators, func(peer config.CoordinatorPeer) bool { return peer.Name == name })
	}
}

// Invite returns a new token for an existing member, and voids its earlier one.
// Redeeming the token revokes the member's earlier certificates.
func (d *Directory) Invite(name string, tokenLifetime time.Duration) (token []byte, err error) {
	err = d.updateMember(name, func(_ *registry, member *Member) error {
		member.IsUnconfirmed = false
		token, err = d.issueToken(member, tokenLifetime)
		return err
	})
	return token, err
}

// Revoke revokes every certificate and the token of a member.
func (d *Directory) Revoke(name string) error {
	return d.revokeMember(name, false)
}

func (d *Directory) revokeMember(name string, isRemoved bool) error {
	return d.updateMember(name, func(state *registry, member *Member) error {
		departure := member.Departure
		switch {
		case isRemoved:
			departure = DepartureRemoved
		case member.EnrolmentID != nil:
			departure = DepartureRevoked
		case !member.IsRevoked && departure == "":
			departure = DepartureNeverEnrolled
		}
		state.revoke(member)
		member.Departure = departure
		if departure == DepartureRemoved {
			state.RevokedIDs.Add(newRemovalID(name, state.RevocationNumber))
		}
		return nil
	})
}

// Remove revokes a node and takes it out of the network. For a site it
// calls removeFromRoster, and keeps the name taken: the store holds its budget under it.
// A store node is removed only if checkStoreNode returns nil.
func (d *Directory) Remove(name string, removeFromRoster func(enrolmentID *big.Int) error, checkStoreNode func() error) error {
	state, err := d.readRegistry()
	if err != nil {
		return err
	}
	member, err := state.getMember(name)
	switch {
	case err != nil:
		return err
	case member.Role == transport.RoleStore:
		if err := checkStoreNode(); err != nil {
			return err
		}
		return d.removeListedNode(name)
	case member.Role == transport.RoleCoordinator:
		return d.removeListedNode(name)
	}
	if err := d.revokeMember(name, true); err != nil {
		return err
	}
	if err := removeFromRoster(member.EnrolmentID); err != nil {
		return fmt.Errorf("%s is revoked but still on the roster; repeat the command when the store is reachable: %w", name, err)
	}
	return nil
}

func (d *Directory) removeListedNode(name string) error {
	return d.updateMember(name, func(state *registry, member *Member) error {
		state.revoke(member)
		delete(state.Members, name)
		state.editNetwork = func(network *config.Network) error {
			removeFromNetwork(network, name)
			if region := network.FindRegion(member.Region); region != nil && len(region.Coordinators) == 0 {
				return fmt.Errorf("%s is the last coordinator of region %s; add another first, or only revoke it", name, member.Region)
			}
			return nil
		}
		return nil
	})
}

// ListMembers returns the members by role, region and name.
func (d *Directory) ListMembers() ([]*Member, error) {
	state, err := d.readRegistry()
	if err != nil {
		return nil, err
	}
	return slices.SortedFunc(maps.Values(state.Members), func(a, b *Member) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Region, b.Region), cmp.Compare(a.Name, b.Name))
	}), nil
}

func (r *registry) getMember(name string) (*Member, error) {
	if r.Members[name] == nil {
		return nil, fmt.Errorf("%w: the network has no node named %q; if this directory was restored from a backup, add the node again first", errRefused, name)
	}
	return r.Members[name], nil
}

func (d *Directory) updateMember(name string, change func(*registry, *Member) error) error {
	return d.updateRegistry(func(state *registry) error {
		member, err := state.getMember(name)
		if err != nil {
			return err
		}
		return change(state, member)
	})
}

// revoke also covers the enrolments of member that a registry from a backup does not record.
func (r *registry) revoke(member *Member) {
	r.advanceRevocationNumber()
	r.RevokedIDs.Add(pki.NewEnrolmentID(member.Name, r.RevocationNumber))
	member.markRevoked()
}

// advanceRevocationNumber takes the clock, which keeps the number growing after a restore from a backup.
func (r *registry) advanceRevocationNumber() {
	r.RevocationNumber = max(r.RevocationNumber+1, time.Now().UnixMilli())
}

// markRevoked also voids the member's token.
func (m *Member) markRevoked() {
	*m = Member{Name: m.Name, Role: m.Role, Region: m.Region, IsRevoked: true}
}
