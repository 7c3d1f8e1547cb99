package probe

import "tolvera.example/oncopool/internal/platform/wire"

// StatusReport is what a coordinator adds to a status. Package status writes and reads it.
type StatusReport struct {
	Release string
	// Sites holds the reports of the connected sites, by name.
	Sites map[string]wire.SiteReport
	// History is nil unless the coordinator has saved answers.
	History *HistoryReport
}

// HistoryReport is what one entry has seen of each site of its roster.
type HistoryReport struct {
	// Names is nil if the requester's roster has the same sites.
	Names []string
	// Hour and Week hold one encoded tally for each site.
	Hour, Week []byte
	// LastSeenAt holds the Unix time of each site that is offline, by its index.
	LastSeenAt map[int]int64
}
