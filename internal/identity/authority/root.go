package authority

import (
	"bytes"
	"crypto/x509"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/transport"
)

// ReplaceRoot gives the network in path a new root, without needing the old key. It writes
// NAME.token into tokenDirectory for each member that is neither revoked nor unconfirmed, and returns the root.
// After a failure it can be repeated.
func ReplaceRoot(path, tokenDirectory string, tokenLifetime time.Duration) (*x509.Certificate, error) {
	d := &Directory{path: path}
	network, err := config.LoadNetwork(d.GetNetworkFile())
	if err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(tokenDirectory); err != nil {
		return nil, err
	}
	err = d.updateRegistry(func(state *registry) error {
		if d.root, err = pki.NewAuthority(network.Name); err != nil {
			return err
		}
		// The revocations name certificates of the old root, and a stolen key could have added any.
		state.RevocationNumber, state.RevokedIDs = time.Now().UnixMilli(), nil
		if err := os.RemoveAll(filepath.Join(path, OperatorDirName, pki.RevocationsFileName)); err != nil {
			return err
		}
		for _, member := range state.Members {
			departure := member.Departure
			if member.Role == transport.RoleSite && member.EnrolmentID != nil {
				departure = DepartureRevoked // it stays on the roster, also if it never enrols again
			}
			if member.IsUnconfirmed {
				member.markRevoked()
				member.IsUnconfirmed, member.Departure = true, departure
			}
			if member.IsRevoked && !member.isInvited() {
				continue
			}
			*member = Member{Name: member.Name, Role: member.Role, Region: member.Region, Departure: departure}
			token, err := d.newToken(network, member, tokenLifetime)
			if err != nil {
				return err
			}
			if err := durable.WriteFile(getTokenPath(tokenDirectory, member.Name), token, 0o600); err != nil {
				return err
			}
		}
		return d.writeRoot(network.Name)
	})
	if err != nil {
		return nil, err
	}
	return d.root.Certificate, nil
}

// writeRoot writes the operator's credentials, the root certificate and, last, the root key.
func (d *Directory) writeRoot(networkName string) error {
	if err := d.issueOperatorCredentials(networkName, nil); err != nil {
		return err
	}
	if err := pki.WriteRoot(d.path, d.root.Certificate); err != nil {
		return err
	}
	return d.root.WriteFile(filepath.Join(d.path, rootKeyFileName))
}

// issueOperatorCredentials replaces the operator's key. A nil enrolmentID issues the first one under a root.
func (d *Directory) issueOperatorCredentials(networkName string, enrolmentID *big.Int) error {
	// The operator's key lies beside the root key, so a shorter lifetime would protect nothing.
	_, err := d.root.IssueCredentials(filepath.Join(d.path, OperatorDirName), pki.Request{
		Identity: transport.Identity{Role: transport.RoleOperator, Name: OperatorDirName, Region: networkName},
		Lifetime: pki.AuthorityLifetime, SerialNumber: enrolmentID,
	})
	return err
}

// ReplaceOperator revokes every copy of the operator's credentials, and writes new ones into the directory.
func (d *Directory) ReplaceOperator() error {
	network, err := config.LoadNetwork(d.GetNetworkFile())
	if err != nil {
		return err
	}
	return d.updateRegistry(func(state *registry) error {
		state.revoke(&Member{Name: OperatorDirName})
		return d.issueOperatorCredentials(network.Name, pki.NewEnrolmentID(OperatorDirName, state.RevocationNumber+1))
	})
}

// checkRootIsCurrent keeps a process that loaded an earlier root from acting on the registry.
func (d *Directory) checkRootIsCurrent() error {
	stored, err := pki.ReadCertificate(filepath.Join(d.path, rootKeyFileName))
	if d.root != nil && err == nil && !bytes.Equal(stored.RawSubjectPublicKeyInfo, d.root.Certificate.RawSubjectPublicKeyInfo) {
		return errors.New("the root key was replaced after this process started; restart it")
	}
	return nil
}
