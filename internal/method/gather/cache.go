package gather

import (
	"bytes"
	"errors"
	"sync"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// cachedPacket is immutable, because records share what its slices refer to.
type cachedPacket struct {
	data  []byte
	reply evidence.Reply
}

// workspace is the memory of a stratum that Record.Release passes on to a later one.
type workspace struct {
	// sites has the names, regions and import times of table, unless that is nil.
	sites  []evidence.SiteResult
	table  *answer.SiteTable
	parser evidence.ReplyParser
	// cachedReply is the last result of ParseReply, if that came from the cache.
	cachedReply evidence.Reply
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// resetSites makes each site of inputs pending. Under the same roster it touches only what the last gather has changed.
func (w *workspace) resetSites(inputs *answer.Inputs) {
	if w.table == nil || w.table != inputs.SiteTable {
		w.sites, w.table = append(w.sites[:0], inputs.Sites...), inputs.SiteTable
	}
	pending := &evidence.Reply{Reason: evidence.ReasonLate}
	for index := range w.sites {
		site := &w.sites[index]
		copyReply(&site.Reply, pending)
		site.Bound, site.CanReply, site.IsRequestShed, site.IsHeardDuplicate = 0, true, false, false
	}
}

// NewGather is New for a gather that uses the cache. It replaces the sites of inputs and of its strata by copies of inputs.Sites.
func (c *PacketCache) NewGather(inputs *answer.Inputs, lookUpBound BoundFunc) *Gather {
	g := newGather(inputs, lookUpBound)
	for index := range g.strata {
		s := &g.strata[index]
		s.memory = workspaces.Get().(*workspace)
		s.memory.resetSites(inputs)
		s.memory.parser.Reset()
		s.Sites = s.memory.sites
		s.cachedPackets = c.usePackets(inputs, s.Profile)
	}
	g.bindSites()
	g.cache = c
	g.rules = c.useRules(inputs)
	g.fits.Rules = &g.rules.RuleCache
	return g
}

// ParseReply decodes and validates a site's part for one stratum for Merge, in a gather from NewGather.
// Nobody may modify data afterwards. The next call for that stratum can overwrite the result.
func (g *Gather) ParseReply(stratumIndex, siteIndex int, data []byte) (*evidence.Reply, error) {
	s := &g.strata[stratumIndex]
	g.replyBytes += len(data)
	if s.cachedPackets == nil || len(data) == 0 || evidence.PeekState(data) != evidence.Included {
		return g.parsePart(&s.memory.parser, data)
	}
	cached := s.cachedPackets[siteIndex].Load()
	if cached == nil || !bytes.Equal(cached.data, data) || len(cached.reply.Packet.Responders) != len(g.inputs.Therapies) {
		data = bytes.Clone(data) // the original would retain its whole message
		reply, err := g.parsePart(new(evidence.ReplyParser), data)
		if err != nil {
			return nil, err
		}
		cached = &cachedPacket{data, *reply}
		answer.PrerenderPacket(g.inputs, &cached.reply.Packet)
		s.cachedPackets[siteIndex].Store(cached)
	}
	s.memory.cachedReply = cached.reply // The caller may modify the result.
	return &s.memory.cachedReply, nil
}

// parsePart also rejects the sections that the answer's documents cannot hold.
func (g *Gather) parsePart(parser *evidence.ReplyParser, data []byte) (*evidence.Reply, error) {
	reply, err := parser.Parse(data, len(g.inputs.Therapies))
	switch {
	case err != nil:
		return nil, err
	case g.inputs.IsConsultation() && reply.Packet.GetSections() != 0:
		return nil, errors.New("the site sent blocks or an earlier packet, which a consultation does not ask for")
	case !g.inputs.IsConsultation() && len(reply.Packet.LifeTable) > 0:
		return nil, errors.New("the site sent a life table, which a query does not ask for")
	}
	return reply, nil
}

// Release ends the use of the gather, and of its records.
func (g *Gather) Release() {
	if g.cache == nil {
		return
	}
	for index := range g.strata {
		g.strata[index].memory.parser.Reset()
		workspaces.Put(g.strata[index].memory)
	}
	g.cache = nil
	g.strata = nil
	g.inputs.Sites = nil
	g.inputs.Strata = nil
}
