package gather

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
)

const (
	// maxCachedCountPairs is the number of tracked profiles times sites times therapies. It bounds a
	// PacketCache to about 100 MB, of which skewed traffic uses a quarter.
	maxCachedCountPairs = 256 * 400 * 12
	// minCachedUseCount keeps out the profiles whose packets would be evicted before they had paid for their memory.
	minCachedUseCount = 3
)

// PacketCache holds the decoded and rendered packets of the profiles that are asked most. It is used only for a reply
// with exactly the bytes that were decoded before, so it cannot change an answer. See journal/answer-cpu.md.
// The zero value is empty. It is safe for concurrent use.
type PacketCache struct {
	mutex    sync.Mutex
	profiles *simplelru.LRU[uint64, *cachedProfile]
}

type cachedProfile struct {
	useCount int
	rules    answer.RuleCache
	// packets is nil, or holds the latest packet at each site index.
	packets []atomic.Pointer[cachedPacket]
}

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
	g.memory = memory
	g.cachedPackets, g.fits.Rules = c.useProfile(inputs)
	return g
}

// useProfile counts a query of the profile of inputs, and returns what the cache has of it.
func (c *PacketCache) useProfile(inputs *answer.Inputs) ([]atomic.Pointer[cachedPacket], *answer.RuleCache) {
	key := xxhash.Sum64String(inputs.Profile.Key())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.profiles == nil {
		c.profiles, _ = simplelru.NewLRU[uint64, *cachedProfile](1, nil) // fails only for a size below 1
	}
	c.profiles.Resize(1 + maxCachedCountPairs/max(len(inputs.Sites)*len(inputs.Therapies), 400))
	cached, isTracked := c.profiles.Get(key)
	if !isTracked {
		cached = &cachedProfile{}
		c.profiles.Add(key, cached)
	}
	cached.useCount++
	if cached.useCount >= minCachedUseCount && len(cached.packets) != len(inputs.Sites) {
		cached.packets = make([]atomic.Pointer[cachedPacket], len(inputs.Sites))
	}
	return cached.packets, &cached.rules
}

// ParseReply decodes and validates the reply of a site for Merge, in a gather from NewGather.
// Nobody may modify data afterwards. The next call can overwrite the result.
func (g *Gather) ParseReply(siteIndex int, data []byte) (*evidence.Reply, error) {
	therapyCount := len(g.inputs.Therapies)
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
		document.PrerenderPacket(&cached.reply.Packet)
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
