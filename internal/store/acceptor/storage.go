package acceptor

// Storage is an ordered map on disk, safe for concurrent use. An implementation
// stops the process instead of returning from a failed read or write.
type Storage interface {
	// Get returns a copy of the value of key, or nil.
	Get(key []byte) []byte
	// Apply makes writes visible atomically, and keeps their slices. They are durable after
	// the next sync, and a crash loses only a suffix of the calls. It never gets the deletion of a header.
	Apply(writes []Write)
	// Scan visits a snapshot of the keys in [lower, upper) in order, until visit returns false.
	// The arguments of visit are valid until it returns.
	Scan(lower, upper []byte, visit func(key, value []byte) bool)
	// GetLastKey returns a copy of the highest key in [lower, upper), or nil.
	GetLastKey(lower, upper []byte) []byte
	// Fail stops the process because stored data is corrupt.
	Fail(cause error)
}

// Write sets Key to Value, or deletes Key if Value is nil.
type Write struct{ Key, Value []byte }
