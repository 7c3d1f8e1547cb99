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
	// number is 0 until the site first attaches. It then selects the site's reply in each slot.
	number int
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

	// acceptsBatches is false for a site of network version 5.
	acceptsBatches bool

	follower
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
func (m *Machine) Attach(
	siteName string, request *wire.AttachRequest, sender wire.Sender, now time.Duration,
) (*Stream, error) {
	attached := m.getSite(siteName)
	if old := attached.stream; old != nil && old.incarnation > request.Incarnation {
		return nil, fmt.Errorf("incarnation %d of site %s is already attached", old.incarnation, siteName)
	} else if old != nil && old.sender != sender {
		old.sender.Close(fmt.Errorf("site %s opened a newer stream", siteName))
	}
	// A reply names only its request id, so a site that repeats the call on one connection must keep its numbering.
	if attached.stream == nil || attached.stream.sender != sender {
		attached.stream = &Stream{site: attached, sender: sender, acceptsBatches: request.AcceptsBatches}
	}
	attached.stream.incarnation = request.Incarnation
	if attached.number == 0 {
		m.numberedSites = append(m.numberedSites, attached)
		attached.number = len(m.numberedSites)
	}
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
	if source.site.stream != source {
		return nil
	}
	if kind == wire.KindBatchReply {
		return m.addBatchReply(source, payload, now)
	}
	if kind != wire.KindReply {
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
	m.acknowledge(source, requestID, 1, now)
	m.addReply(source, requestID, reply, now)
	return nil
}

// acknowledge records that the site has handled requestCount requests, of which requestID is the last.
func (m *Machine) acknowledge(source *Stream, requestID uint64, requestCount int, now time.Duration) {
	if queueingDelay := source.recordReplies(requestID, requestCount, now); queueingDelay >= 0 {
		m.recordQueueingDelay(queueingDelay)
	}
}

// findRequest returns the scatter of a request that was sent on source and the site's position in it,
// or nil if the site's reply to it no longer counts.
func (m *Machine) findRequest(source *Stream, requestID uint64) (s *scatter, position int) {
	if source.lastRequestID-requestID >= requestHistoryCount {
		return nil, 0
	}
	request := source.getRequest(requestID)
	s = m.findScatter(request.scatterID)
	if s == nil || s.states[request.position].stream != source || isFinal(s.states[request.position].status) {
		return nil, 0
	}
	return s, request.position
}
