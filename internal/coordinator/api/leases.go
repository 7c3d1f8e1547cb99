package api

import (
	"time"

	"tolvera.example/oncopool/internal/coordinator/quota"
)

// ForfeitLeases gives up the requesters' leases as a crash would, unless returnLeases is called later.
func (h *Handler) ForfeitLeases() (returnLeases func()) { return h.server.limiter.ForfeitLeases() }

// ShareLimiter sets the limiter's quota.Delegate and clock, and returns its TryAdmit. Call it before the first request.
func (h *Handler) ShareLimiter(delegate quota.Delegate, readClock func() time.Time) (tryAdmit func(requesterName, profileKey string) quota.Verdict) {
	h.server.limiter.Delegate = delegate
	h.server.limiter.SetClock(readClock)
	return h.server.limiter.TryAdmit
}
