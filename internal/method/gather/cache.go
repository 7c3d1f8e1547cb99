package gather

import (
	"bytes"
	"sync"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen"
)

// cachedPacket is immutable, because records share what its slices refer to.
type cachedPacket struct {
	data  []byte
	reply evidence.Reply
}

// workspace is the memory of a gather that Record.Release passes on to a later one.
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

// NewGather is New for a gather that uses the cache. It replaces inputs.Sites by a copy.
func (c *PacketCache) NewGather(inputs *answer.Inputs, lookUpBound func(siteIndex int) int32) *Gather {
	memory := workspaces.Get().(*workspace)
	memory.resetSites(inputs)
	memory.parser.Reset()
	inputs.Sites = memory.sites
	g := newPendingGather(inputs, lookUpBound)
	g.cachedPackets, g.rules = c.useProfile(inputs)
	g.memory, g.cache, g.fits.Rules = memory, c, &g.rules.RuleCache
	return g
}

// ParseReply decodes and validates the reply of a site for Merge, in a gather from NewGather.
// Nobody may modify data afterwards. The next call can overwrite the result.
func (g *Gather) ParseReply(siteIndex int, data []byte) (*evidence.Reply, error) {
	therapyCount := len(g.inputs.Therapies)
	g.replyBytes += len(data)
	if g.cachedPackets == nil || len(data) == 0 || evidence.PeekState(data) != evidence.Included {
		return g.memory.parser.Parse(data, therapyCount)
	}
	cached := g.cachedPackets[siteIndex].Load()
	if cached == nil || !bytes.Equal(cached.data, data) || len(cached.reply.Packet.Responders) != therapyCount {
		data = bytes.Clone(data) // the original would retain its whole message
		var parser evidence.ReplyParser
		reply, err := parser.Parse(data, therapyCount)
		if err != nil {
			return nil, err
		}
		cached = &cachedPacket{data, *reply}
		frozen.PrerenderPacket(&cached.reply.Packet)
		g.cachedPackets[siteIndex].Store(cached)
	}
	g.memory.cachedReply = cached.reply // The caller may modify the result.
	return &g.memory.cachedReply, nil
}

// Release ends the use of the gather, and of its records.
func (g *Gather) Release() {
	if g.memory != nil {
		g.memory.parser.Reset()
		workspaces.Put(g.memory)
		g.memory, g.inputs.Sites = nil, nil
	}
}
