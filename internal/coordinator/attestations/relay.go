// Package attestations carries an auditor's request to the sites of an answer, and their signed statements back.
// A site can need minutes for its audit log, so a relay keeps each call running, and the collector polls the relays.
package attestations

import (
	"context"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// retention is how long a relay keeps a call and its result after the last poll.
	retention = 30 * time.Second
	// maxStatementBytes keeps one site from making the result of a poll too large for a frame.
	maxStatementBytes = 64 << 10

	problemOffline = "the site is offline"
)

// Poll is the request of wire.KindPollAttestations. The result has a client.SiteAttestation for each site that the relay can ask.
type Poll struct {
	Request   wire.AttestationRequest
	SiteNames []string
}

type callKey struct {
	request  wire.AttestationRequest
	siteName string
}

type siteCall struct {
	result client.SiteAttestation
	expiry *time.Timer
}

// Relay asks the sites that are connected to one coordinator. It is safe for concurrent use.
type Relay struct {
	mutex       sync.Mutex
	connsBySite map[string][]*transport.Conn
	calls       map[callKey]*siteCall
}

// NewRelay returns a relay without sites.
func NewRelay() *Relay {
	return &Relay{connsBySite: map[string][]*transport.Conn{}, calls: map[callKey]*siteCall{}}
}

// AddSite takes a connection from a site, until the caller calls remove.
func (r *Relay) AddSite(conn *transport.Conn) (remove func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	name := conn.Peer().Name
	r.connsBySite[name] = append(r.connsBySite[name], conn)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.connsBySite[name] = slices.DeleteFunc(r.connsBySite[name], func(other *transport.Conn) bool { return other == conn })
	}
}

// ServePoll starts the calls that poll is the first to ask for. It does not block.
func (r *Relay) ServePoll(poll Poll) (results []client.SiteAttestation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, name := range poll.SiteNames {
		key, conns := callKey{poll.Request, name}, r.connsBySite[name]
		if r.calls[key] == nil && len(conns) > 0 {
			r.calls[key] = r.startCall(key, conns[len(conns)-1])
		}
		if call := r.calls[key]; call != nil {
			call.expiry.Reset(retention)
			results = append(results, call.result)
		}
	}
	return results
}

func (r *Relay) startCall(key callKey, conn *transport.Conn) *siteCall {
	ctx, cancel := context.WithCancel(context.Background())
	call := &siteCall{result: client.SiteAttestation{Site: key.siteName, IsPending: true, Problem: "the site has not responded yet"}}
	call.expiry = time.AfterFunc(retention, func() {
		cancel()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.calls[key] == call {
			delete(r.calls, key)
		}
	})
	go func() {
		result := client.SiteAttestation{Site: key.siteName}
		switch signed, err := wire.Call[wire.SignedStatement](ctx, conn, wire.KindAttest, key.request); {
		case err != nil && conn.Err() != nil:
			result.Problem = problemOffline
		case err != nil:
			result.Problem = "the site cannot attest: " + err.Error()
		case len(signed.Statement)+len(signed.Signature)+len(signed.Certificate) > maxStatementBytes:
			result.Problem = "the site's statement is too large"
		default:
			result.Statement, result.Signature, result.Certificate = signed.Statement, signed.Signature, signed.Certificate
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		call.result = result
	}()
	return call
}
