package wire

import (
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

// The pacing of the connections that every query uses. Replies follow the
// rounds of their asks, so they need none. See journal/batching.md.
var (
	// GatherPacing is for an entry's writes to a relay.
	GatherPacing = transport.Pacing{Interval: 60 * time.Millisecond, Burst: 2}
	// RoundPacing is for a relay's rounds of asks, and BusyRoundPacing replaces it far above the peak load.
	RoundPacing     = transport.Pacing{Interval: 40 * time.Millisecond, Burst: 2}
	BusyRoundPacing = transport.Pacing{Interval: 60 * time.Millisecond, Burst: 2}
)
