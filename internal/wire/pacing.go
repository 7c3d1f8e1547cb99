package wire

import (
	"time"

	"tolvera.example/oncopool/internal/transport"
)

// The pacing of the connections that every query uses. A site's replies follow the
// batches of its asks, so they need none. See journal/batching.md.
var (
	// AskPacing is for a coordinator's writes to a site.
	AskPacing = transport.Pacing{Interval: 40 * time.Millisecond, Burst: 2}
	// GatherPacing is for an entry's writes to a relay.
	GatherPacing = transport.Pacing{Interval: 40 * time.Millisecond, Burst: 2}
	// RepliesPacing is for a relay's writes to an entry.
	RepliesPacing = transport.Pacing{Interval: 40 * time.Millisecond, Burst: 2}
)
