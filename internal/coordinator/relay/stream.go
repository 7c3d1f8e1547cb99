package relay

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// site outlives its streams, so that plans can refer to it.
type site struct {
	name string
	// stream is nil while the site has none.
	stream *Stream
	// restartEndsAt is attachDelay after the site announced its stop at stoppedAt, or after the last report of a load that began before then.
	stoppedAt, restartEndsAt time.Duration
	storeWait
}

// Stream is an attached connection from a site.
type Stream struct {
	site        *site
	sender      wire.Sender
	incarnation uint64
	health      wire.SiteHealth
	// unansweredPollCount polls in a row have found unansweredSince at polledUnansweredSince.
	unansweredPollCount   int
	polledUnansweredSince time.Duration

	siteFlow
}

func (m *Machine) getSite(name string) *site {
	if m.sites[name] == nil {
		m.sites[name] = &site{name: name}
	}
	return m.sites[name]
}

// findStream returns the stream that may reply for t, or nil.
func (t *target) findStream() *Stream {
	if t.stream == nil || t.stream.incarnation < t.incarnation {
		return nil
	}
	return t.stream
}

// Attach makes sender the stream of a site, and closes its previous one.
func (m *Machine) Attach(siteName string, incarnation uint64, sender wire.Sender, now time.Duration) (*Stream, error) {
	attached := m.getSite(siteName)
	if old := attached.stream; old != nil && old.incarnation > incarnation {
		return nil, fmt.Errorf("incarnation %d of site %s is already attached", old.incarnation, siteName)
	} else if old != nil && old.sender != sender {
		old.sender.Close(fmt.Errorf("site %s opened a newer stream", siteName))
	}
	// A reply names only its request id, so a site that repeats the call on one connection must keep its numbering.
	if attached.stream == nil || attached.stream.sender != sender {
		attached.stream = &Stream{site: attached, sender: sender}
	}
	attached.stream.incarnation = incarnation
	m.recordAttach(attached, now)
	m.sendDefinitionState(attached.stream)
	m.handleStreamChange(now)
	return attached.stream, nil
}

// Detach forgets a closed stream.
func (m *Machine) Detach(closed *Stream, now time.Duration) {
	if closed.site.stream == closed {
		closed.site.updateStoreWait(now)
		closed.site.stream = nil
		m.handleStreamChange(now)
	}
}

// SetRoundTrip takes what the heartbeats show, which stands for the site's latency until its first reply.
func (s *Stream) SetRoundTrip(roundTrip time.Duration) { s.latency.Initialize(roundTrip) }

func (m *Machine) handleStreamChange(now time.Duration) {
	for _, s := range m.active {
		m.activate(s, now)
	}
	m.updatePresence(now)
}

// isUnresponsive reports whether the site has owed a reply, and sent none, for gather.MinSiteTimeout in which this
// process was running. A stall of the relay skips polls, and so neither proves a site's silence nor resets it.
func (s *Stream) isUnresponsive(now time.Duration) bool {
	const minPollCount = 4
	return s.isSilent(now) && s.unansweredSince == s.polledUnansweredSince && s.unansweredPollCount >= minPollCount
}

// Poll classifies the sites. The owner calls it four times a second.
func (m *Machine) Poll(now time.Duration) {
	for _, polled := range m.sites {
		if stream := polled.stream; stream != nil {
			if stream.unansweredSince != stream.polledUnansweredSince {
				stream.unansweredPollCount, stream.polledUnansweredSince = 0, stream.unansweredSince
			}
			stream.unansweredPollCount++
		}
	}
	m.updatePresence(now)
}

// updatePresence sends the entries the presence if it has changed.
func (m *Machine) updatePresence(now time.Duration) {
	presence := wire.Presence{Definition: m.Definitions.GetRequiredID(), IsRecovering: now < m.recoveryEndsAt}
	for _, name := range slices.Sorted(maps.Keys(m.sites)) {
		m.sites[name].updateStoreWait(now)
		// A recovery has its own rule, by which a returning region is as available as a dead one.
		if now < m.sites[name].delayEndsAt && !presence.IsRecovering {
			presence.DelayedSites = append(presence.DelayedSites, name)
		}
		if stream := m.sites[name].stream; stream != nil {
			presence.Sites, presence.Incarnations = append(presence.Sites, name), append(presence.Incarnations, stream.incarnation)
			if stream.health != (wire.SiteHealth{}) {
				presence.ImpairedSites = append(presence.ImpairedSites, wire.ImpairedSite{Name: name, SiteHealth: stream.health})
			}
			if stream.suspectedSince != 0 && now-stream.suspectedSince >= gather.MinSiteTimeout {
				presence.LateSites = append(presence.LateSites, name)
			}
			if stream.isSilent(now) || stream.hasTimedOut {
				presence.SilentSites = append(presence.SilentSites, name)
			}
			if stream.hasAdvancingQueue(now) {
				presence.BackloggedSites = append(presence.BackloggedSites, name)
			}
			if stream.isUnresponsive(now) {
				presence.UnresponsiveSites = append(presence.UnresponsiveSites, name)
			}
		} else if presence.IsRecovering && m.recoveredSites[m.sites[name]] {
			presence.LostSites = append(presence.LostSites, name)
		}
	}
	if encoded := wire.Marshal(presence); !bytes.Equal(encoded, m.presence) {
		m.presence = encoded
		for _, entry := range m.entries {
			wire.SendOrClose(entry.sender, wire.KindPresence, encoded)
		}
	}
}

// ReceiveFromSite handles a message. After an error, the caller must close the connection.
func (m *Machine) ReceiveFromSite(source *Stream, kind transport.Kind, payload []byte, now time.Duration) error {
	if kind == wire.KindSiteHealth {
		source.health = wire.SiteHealth{} // the message omits a false NeedsImport
		return wire.Unmarshal(payload, &source.health)
	}
	if kind == wire.KindDeferral {
		return m.addDeferral(source, payload, now)
	}
	if kind != wire.KindReply || source.site.stream != source {
		return nil
	}
	requestID, reply, err := wire.SplitReply(payload)
	if err != nil {
		return fmt.Errorf("reply of site %s: %w", source.site.name, err)
	}
	if requestID == 0 || requestID > source.lastRequestID {
		m.OnUnrequestedReply(source.site.name)
		return nil
	}
	if requestID%prefetchCount == 0 {
		m.prefetchScatters(source, requestID)
	}
	scatterID, queueingDelay := source.recordReply(requestID, now)
	if queueingDelay >= 0 {
		m.recordQueueingDelay(queueingDelay)
	}
	if s := m.findScatter(scatterID); s != nil {
		if m.Trace != nil {
			m.traceReply(s, source, requestID, now)
		}
		m.addReply(s, source, source.getRequest(requestID).position, reply, now)
	}
	return nil
}
