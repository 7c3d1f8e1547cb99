package site

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"sync"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
)

const (
	// A slot is a tag from the key's hash above an arena offset. Offset 0 marks an empty slot.
	cacheOffsetBits = 22
	cacheArenaBytes = 1 << cacheOffsetBits
	cacheSlotCount  = 1 << 16
	maxCacheEntries = cacheSlotCount * 3 / 4
	cacheLineBytes  = 64
	// The arena grows on demand, so an idle site has none.
	minArenaBytes     = 256 << 10
	arenaGrowthFactor = 4

	// An entry is its header, its profile key, its cachedPart values and its message: the token and the encoded reply.
	entryKeyLengthOffset   = 0
	entryReplyLengthOffset = 2
	entryPartsLengthOffset = 4
	entryCoarseBoundOffset = 6
	entryVariantOffset     = 7
	entryHeaderBytes       = 8
)

// replyVariant holds the flags of a demand that select the contents of a packet. Each has its own entry for a profile.
type replyVariant uint8

const (
	variantLifeTable replyVariant = 1 << iota
	variantWithoutSections
)

func getVariant(demand *withholding.Demand) (variant replyVariant) {
	if demand.NeedsLifeTable {
		variant |= variantLifeTable
	}
	if demand.OmitsSections {
		variant |= variantWithoutSections
	}
	return variant
}

var cacheSeed = maphash.MakeSeed()

// replyCache holds the encoded replies of one registered evidence version, and starts
// again empty when it is full. A site's memory is cold whenever it wakes, so the cache
// is laid out for a hit to touch two places: a slot and the entry.
type replyCache struct {
	version  *versions.Loaded
	isPaused bool
	// denied is set before the cache is served. A change replaces the cache, which also stops the packets that wait for the ledger.
	denied control.Denials
	// definitionID is that of version. paired is the cache of version.Paired, or nil.
	definitionID wire.DefinitionID
	paired       *replyCache
	// arenaBytes replaces cacheArenaBytes unless it is 0. It must not be larger.
	arenaBytes int
	// unreadMutex guards the next two fields.
	unreadMutex     sync.Mutex
	isUnreadChecked bool
	unreadWarning   string

	// mutex guards the fields below and the parts of every entry.
	mutex      sync.Mutex
	slots      []uint32
	arena      []byte
	entryCount int
	// tokenizer is that of catalogKey, with which the entries' tokens were computed.
	catalogKey *[]byte
	tokenizer  *evidence.Tokenizer
	scratch    batchScratch
	hashes     []uint64
	// prefetchSum keeps the compiler from removing the loads of findEntries.
	prefetchSum byte
}

// selectDefinition returns the cache that answers under a definition, or nil. c may be nil. A pause applies under any definition.
func (c *replyCache) selectDefinition(id wire.DefinitionID) *replyCache {
	c = c.findDefinition(id)
	if c != nil && !c.isPaused && c.version.ListChangedTerms() != nil {
		return nil
	}
	return c
}

// findDefinition is selectDefinition, but also returns a cache whose version needs an import.
func (c *replyCache) findDefinition(id wire.DefinitionID) *replyCache {
	for c != nil && c.definitionID != id && !c.isPaused {
		c = c.paired
	}
	return c
}

// cacheEntry is a view of the arena. Its key and reply never change.
type cacheEntry []byte

func (e cacheEntry) getKey() []byte {
	return e[entryHeaderBytes:][:binary.LittleEndian.Uint16(e[entryKeyLengthOffset:])]
}

func (e cacheEntry) needsLifeTable() bool {
	return replyVariant(e[entryVariantOffset])&variantLifeTable != 0
}

func (e cacheEntry) getReply() []byte { return e.getMessage()[len(evidence.Token{}):] }

func (e cacheEntry) getMessage() []byte {
	length := binary.LittleEndian.Uint16(e[entryReplyLengthOffset:])
	return e[entryHeaderBytes+len(e.getKey())+len(e.getEncodedParts()):][:length:length]
}

func (e cacheEntry) getEncodedParts() []byte {
	return e[entryHeaderBytes+len(e.getKey()):][:binary.LittleEndian.Uint16(e[entryPartsLengthOffset:])]
}

// getCoarseBound returns the profile's bound in the site's coarse catalog, if the entry holds a packet that can be withheld.
func (e cacheEntry) getCoarseBound() int32 { return 1 << e[entryCoarseBoundOffset] }

// setCoarseBound takes a power of two.
func (e cacheEntry) setCoarseBound(bound int32) {
	e[entryCoarseBoundOffset] = byte(bits.Len32(uint32(max(bound, 1) - 1)))
}

