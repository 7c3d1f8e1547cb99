package acceptor

// Storage is an ordered map on disk, safe for concurrent use. An implementation stops the process instead of
// returning from a failed read or write. A read of corrupt data panics with a *CorruptionError, so that no caller can take it for an absent key.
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
	// ReportCorruption takes the cause of a stored value being malformed, and panics like a read of corrupt data.
	ReportCorruption(cause error)
}

// Write sets Key to Value, or deletes Key if Value is nil.
type Write struct{ Key, Value []byte }

// CorruptionError reports stored data that cannot be read.
type CorruptionError struct{ Cause error }

func (e *CorruptionError) Error() string { return "the stored data is corrupt: " + e.Cause.Error() }

// CatchCorruption returns the result of run, or the *CorruptionError with which a read of Storage ended it.
// An Acceptor stays consistent and unlocked after such a read, so it keeps serving its other records.
func CatchCorruption(run func() error) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *CorruptionError:
			err = cause
		default:
			panic(cause)
		}
	}()
	return run()
}
