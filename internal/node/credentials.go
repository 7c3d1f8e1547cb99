package node

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

// defaultMaintenanceInterval bounds how long a revoked peer stays connected.
const defaultMaintenanceInterval = 5 * time.Second

// networkRetryDivisor divides that interval after a first failure to apply the network file.
const networkRetryDivisor = 10

// overdueDelay is how long a refresh may take before revocations are enforced beside it.
const overdueDelay = 500 * time.Millisecond

// expirySpread is the period in which the connections of an expired certificate are closed. A peer that has renewed it
// connects again, and would forfeit its leases or its reserved budget if it lost all connections at once.
const expirySpread = 10 * time.Minute

var expirySeed = maphash.MakeSeed()

// maintainCredentials keeps the credentials and the shared files beside
// networkFile current, applies that file, and disconnects revoked, expired and outdated peers, until ctx is done.
func maintainCredentials(ctx context.Context, shared Runtime, networkFile string, pending pendingNetwork, interval time.Duration) {
	factory := promauto.With(shared.Metrics)
	maintainer := &maintainer{
		Runtime: shared, networkFile: networkFile, pending: pending,
		lastContact: factory.NewGauge(prometheus.GaugeOpts{
			Name: "oncopool_authority_last_contact_timestamp_seconds",
			Help: "When the node last fetched the revocation list; NaN in a network without an authority.",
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
	for hasFailed := false; ctx.Err() == nil; {
		maintainer.enforceRevocationsDuring(ctx, interval, func() {
			if maintainer.networkContent == nil && maintainer.pending.cause != nil {
				maintainer.followNetwork() // The node may have started with the pending file, and the authority may not respond.
			}
			isRetry := maintainer.hasNetworkFailed
			err := maintainer.refresh(ctx)
			if err != nil && !hasFailed && ctx.Err() == nil {
				shared.Logger.Warn("credentials or shared files are not being refreshed", "error", err)
			}
			hasFailed = err != nil
			if maintainer.followNetwork() {
				ticker.Reset(interval / networkRetryDivisor)
			} else if isRetry {
				ticker.Reset(interval)
			}
			closeRevokedConnections(shared)
		})
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

type maintainer struct {
	Runtime
	networkFile    string
	networkContent []byte
	pending        pendingNetwork
	// hasNetworkFailed is set if the last followNetwork failed.
	hasNetworkFailed bool
	lastContact      prometheus.Gauge
	// client is nil in a network without an authority.
	client *authority.Client
}

// enforceRevocationsDuring runs task. While that is overdue, as on a blocked disk, it fetches and enforces revocations
// every interval without the disk. It leaves a task that does not end within defaultMaintenanceInterval after ctx is done.
func (m *maintainer) enforceRevocationsDuring(ctx context.Context, interval time.Duration, task func()) {
	var fallback *authority.Client
	if m.client != nil {
		fallback = m.client.Clone()
		defer fallback.Close()
	}
	taskContext, markDone := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer markDone()
		task()
	}()
	for overdue, stopping := time.After(overdueDelay), ctx.Done(); ; {
		select {
		case <-taskContext.Done():
			return
		case <-stopping:
			overdue, stopping = time.After(defaultMaintenanceInterval), nil
		case <-overdue:
			if stopping == nil {
				return
			}
			overdue = time.After(interval)
			closeRevokedConnections(m.Runtime)
			if fallback != nil {
				requestContext, cancel := context.WithCancel(ctx)
				stop := context.AfterFunc(taskContext, cancel)
				_ = fallback.UpdateRevocations(requestContext) // refresh reports an authority that is out of reach
				stop()
				cancel()
				closeRevokedConnections(m.Runtime)
			}
		}
	}
}

func (m *maintainer) refresh(ctx context.Context) error {
	previous := m.Credentials.KeyPair().Leaf
	reloadError := m.Credentials.Reload()
	closeRevokedConnections(m.Runtime)
	if m.client == nil {
		return reloadError
	}
	reloadError = errors.Join(reloadError, m.Credentials.ReserveRevocationSpace())
	if !m.Credentials.KeyPair().Leaf.Equal(previous) {
		// The open connection presents the previous certificate.
		m.client.Close()
	}
	_, updateError := m.client.Update(ctx, filepath.Dir(m.networkFile))
	// A list that could not be stored is still in force.
	closeRevokedConnections(m.Runtime)
	if updateError == nil {
		m.lastContact.SetToCurrentTime()
	}
	// The steps are independent: a shared file that cannot be replaced must not let the certificate expire.
	return errors.Join(reloadError, updateError, m.renewCertificateIfDue(ctx))
}

func (m *maintainer) renewCertificateIfDue(ctx context.Context) error {
	if time.Now().Before(m.Credentials.GetRenewalTime()) {
		return nil
	}
	if err := m.client.Renew(ctx); err != nil {
		return err
	}
	m.Logger.Info("certificate renewed", "expires_at", m.Credentials.KeyPair().Leaf.NotAfter)
	return nil
}

func closeRevokedConnections(shared Runtime) {
	shared.Endpoint.SetPeerCheck(func(conn *transport.Conn) error {
		return cmp.Or(
			shared.Credentials.CheckRevocation(conn.Certificate()),
			checkExpiry(conn.Certificate(), maphash.Comparable(expirySeed, conn), time.Now()),
			checkProtocol(conn.Peer().Name, conn.Protocol(), config.GetNetworkVersion()),
		)
	})
}

// checkExpiry returns an error from a time within expirySpread after the expiry of certificate, which connectionHash selects.
func checkExpiry(certificate *x509.Certificate, connectionHash uint64, now time.Time) error {
	if now.Sub(certificate.NotAfter) > time.Duration(connectionHash%uint64(expirySpread)) {
		return fmt.Errorf("the certificate that %s presented on this connection expired at %s", certificate.Subject.CommonName, certificate.NotAfter.Format(time.RFC3339))
	}
	return nil
}

func checkOwnCertificate(credentials *pki.Credentials) error {
	if expiryTime := credentials.GetExpiryTime(); time.Now().After(expiryTime) {
		return fmt.Errorf("the root's or the node's certificate expired at %s", expiryTime.Format(time.RFC3339))
	}
	return credentials.CheckRevocation(credentials.KeyPair().Leaf)
}
