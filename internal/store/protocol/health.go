package protocol

import "time"

// KindDiskHealth is a call without a request. Its result is a DiskHealth in CBOR.
const KindDiskHealth = 64

// DiskHealth describes a node's fsyncs, the one in progress included. It also carries the node's free space and clock.
type DiskHealth struct {
	// TypicalSync is a moving average. LongestSync is the maximum of the last 3 to 6 s.
	TypicalSync, LongestSync time.Duration
	// IsRecovering is set while the node does not count toward the failures that the store tolerates.
	IsRecovering bool `cbor:",omitempty"`
	// UnixMillis is the node's clock, by which requester limits count. An earlier release omits it.
	UnixMillis int64 `cbor:",omitempty"`
	DiskSpace
	// LastBackupUnixSeconds is the end of the node's latest backup, or 0.
	LastBackupUnixSeconds int64 `cbor:",omitempty"`
}

// DiskSpace describes the volume of a node's data directory. It is zero if unknown.
type DiskSpace struct {
	FreeBytes, RequiredFreeBytes uint64
}

// IsLow reports whether the operator must enlarge the volume.
func (s DiskSpace) IsLow() bool { return s.FreeBytes < s.RequiredFreeBytes }
