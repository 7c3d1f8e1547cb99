package protocol

import "math/bits"

// The two sizes of a store.
const (
	MinNodeCount = 3
	MaxNodeCount = 5
)

// NodeSet has bit i set if it contains the node at index i.
type NodeSet uint8

// With returns s with the node at nodeIndex.
func (s NodeSet) With(nodeIndex int) NodeSet { return s | 1<<nodeIndex }

// Set adds the node at nodeIndex to s, or removes it.
func (s *NodeSet) Set(nodeIndex int, isMember bool) {
	*s &^= 1 << nodeIndex
	if isMember {
		*s = s.With(nodeIndex)
	}
}

// Contains reports whether s has the node at nodeIndex.
func (s NodeSet) Contains(nodeIndex int) bool { return s&(1<<nodeIndex) != 0 }

// Len returns the number of nodes in s.
func (s NodeSet) Len() int { return bits.OnesCount8(uint8(s)) }