// isReleased reports whether the ledger is known to hold the durable charge of every part.
func (e cacheEntry) isReleased() bool {
	for part := range e.listParts() {
		if !part.isReleased() {
			return false
		}
	}
	return true
}

// probe returns the entry of key or, if there is none, the empty slot for it and the slot's tag.
func (c *replyCache) probe(key []byte, variant replyVariant, hash uint64) (entry cacheEntry, slot *uint32, tag uint32) {
	tag = uint32(hash>>32) &^ (cacheArenaBytes - 1)
	for index := hash; ; index++ {
		slot = &c.slots[index%cacheSlotCount]
		if *slot == 0 {
			return nil, slot, tag
		}
		if *slot&^(cacheArenaBytes-1) == tag {
			entry = c.arena[*slot%cacheArenaBytes:]
			if replyVariant(entry[entryVariantOffset]) == variant && string(entry.getKey()) == string(key) {
				return entry, slot, tag
			}
		}
	}
}

// findEntries sets the entry of each result, or nil. The loads of
// each of its first loops are independent, so the processor waits for all of them at once.
func (c *replyCache) findEntries(results []result) (missCount int) {
	if c.slots == nil {
		c.removeEntries()
	}
	c.hashes = c.hashes[:0]
	for index := range results {
		c.hashes = append(c.hashes, maphash.Bytes(cacheSeed, results[index].getPart().ProfileKey))
	}
	for _, hash := range c.hashes {
		c.prefetchSum += byte(c.slots[hash%cacheSlotCount])
	}
	for _, hash := range c.hashes {
		offset := int(c.slots[hash%cacheSlotCount] % cacheArenaBytes)
		c.prefetchSum += c.arena[offset] + c.arena[min(offset+cacheLineBytes, len(c.arena)-1)] + c.arena[min(offset+2*cacheLineBytes, len(c.arena)-1)]
	}
	for index, hash := range c.hashes {
		part := results[index].getPart()
		results[index].entry, _, _ = c.probe(part.ProfileKey, getVariant(&part.Demand), hash)
		if results[index].entry == nil {
			missCount++
		}
	}
	return missCount
}

// removeEntries does not reuse the arena, because replies that wait to be sent still refer to it.
func (c *replyCache) removeEntries() {
	c.slots, c.arena, c.entryCount = make([]uint32, cacheSlotCount), make([]byte, 1), 0
}

// setCatalogKey empties the cache if the key has changed.
func (c *replyCache) setCatalogKey(key *[]byte) {
	if key != c.catalogKey {
		c.catalogKey, c.tokenizer = key, evidence.NewTokenizer(*key)
		if c.entryCount > 0 {
			c.removeEntries()
		}
	}
}

// add stores the reply of key and the result of appendParts, unless it has an entry.
func (c *replyCache) add(key []byte, variant replyVariant, reply, parts []byte) cacheEntry {
	entryBytes, maxBytes := entryHeaderBytes+len(key)+len(parts)+len(reply), cmp.Or(c.arenaBytes, cacheArenaBytes)
	if c.slots == nil || c.entryCount == maxCacheEntries || len(c.arena)+entryBytes > maxBytes {
		c.removeEntries()
	}
	entry, slot, tag := c.probe(key, variant, maphash.Bytes(cacheSeed, key))
	if entry != nil {
		return entry
	}
	offset := len(c.arena)
	if offset+entryBytes > cap(c.arena) {
		// An entry that is in use stays valid in the previous arena. Only its later marks are lost, which the next request sets again.
		c.arena = append(make([]byte, 0, min(max(arenaGrowthFactor*(offset+entryBytes), minArenaBytes), maxBytes)), c.arena...)
	}
	c.arena = appendEntry(c.arena, key, reply, parts)
	c.arena[offset+entryVariantOffset] = byte(variant)
	*slot = tag | uint32(offset)
	c.entryCount++
	return c.arena[offset:]
}

func appendEntry(buffer, key, reply, parts []byte) []byte {
	var header [entryHeaderBytes]byte
	binary.LittleEndian.PutUint16(header[entryKeyLengthOffset:], uint16(len(key)))
	binary.LittleEndian.PutUint16(header[entryReplyLengthOffset:], uint16(len(reply)))
	binary.LittleEndian.PutUint16(header[entryPartsLengthOffset:], uint16(len(parts)))
	return append(append(append(append(buffer, header[:]...), key...), parts...), reply...)
}
