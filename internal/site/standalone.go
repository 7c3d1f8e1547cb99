package site

import (
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/site/versions"
)

// standaloneArenaBytes lets one process hold thousands of responders, and makes their caches fill often.
const standaloneArenaBytes = 4 << 10

// StandaloneResponder is a site's query path without files, sockets, timers or goroutines, for package simulation.
type StandaloneResponder struct{ responder }

// NewStandaloneResponder returns a responder that answers nothing until SetVersion.
func NewStandaloneResponder(budget *ledger.Ledger, catalogKey []byte, getTime func() time.Time) *StandaloneResponder {
	r := &StandaloneResponder{responder{ledger: budget, auditLog: audit.NewMemoryLog(), metrics: newMetrics(nil), getTime: getTime}}
	r.catalogKey.Store(&catalogKey)
	return r
}

// SetVersion replaces the served evidence version. Nil stops the replies.
func (r *StandaloneResponder) SetVersion(version *disclosure.Version) {
	var cache *replyCache
	if version != nil {
		cache = &replyCache{version: &versions.Loaded{Version: version}, definitionID: wire.NewDefinitionID(version.DefinitionDigest()), arenaBytes: standaloneArenaBytes}
	}
	r.current.Store(cache)
}

// StreamWriter is the site's end of a stream.
type StreamWriter interface {
	ReplyWriter
	deferralWriter
	CheckInvariants() error
}

// AcceptStream returns the handler of the messages of one stream. Each reply passes through the result of wrap
// before it is encoded for sender.
func (r *StandaloneResponder) AcceptStream(sender wire.Sender, wrap func(StreamWriter) StreamWriter) transport.Handler {
	stream := &follower{sender: sender}
	return r.newStreamHandler(stream, wrap(stream))
}
