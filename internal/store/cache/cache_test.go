package cache

import "testing"

func TestKeepsUsedEntriesAndDropsOthers(t *testing.T) {
	c := New[int, int](4)
	c.Set(-1, 1)
	for key := range 100 {
		c.Set(key, key)
		if value, isFound := c.Get(-1); !isFound || value != key+1 {
			t.Fatalf("after %d insertions the used key has value %d, found %t", key, value, isFound)
		}
		c.Set(-1, key+2)
	}
	if _, isFound := c.Get(0); isFound || len(c.current)+len(c.previous) > 8 {
		t.Errorf("the cache holds %v and %v", c.current, c.previous)
	}
}
