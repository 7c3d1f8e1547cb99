package gather

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/profile"
)

const (
	// maxCachedCountPairs is the number of recent profiles times sites times therapies. It bounds the
	// decoded packets to about 100 MB, of which skewed traffic uses a tenth.
	maxCachedCountPairs = 256 * 400 * 12
	// minPairCount stands for the fixed memory of a profile.
	minPairCount = 400
	// minCachedUseCount keeps out the profiles whose packets would be evicted before they had paid for their memory.
	minCachedUseCount = 3
	// The answer.RuleCache of a profile takes about baseRuleBytes, and a copy of the encoded packets.
	baseRuleBytes = 12 << 10
	// All of them get ruleBytesPerSite, because a hit saves time for each site, from minRuleBytes to maxRuleBytes in all.
	ruleBytesPerSite, minRuleBytes, maxRuleBytes = 16 << 10, 8 << 20, 64 << 20
)

// PacketCache holds the decoded and rendered packets of the profiles that are asked most, and the rules and sums of many more. It is used
// only for a reply with exactly the bytes that were decoded before, so it cannot change an answer. See journal/answer-cpu.md and entry-cost.md.
// The zero value is empty. It is safe for concurrent use.
type PacketCache struct {
	mutex  sync.Mutex
	recent *simplelru.LRU[uint64, *recentProfile]
	rules  *simplelru.LRU[uint64, *profileRules]
	// pairCount sums that of recent.
	pairCount int
	// ruleBytes sums the byteCount of rules, and is at most ruleByteLimit.
	ruleBytes, ruleByteLimit int
}

type recentProfile struct {
	// pairCount is its share of maxCachedCountPairs.
	useCount, pairCount int
	// packets is nil, or holds the latest packet at each site index.
	packets []atomic.Pointer[cachedPacket]
}

type profileRules struct {
	answer.RuleCache
	key       uint64
	byteCount int
}

// initialize requires the mutex. NewLRU fails only for a size below 1.
func (c *PacketCache) initialize() {
	if c.recent == nil {
		c.recent, _ = simplelru.NewLRU(math.MaxInt, func(_ uint64, evicted *recentProfile) { c.pairCount -= evicted.pairCount })
		c.rules, _ = simplelru.NewLRU(math.MaxInt, func(_ uint64, evicted *profileRules) { c.ruleBytes -= evicted.byteCount })
	}
}

// hashProfile gives a consultation other keys than a query, because its packets have another text.
func hashProfile(inputs *answer.Inputs, p profile.Profile) uint64 {
	key := p.AppendKey(make([]byte, 0, 128))
	if inputs.IsConsultation() {
		key = append(key, " stratum"...)
	}
	return xxhash.Sum64(key)
}

// usePackets counts a use of a stratum of inputs, and returns nil or the cached packets of its profile.
func (c *PacketCache) usePackets(inputs *answer.Inputs, matched profile.Profile) []atomic.Pointer[cachedPacket] {
	key := hashProfile(inputs, matched)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.initialize()
	recent, isTracked := c.recent.Get(key)
	if !isTracked {
		recent = &recentProfile{pairCount: max(len(inputs.Sites)*len(inputs.Therapies), minPairCount)}
		c.recent.Add(key, recent)
		for c.pairCount += recent.pairCount; c.pairCount > maxCachedCountPairs && c.recent.Len() > 1; {
			c.recent.RemoveOldest()
		}
	}
	recent.useCount++
	if recent.useCount >= minCachedUseCount && len(recent.packets) != len(inputs.Sites) {
		recent.packets = make([]atomic.Pointer[cachedPacket], len(inputs.Sites))
	}
	return recent.packets
}

// useRules returns the cached rules of the profile of inputs.
func (c *PacketCache) useRules(inputs *answer.Inputs) *profileRules {
	key := hashProfile(inputs, inputs.Profile)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.initialize()
	c.ruleByteLimit = min(max(ruleBytesPerSite*len(inputs.Sites), minRuleBytes), maxRuleBytes)
	rules, isTracked := c.rules.Get(key)
	if !isTracked {
		rules = &profileRules{key: key}
		c.rules.Add(key, rules)
		c.growRules(rules, baseRuleBytes)
	}
	return rules
}

// recordDecision takes the size of the packets whose sums a decision may have added to rules.
func (c *PacketCache) recordDecision(rules *profileRules, packetBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if held, _ := c.rules.Peek(rules.key); held == rules {
		c.growRules(rules, baseRuleBytes+packetBytes)
	}
}

// growRules raises the byteCount of cached rules, and evicts the least recently used ones beyond ruleByteLimit.
func (c *PacketCache) growRules(rules *profileRules, byteCount int) {
	growth := max(byteCount-rules.byteCount, 0)
	rules.byteCount, c.ruleBytes = rules.byteCount+growth, c.ruleBytes+growth
	for c.ruleBytes > c.ruleByteLimit {
		c.rules.RemoveOldest()
	}
}
