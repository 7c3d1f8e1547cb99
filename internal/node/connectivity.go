package node

import (
	"context"
	"io"
	"path/filepath"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

const connectivityTimeout = 10 * time.Second

// ConnectivityResult is the outcome of one connection that a site depends on.
type ConnectivityResult struct {
	transport.Peer
	// Purpose is "authority", "coordinator" or "backup coordinator".
	Purpose string
	// Duration covers the connection, the TLS handshake and one exchange.
	Duration time.Duration
	Err      error
	// Diagnosis is the result of DiagnoseConnection.
	Diagnosis string
}

// CheckSiteConnectivity connects to every peer of a site as the site itself does,
// through its proxy and with its certificate. It is safe while the site runs.
func CheckSiteConnectivity(ctx context.Context, settings *config.Node) ([]ConnectivityResult, error) {
	shared, err := NewSiteCommandRuntime(settings)
	if err != nil {
		return nil, err
	}
	checkContext, cancel := context.WithTimeout(ctx, connectivityTimeout)
	defer cancel()
	var results []ConnectivityResult
	addCoordinators := func(region *config.Region, purpose string) {
		for _, peer := range region.Coordinators {
			results = append(results, ConnectivityResult{Peer: transport.Peer{Name: peer.Name, Address: peer.Address}, Purpose: purpose})
		}
	}
	region := shared.Network.FindRegion(settings.Region)
	addCoordinators(region, "coordinator")
	if backup := shared.Network.FindRegion(region.BackupRegion); backup != nil {
		addCoordinators(backup, "backup coordinator")
	}
	authorityPeer := transport.Peer{Name: "authority", Address: shared.Network.AuthorityAddress}
	if authorityPeer.Address != "" {
		results = append(results, ConnectivityResult{Peer: authorityPeer, Purpose: "authority"})
	}
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() {
			result, startedAt := &results[index], time.Now()
			if result.Peer == authorityPeer {
				result.Err = checkAuthority(checkContext, shared, filepath.Dir(settings.NetworkFile))
			} else {
				result.Err = checkPeer(checkContext, shared.Endpoint, result.Peer)
			}
			result.Duration = time.Since(startedAt)
			result.Diagnosis = DiagnoseConnection(ctx, shared.Endpoint.Dial, result.Peer, result.Err)
		})
	}
	group.Wait()
	return results, nil
}

func checkAuthority(ctx context.Context, shared Runtime, sharedFilesDir string) error {
	client := authority.NewClient(shared.Network.AuthorityAddress, shared.Endpoint.Dial, shared.Credentials)
	defer client.Close()
	if _, err := client.Update(ctx, sharedFilesDir); err != nil {
		return err
	}
	return checkOwnCertificate(shared.Credentials)
}

// checkPeer waits for the first heartbeat reply: in TLS 1.3 the client's
// handshake completes before the server has accepted its certificate.
func checkPeer(ctx context.Context, endpoint *transport.Endpoint, peer transport.Peer) error {
	conn, err := endpoint.Connect(ctx, peer, nil)
	if err != nil {
		return err
	}
	defer conn.Close(nil)
	for conn.RoundTrip() == 0 {
		select {
		case <-conn.Done():
			return conn.Err()
		case <-time.After(time.Millisecond):
		}
	}
	return nil
}

// NewSiteCommandRuntime returns the runtime of a command that dials with a site's credentials. It logs nothing and takes no lock.
func NewSiteCommandRuntime(settings *config.Node) (Runtime, error) {
	return newRuntime(Options{Config: settings, Role: transport.RoleSite, LogOutput: io.Discard})
}
