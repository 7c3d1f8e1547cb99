package api

import (
	"time"

	"tolvera.example/oncopool/internal/coordinator/quota"
)

// ForfeitLeases gives up the requesters' leases as a crash would, unless returnLeases is called later.
func (h *Handler) ForfeitLeases() (returnLeases func()) { return h.server.limiter.ForfeitLeases() }

// ShareLimiter connects the limiter to the other coordinators and their clock, and returns it for their calls. Call it before the first request.
func (h *Handler) ShareLimiter(peers quota.Peers, readClock func() time.Time) *quota.Limiter {
	h.server.limiter.Peers = peers
	h.server.limiter.SetClock(readClock)
	return h.server.limiter
}
