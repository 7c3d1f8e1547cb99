package node

import (
	"context"
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/pki"
	"tolvera.example/oncopool/internal/transport"
)

const reloadInterval = 10 * time.Second

// maintainCredentials picks up credential files that were replaced on disk.
func maintainCredentials(ctx context.Context, shared Runtime) {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	for {
		closeRevokedConnections(shared)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if err := shared.Credentials.Reload(); err != nil {
			shared.Logger.Warn("credentials were not reloaded", "error", err)
		}
	}
}

func closeRevokedConnections(shared Runtime) {
	shared.Endpoint.SetPeerCheck(func(conn *transport.Conn) error {
		return shared.Credentials.CheckRevocation(conn.Certificate())
	})
}

func checkOwnCertificate(credentials *pki.Credentials) error {
	certificate := credentials.KeyPair().Leaf
	if time.Now().After(certificate.NotAfter) {
		return fmt.Errorf("the node's certificate expired at %s", certificate.NotAfter.Format(time.RFC3339))
	}
	return credentials.CheckRevocation(certificate)
}
