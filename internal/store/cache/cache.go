// Package cache is a bounded map that drops the entries that were not used recently.
// It keeps two generations of plain maps. Unlike an LRU list, a hit writes nothing,
// and entries without pointers cost the garbage collector nothing.
package cache

// Cache holds at most twice its generation size. It is not safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	generationSize    int
	current, previous map[Key]Value
}

// New returns an empty cache that keeps at least the generationSize most recently used entries.
func New[Key comparable, Value any](generationSize int) *Cache[Key, Value] {
	return &Cache[Key, Value]{generationSize: generationSize, current: map[Key]Value{}, previous: map[Key]Value{}}
}

// Get returns the value of key and marks it as used.
func (c *Cache[Key, Value]) Get(key Key) (value Value, isFound bool) {
	value, isFound = c.current[key]
	if !isFound {
		value, isFound = c.previous[key]
		if isFound {
			c.Set(key, value)
		}
	}
	return value, isFound
}

// Set adds or replaces the value of key.
func (c *Cache[Key, Value]) Set(key Key, value Value) {
	c.current[key] = value
	if len(c.current) >= c.generationSize {
		clear(c.previous)
		c.current, c.previous = c.previous, c.current
	}
}
