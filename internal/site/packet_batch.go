package site

import (
	"slices"
	"sync"

	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/ledger"
)

// packetBatch collects the packets that one commit allows, so that their replay rows share one write of the audit log.
// Most have such a row, for a section or a total that another request paid for. See journal/site-disk-operations.md.
type packetBatch struct {
	mutex sync.Mutex
	// isOpen is set only while a commit reports its outcomes, so no packet waits here for the ledger's disk.
	isOpen   bool
	releases []*pendingRelease
}

func (b *packetBatch) open() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isOpen = true
}

// tryAdd returns false unless the batch is open.
func (b *packetBatch) tryAdd(p *pendingRelease) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isOpen {
		b.releases = append(b.releases, p)
	}
	return b.isOpen
}

// close returns the packets, which are valid until the next open.
func (b *packetBatch) close() []*pendingRelease {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	releases := b.releases
	b.isOpen, b.releases = false, releases[:0]
	return releases
}

// commitCharges commits the ledger, and sends the packets that this allows. Calls must not overlap.
func (r *responder) commitCharges() error {
	err := r.ledger.CommitBatch(r.packets.open)
	for releases := range slices.Chunk(r.packets.close(), maxBatchSize) {
		r.sendPackets(releases)
	}
	return err
}

// addPacket sends a packet whose total the ledger has allowed, at once or with the others of the same commit.
func (r *responder) addPacket(p *pendingRelease) {
	if !r.packets.tryAdd(p) {
		r.sendPackets([]*pendingRelease{p})
	}
}

// sendPackets also recycles releases.
func (r *responder) sendPackets(releases []*pendingRelease) {
	for len(releases) > 0 {
		cache, count := releases[0].cache, 1
		for count < len(releases) && releases[count].cache == cache {
			count++
		}
		// A withdrawal or a pause during the fsync also stops these packets.
		complete := (*pendingRelease).repeatRequest
		if r.current.Load().selectDefinition(cache.definitionID) == cache {
			r.recordReplays(cache, releases[:count])
			complete = (*pendingRelease).sendPacket
		}
		for _, p := range releases[:count] {
			complete(p)
			p.recycle()
		}
		releases = releases[count:]
	}
}

// recordReplays logs the parts to be sent that another request paid for. Those that it cannot log become ledger.Unavailable.
func (r *responder) recordReplays(cache *replyCache, releases []*pendingRelease) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	parts, replays := cache.scratch.pendingParts[:0], cache.scratch.replays[:0]
	for _, p := range releases {
		omitted := p.listOmittedSections()
		for index := range p.partCount {
			part := &p.parts[index]
			if part.isAllowed() {
				part.cached.markReleased()
			}
			if part.outcome == ledger.Replayed && !omitted[part.cached.getKind()] {
				request := &part.charge.Request
				parts = append(parts, part)
				replays = append(replays, audit.Replay{QueryHash: request.QueryHash, Requester: []byte(request.Requester), Reference: part.cached.getAuditReference()})
			}
		}
	}
	if len(replays) == 0 {
		return
	}
	getRelease := func(index int) audit.Release { return parts[index].charge.Release }
	for _, part := range parts[r.auditLog.RecordReplays(r.getTime(), replays, getRelease):] {
		part.outcome = ledger.Unavailable
	}
	clear(parts) // They would keep a replaced arena from being freed.
	clear(replays)
	cache.scratch.pendingParts, cache.scratch.replays = parts, replays
}
