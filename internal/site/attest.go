package site

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/identity/attestation"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/disclosure"
)

const maxAttestationCount = 16

// attestationQueue runs one read of the audit log at a time, so that attestations take at most one core.
type attestationQueue struct {
	mutex  sync.Mutex
	length atomic.Int32
}

// handleCall serves wire.KindAttest without blocking.
func (s *site) handleCall(ctx context.Context, call transport.Call, payload []byte) {
	var request wire.AttestationRequest
	if call.Kind != wire.KindAttest || wire.Unmarshal(payload, &request) != nil {
		call.Fail(fmt.Errorf("unknown or malformed call of kind %d", call.Kind))
		return
	}
	go func() {
		signed, err := s.attestQuery(ctx, request)
		if err != nil {
			s.logger.Warn("cannot attest a query", "error", err)
			call.Fail(fmt.Errorf("the log of site %s has the cause", s.credentials.Identity().Name))
			return
		}
		call.Respond(wire.Marshal(signed))
	}()
}

func (s *site) attestQuery(ctx context.Context, request wire.AttestationRequest) (wire.SignedStatement, error) {
	receivedAt, queue := time.Now(), &s.attestations
	defer queue.length.Add(-1)
	if queue.length.Add(1) > maxAttestationCount {
		return wire.SignedStatement{}, fmt.Errorf("%d attestations are already waiting", maxAttestationCount)
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	source := archive.StatementSource{DataDirectory: s.cfg.DataDir, Versions: s.versions, FindServed: s.findServedVersion, IsAuditCurrent: s.getStatus().IsAuditCurrent}
	statement, err := source.BuildStatement(ctx, request)
	if err != nil {
		return wire.SignedStatement{}, err
	}
	statement.ReceivedAt = receivedAt.Unix()
	return attestation.SignStatement(statement, s.credentials.KeyPair())
}

// findServedVersion returns nil unless the site has the evidence version with number in memory to serve it.
func (s *site) findServedVersion(number uint64) *disclosure.Version {
	for cache := s.current.Load(); cache != nil; cache = cache.paired {
		if cache.version.Number() == number {
			return cache.version.Version
		}
	}
	return nil
}
