package relay

import (
	"cmp"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// The reported round trip is computed once per roundTripInterval, and rounded so that it seldom changes.
	roundTripInterval   = time.Second
	roundTripResolution = 10 * time.Millisecond

	// A relay is saturated for saturationDuration after its scatters have exceeded saturationRate a second, which is
	// six times the peak load, by saturationBurst. A burst of a few hundred queries at peak load is thus no saturation.
	saturationRate     = 1200
	saturationBurst    = 400
	saturationDuration = time.Second
)

func (r *Relay) encodePresence() []byte {
	presence := wire.Presence{Definition: wire.NewDefinitionID(r.definitionDigest), SiteRoundTrip: r.siteRoundTrip, IsSaturated: !r.saturatedAt.IsZero()}
	for name, attached := range r.streams {
		presence.Sites = append(presence.Sites, name)
		if attached.isSilent {
			presence.SilentSites = append(presence.SilentSites, name)
		}
	}
	return wire.Marshal(presence)
}

// updateSilentSites tells the entries which sites have replied to no ask for gather.MinFairWait. A relay
// without open scatters would not notice a recovery, so it reports none.
func (r *Relay) updateSilentSites(now time.Time) {
	hasChanged := false
	for _, attached := range r.streams {
		if len(r.rounds.open) == 0 {
			attached.unansweredSince = time.Time{}
		}
		isSilent := !attached.unansweredSince.IsZero() && now.Sub(attached.unansweredSince) >= gather.MinFairWait
		attached.isSilent, hasChanged = isSilent, hasChanged || isSilent != attached.isSilent
	}
	if hasChanged {
		r.broadcastPresence()
	}
}

// updateSiteRoundTrip tells the entries how much of the sites' latency is due to their links.
func (r *Relay) updateSiteRoundTrip(now time.Time) {
	if len(r.streams) == 0 || now.Sub(r.siteRoundTripAt) < roundTripInterval {
		return
	}
	r.siteRoundTripAt = now
	roundTrips := make([]time.Duration, 0, len(r.streams))
	for _, attached := range r.streams {
		recent := attached.conn.RoundTrip()
		attached.minRoundTrip = min(cmp.Or(attached.minRoundTrip, recent), recent)
		roundTrips = append(roundTrips, attached.minRoundTrip)
	}
	slices.Sort(roundTrips)
	if median := roundTrips[len(roundTrips)/2].Round(roundTripResolution); median != r.siteRoundTrip {
		r.siteRoundTrip = median
		r.broadcastPresence()
	}
}

// detectSaturation runs for each new scatter, and tells the entries when the relay becomes saturated.
func (r *Relay) detectSaturation(now time.Time) {
	if r.saturationLimit.AllowN(now, 1) {
		return
	}
	wasSaturated := !r.saturatedAt.IsZero()
	if r.saturatedAt = now; !wasSaturated {
		r.broadcastPresence()
		time.AfterFunc(saturationDuration, r.expireSaturation)
	}
}

func (r *Relay) expireSaturation() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if remaining := saturationDuration - time.Since(r.saturatedAt); remaining > 0 {
		time.AfterFunc(remaining, r.expireSaturation)
		return
	}
	r.saturatedAt = time.Time{}
	r.broadcastPresence()
}

func (r *Relay) broadcastPresence() {
	presence := r.encodePresence()
	for conn := range r.entries {
		sendPresence(conn, presence)
	}
}

// sendPresence closes a connection that cannot take the message; the entry gets the presence when it reconnects.
func sendPresence(conn *transport.Conn, presence []byte) {
	if err := conn.Send(wire.KindPresence, presence); err != nil {
		conn.Close(err)
	}
}
