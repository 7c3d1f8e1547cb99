package entry

import (
	"context"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

// An entry cannot tell a region's outage from a failure of its own path to that region. It therefore asks
// coordinators of other regions, the witnesses, to probe the region. If one gets a response, the region's missing sites are shed.

const (
	// maxWitnessCount covers every coordinator of a network without forwarders, since any of them can be the only one with a working path.
	maxWitnessCount = 64
	// maxProbeAge is the age up to which a witness reports a probe, and witnessLifetime how long its report holds at the entry.
	maxProbeAge     = gather.MinSiteTimeout
	witnessLifetime = gather.MaxDeadline
	// maxWitnessRoundTrip separates the distance of a witness from a delay of its call.
	maxWitnessRoundTrip = 300 * time.Millisecond
)

// peerProbe is the state of this coordinator's probes of one peer.
type peerProbe struct {
	isPending bool
	// answeredAt is the start of the latest probe that got a response, or 0.
	answeredAt time.Duration
}

func (r *RelayConn) isHeard(now time.Duration) bool {
	return r.isReachable() && !r.isOverdue(minInterruptionTime, now)
}

func (r *router) isRegionHeard(region string, now time.Duration) bool {
	return slices.ContainsFunc(r.relays, func(relay *RelayConn) bool { return relay.Region == region && relay.isHeard(now) })
}

// witnessPeriod is the time during which witnesses have reached a region without a break.
type witnessPeriod struct{ startedAt, endsAt time.Duration }

// recordWitness dates a report back by two of the witness's round trips, one for the call that started its probe and one for this call.
func (r *router) recordWitness(region string, roundTrip, now time.Duration) {
	period := r.witnessPeriods[region]
	if now >= period.endsAt {
		period.startedAt = now
	}
	r.witnessPeriods[region] = witnessPeriod{startedAt: min(period.startedAt, now-2*min(roundTrip, maxWitnessRoundTrip)), endsAt: now + witnessLifetime}
}

// isWitnessed reports whether a witness has reached region since early in q.
// A later report means that the region's outage has just ended, and that the witness was the first to reconnect.
func (r *router) isWitnessed(q *Query, region string, now time.Duration) bool {
	period := r.witnessPeriods[region]
	return now < period.endsAt && period.startedAt <= q.startedAt+gather.MinSiteTimeout
}

// isPathBroken reports whether region is witnessed, and the entry does not hear it.
func (r *router) isPathBroken(q *Query, region string, now time.Duration) bool {
	return r.isWitnessed(q, region, now) && !r.isRegionHeard(region, now)
}

// recordRunningRegions adds to q.runningRegions each region that is witnessed, or whose relay responds early in q but after its first round.
func (r *router) recordRunningRegions(q *Query, now time.Duration) {
	if now < q.startedAt+minInterruptionTime {
		return
	}
	for _, relay := range r.relays {
		hasResponded := relay.respondedAt >= q.startedAt+minInterruptionTime && relay.respondedAt <= q.startedAt+gather.MinSiteTimeout
		if (hasResponded || r.isWitnessed(q, relay.Region, now)) && !slices.Contains(q.runningRegions, relay.Region) {
			q.runningRegions = append(q.runningRegions, relay.Region)
		}
	}
}

// markUnansweredRequests restarts the timer of each relay whose last response was to an earlier request than that of q.
func (q *Query) markUnansweredRequests() {
	for _, sent := range q.requests {
		if sent.sentAt != 0 && sent.scatterID == 0 && !sent.isDeclined && sent.relay.unansweredSince == 0 {
			sent.relay.unansweredSince = sent.relay.respondedAt
		}
	}
}

// lacksRegionalTimeout reports whether the running region of a site has its stream, and no relay there has reported its timeout.
// A timeout at the backup region then proves nothing: that stream crosses the path that may have delayed the region's report.
func (q *Query) lacksRegionalTimeout(siteIndex int) bool {
	region := q.routes.roster.Sites[siteIndex].Region
	if !slices.Contains(q.runningRegions, region) {
		return false
	}
	for sent, status := range q.listRequests(siteIndex) {
		if sent.relay.Region == region && status == wire.ItemTimeout {
			return false
		}
	}
	return slices.ContainsFunc(q.routes.streams[siteIndex].relays, func(relay *RelayConn) bool { return relay.Region == region })
}

// listWitnesses returns the heard relays, first one of each region. It starts behind ownName, which spreads the calls of all entries.
func (r *router) listWitnesses(ownName string, now time.Duration) (witnesses []Peer) {
	ownIndex := slices.IndexFunc(r.relays, func(relay *RelayConn) bool { return relay.Name == ownName })
	var further []Peer
	for _, relay := range slices.Concat(r.relays[ownIndex+1:], r.relays[:max(ownIndex, 0)]) {
		switch {
		case !relay.isHeard(now):
		case slices.ContainsFunc(witnesses, func(other Peer) bool { return other.Region == relay.Region }):
			further = append(further, relay.Peer)
		default:
			witnesses = append(witnesses, relay.Peer)
		}
	}
	witnesses = append(witnesses, further...)
	return witnesses[:min(len(witnesses), maxWitnessCount)]
}

// askWitnesses asks about the coordinators of each region that the entry does not hear. The caller holds the mutex.
func (e *Entry) askWitnesses(ctx context.Context, now time.Duration) {
	var names []string
	for _, peer := range e.Peers {
		if !peer.IsPending && !e.machine.isRegionHeard(peer.Region, now) {
			names = append(names, peer.Name)
		}
	}
	if len(names) == 0 {
		return
	}
	for _, witness := range e.machine.listWitnesses(e.Mesh.Name, now) {
		go func() {
			answeredNames, _ := e.callProbePeers(ctx, witness.Name, names) // A failure is no evidence.
			e.runLocked(func(returnedAt time.Duration) {
				for _, name := range answeredNames {
					e.machine.recordWitness(e.findPeer(name).Region, returnedAt-now, returnedAt)
				}
			})
		}()
	}
}

func (e *Entry) callProbePeers(ctx context.Context, peerName string, names []string) (answeredNames []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxProbeAge)
	defer cancel()
	err = e.Mesh.Call(ctx, peerName, wire.KindProbePeers, names, &answeredNames)
	return answeredNames, err
}

// ProbePeers returns those of names that have answered a recent probe, and starts the next probes. It does not block.
func (e *Entry) ProbePeers(names []string) (answeredNames []string) {
	e.runLocked(func(now time.Duration) {
		for _, name := range names {
			probe := e.probes[name]
			if probe.answeredAt != 0 && now-probe.answeredAt < maxProbeAge {
				answeredNames = append(answeredNames, name)
			}
			if probe.isPending || e.findPeer(name).Region == "" {
				continue
			}
			e.probes[name] = peerProbe{isPending: true, answeredAt: probe.answeredAt}
			go func() {
				if _, err := e.callProbePeers(context.Background(), name, nil); err == nil {
					probe.answeredAt = now
				}
				e.runLocked(func(time.Duration) { e.probes[name] = probe })
			}()
		}
	})
	return answeredNames
}
