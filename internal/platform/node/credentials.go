package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/transport"
)

// defaultMaintenanceInterval bounds how long a revoked peer stays connected.
const defaultMaintenanceInterval = 5 * time.Second

// maintainCredentials keeps the credentials and the shared files in
// sharedFilesDir current, and disconnects revoked peers, until ctx is done.
func maintainCredentials(ctx context.Context, shared Runtime, sharedFilesDir string, interval time.Duration) {
	factory := promauto.With(shared.Metrics)
	maintainer := &maintainer{
		Runtime: shared, sharedFilesDir: sharedFilesDir,
		lastContact: factory.NewGauge(prometheus.GaugeOpts{
			Name: "oncopool_authority_last_contact_timestamp_seconds",
			Help: "When the node last fetched the revocation list; NaN in a network without an authority.",
		}),
		restartNeeded: factory.NewGauge(prometheus.GaugeOpts{
			Name: "oncopool_restart_needed", Help: "1 if the network's files changed after the node started.",
		}),
	}
	if address := shared.Network.AuthorityAddress; address != "" {
		maintainer.client = authority.NewClient(address, shared.Endpoint.Dial, shared.Credentials)
		defer maintainer.client.Close()
	} else {
		maintainer.lastContact.Set(math.NaN())
	}
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for hasFailed := false; ; {
		err := maintainer.refresh(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			shared.Logger.Warn("credentials are not being refreshed", "error", err)
		}
		hasFailed = err != nil
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

type maintainer struct {
	Runtime
	sharedFilesDir string
	lastContact    prometheus.Gauge
	restartNeeded  prometheus.Gauge
	// client is nil in a network without an authority.
	client *authority.Client
}

func (m *maintainer) refresh(ctx context.Context) error {
	previous := m.Credentials.KeyPair().Leaf
	reloadError := m.Credentials.Reload()
	closeRevokedConnections(m.Runtime)
	if m.client == nil {
		return reloadError
	}
	if !m.Credentials.KeyPair().Leaf.Equal(previous) {
		// The open connection presents the previous certificate.
		m.client.Close()
	}
	changedNames, err := m.client.Update(ctx, m.sharedFilesDir)
	// A list that could not be stored is still in force.
	closeRevokedConnections(m.Runtime)
	if len(changedNames) > 0 {
		m.Logger.Warn("the network's files changed; restart the node to apply them", "files", changedNames)
		m.restartNeeded.Set(1)
	}
	if err != nil {
		return errors.Join(reloadError, err)
	}
	m.lastContact.SetToCurrentTime()
	if time.Now().After(m.Credentials.GetRenewalTime()) {
		if err = m.client.Renew(ctx); err == nil {
			m.Logger.Info("certificate renewed", "expires_at", m.Credentials.KeyPair().Leaf.NotAfter)
		}
	}
	return errors.Join(reloadError, err)
}

func closeRevokedConnections(shared Runtime) {
	shared.Endpoint.SetPeerCheck(func(conn *transport.Conn) error {
		return shared.Credentials.CheckRevocation(conn.Certificate())
	})
}

func checkOwnCertificate(credentials *pki.Credentials) error {
	if expiryTime := credentials.GetExpiryTime(); time.Now().After(expiryTime) {
		return fmt.Errorf("the root's or the node's certificate expired at %s", expiryTime.Format(time.RFC3339))
	}
	return credentials.CheckRevocation(credentials.KeyPair().Leaf)
}
