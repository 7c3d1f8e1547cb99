package authority

import (
	"context"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

const (
	// ContactTimeout is over two of the intervals at which a node asks for updates.
	ContactTimeout      = 12 * time.Second
	contactPollInterval = 250 * time.Millisecond
)

type contact struct {
	newestVersion int
	filesDigest   string
	receivedAt    time.Time
}

type versionsRequest struct {
	// MaxAge limits the response to the contacts within this time.
	MaxAge time.Duration `json:"max_age_ns"`
}

type versionsResponse struct {
	NewestVersion int `json:"newest_version"`
	// SiteVersions has each enrolled site, with its newest version, or nil without a contact.
	SiteVersions map[string]*int `json:"site_versions"`
	// PendingSites has the enrolled sites that have not reported the current shared files.
	PendingSites []string `json:"pending_sites,omitempty"`
}

func (s *server) recordContact(peer *x509.Certificate, held updateRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.contacts[peer.Subject.CommonName] = contact{held.NewestVersion, held.FilesDigest, time.Now()}
}

func (s *server) getVersions(peer *x509.Certificate, request versionsRequest) (*versionsResponse, error) {
	current, err := s.getSnapshot(0)
	if err != nil {
		return nil, err
	}
	if identity, err := pki.ParseIdentity(peer); err != nil || identity.Role != transport.RoleOperator || current.registry.RevokedIDs.Contains(pki.GetEnrolmentID(peer)) {
		return nil, fmt.Errorf("%w: only the operator may list the versions", errRefused)
	}
	response := &versionsResponse{NewestVersion: transport.NewestVersion, SiteVersions: map[string]*int{}}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, member := range current.registry.Members {
		if member.Role != transport.RoleSite || member.EnrolmentID == nil {
			continue
		}
		if s.contacts[name].filesDigest != current.filesDigest {
			response.PendingSites = append(response.PendingSites, name)
		}
		response.SiteVersions[name] = nil
		if time.Since(s.contacts[name].receivedAt) <= request.MaxAge {
			response.SiteVersions[name] = new(s.contacts[name].newestVersion)
		}
	}
	return response, nil
}

// ListOutdated describes the running authority unless it supports transport.NewestVersion, and each enrolled site
// that does not say so within timeout. The roster cannot: it lacks a site that was never enabled. c must have the operator's credentials.
func (c *Client) ListOutdated(ctx context.Context, timeout time.Duration) (descriptions []string) {
	for startedAt := time.Now(); ; time.Sleep(contactPollInterval) {
		var response versionsResponse
		if err := c.post(ctx, versionsPath, versionsRequest{time.Since(startedAt)}, &response); err != nil {
			return []string{fmt.Sprintf("`network serve` is unreachable, or runs an earlier release: %v", err)}
		} else if response.NewestVersion < transport.NewestVersion {
			return []string{fmt.Sprintf("`network serve` runs a release of version %d", response.NewestVersion)}
		}
		descriptions = nil
		hasAllContacts := true
		for name, version := range response.SiteVersions {
			if version == nil {
				descriptions, hasAllContacts = append(descriptions, fmt.Sprintf("%s has not contacted the authority within %v", name, timeout)), false
			} else if *version < transport.NewestVersion {
				descriptions = append(descriptions, name+" runs an earlier release")
			}
		}
		if hasAllContacts || time.Since(startedAt) >= timeout {
			slices.Sort(descriptions)
			return descriptions
		}
	}
}

// WaitForSiteFiles returns nil once every enrolled site has reported the current shared files. c must have the operator's credentials.
func (c *Client) WaitForSiteFiles(ctx context.Context, timeout time.Duration) error {
	for startedAt := time.Now(); ; time.Sleep(contactPollInterval) {
		var response versionsResponse
		if err := c.post(ctx, versionsPath, versionsRequest{}, &response); err != nil || len(response.PendingSites) == 0 {
			return err
		}
		if time.Since(startedAt) >= timeout {
			slices.Sort(response.PendingSites)
			return fmt.Errorf("the sites %q have not reported the current %s within %v", response.PendingSites, config.NetworkFileName, timeout)
		}
	}
}

// RaiseNetworkVersion sets network_version in the directory of an authority or a local cluster, under the lock of the other edits.
func RaiseNetworkVersion(directory string) error {
	lock := flock.New(filepath.Join(directory, lockFileName))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	return config.EditNetwork(filepath.Join(directory, config.NetworkFileName), func(network *config.Network) error {
		network.NetworkVersion = transport.NewestVersion
		return nil
	})
}
