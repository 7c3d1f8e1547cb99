package relay

import (
	"time"

	"tolvera.example/oncopool/internal/gather"
	"tolvera.example/oncopool/internal/transport"
	"tolvera.example/oncopool/internal/wire"
)

func (r *Relay) encodePresence() []byte {
	var presence wire.Presence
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
