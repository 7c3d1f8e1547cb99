package querytrace

import "time"

// Record is one line of a file. It has one of the pointers, and a file's first record has Process.
type Record struct {
	Key        Key         `json:",omitempty"`
	Process    *Process    `json:",omitempty"`
	Call       *Call       `json:",omitempty"`
	Query      *Query      `json:",omitempty"`
	RelayReply *RelayReply `json:",omitempty"`
	SiteReply  *SiteReply  `json:",omitempty"`
	Usage      *Usage      `json:",omitempty"`
}

// Process is the writer of a file.
type Process struct{ Name, Host string }

// Call is a query as the load generator saw it, over all attempts.
type Call struct {
	// Latency starts at the scheduled time, which the first attempt missed by Lag.
	Lag, Latency time.Duration
	HasFailed    bool `json:",omitempty"`
}

// Query is one attempt at an entry. Its times count from the arrival of the request.
type Query struct {
	// The phases end at these times. WaitingAt is ClosedAt unless the query waited for a late site.
	ParsedAt, AdmittedAt, PreparedAt, WaitingAt, ClosedAt, RenderedAt, SavedAt time.Duration
	// StartedAt is the time of the first requests to the relays.
	StartedAt time.Duration
	// HalfHeardAt and MostHeardAt are when 50% and 90% of the sites that were not offline had replied. Each of these is 0 if it did not happen.
	HalfHeardAt, MostHeardAt, LastHeardAt, SecondRequestAt time.Duration `json:",omitempty"`
	// ClosingTime is the time in the closing rule, with its decisions and its waits for the entry's mutex. It overlaps the gather.
	ClosingTime time.Duration
	HasFailed   bool `json:",omitempty"`
	// Responses is empty unless the query is sampled. It is in the order of arrival.
	Responses []Response `json:",omitempty"`
}

// Response is a relay's response with the first reply of at least one site.
type Response struct {
	Relay     string
	ScatterID uint64
	// SentAt is the time of the request to the relay.
	SentAt, ArrivedAt time.Duration
	// RelayTime is how long the relay had that request, in whole milliseconds. RoundTrip is the shortest one of the link.
	RelayTime, RoundTrip time.Duration
	// Sites is in the order of arrival at the relay.
	Sites []string
}

// RelayReply is a site's reply to a sampled query, as the relay saw it.
type RelayReply struct {
	Site                 string
	ScatterID, RequestID uint64
	// RoundWait ends with the relay's first requests, Retransmission with the request that got this reply, and Latency with the reply.
	RoundWait, Retransmission, Latency time.Duration `json:",omitempty"`
}

// SiteReply is a reply to a sampled query, as the site saw it.
type SiteReply struct {
	Relay     string
	RequestID uint64
	// Compute covers the request's whole batch. Sync is the ledger's writes and syncs, and CommitWait the rest: budget reservations and the commit's queue.
	Compute, CommitWait, Sync time.Duration `json:",omitempty"`
}

// Usage is what a host and its nodes used during Duration.
type Usage struct {
	Duration time.Duration
	// CoreSeconds has the host's seconds in each state of /proc/stat.
	CoreSeconds map[string]float64
	// RunSeconds and RunQueueSeconds have the time of each role's threads on a core, and runnable without one.
	RunSeconds, RunQueueSeconds map[string]float64
	// SentPacketCount and SentByteCount cover all interfaces, with loopback.
	SentPacketCount, SentByteCount uint64
}
