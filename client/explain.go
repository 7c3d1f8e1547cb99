package client

import (
	"context"
	"time"
)

// Explanation says where the time of a query went. It holds no profile, and nothing of a site's reply but its time.
type Explanation struct {
	QueryID    string    `json:"query_id"`
	AnsweredAt time.Time `json:"answered_at,omitzero" required:"false" doc:"When the saved answer was submitted. Absent if none is saved."`
	Attempts   []Timing  `json:"attempts" doc:"The attempts that were slow, failed, or escalated for lack of coverage. Others are not recorded."`
}

// Timing describes one coordinator's attempt at a query.
type Timing struct {
	QueryID    string    `json:"query_id"`
	Entry      string    `json:"entry" doc:"The coordinator that took the query."`
	ReceivedAt time.Time `json:"received_at"`
	Result     string    `json:"result" enum:"answered,escalated,failed" doc:"escalated is for lack of coverage only."`
	Cause      string    `json:"cause" doc:"The largest delay, in words."`
	TotalMS    int64     `json:"total_ms" doc:"The sum of the six phases that follow."`

	RequestMS   int64 `json:"request_ms" doc:"Reading the request, its token and the requester's limit."`
	AdmissionMS int64 `json:"admission_ms" doc:"Waiting behind earlier queries."`
	StoreReadMS int64 `json:"store_read_ms" doc:"Reading the roster and the query id, while the sites are already asked."`
	GatherMS    int64 `json:"gather_ms" doc:"The remaining wait for the sites."`
	ComputeMS   int64 `json:"compute_ms"`
	SaveMS      int64 `json:"save_ms"`

	EntryStallMS  int64         `json:"entry_stall_ms" doc:"The part of the total in which the entry's process did not run."`
	LateSiteCount int           `json:"late_site_count"`
	LateSites     []SiteTiming  `json:"late_sites,omitempty" doc:"At most 64, slowest first."`
	LateRelays    []RelayTiming `json:"late_relays,omitempty" doc:"At most 8, slowest first."`
	Stores        []NodeStatus  `json:"stores,omitempty" doc:"Just after the query; sync_ms is the longest recent fsync."`
}

// SiteTiming describes a site that replied late or not at all.
type SiteTiming struct {
	Site        string `json:"site"`
	Hop         string `json:"hop" enum:"entry,relay_link,relay,site_link,site,offline" doc:"Where most of the wait arose."`
	Relay       string `json:"relay,omitempty"`
	Replied     bool   `json:"replied"`
	WaitMS      int64  `json:"wait_ms" doc:"From the first request to the reply, or to the end of the gather."`
	TransitMS   int64  `json:"transit_ms" doc:"The part of the wait that lay between the entry and the relay."`
	RoundTripMS int64  `json:"round_trip_ms,omitempty" doc:"Of the heartbeats between the relay and the site."`
}

// RelayTiming describes a relay whose first response came late or not at all.
type RelayTiming struct {
	Relay       string `json:"relay"`
	Responded   bool   `json:"responded"`
	WaitMS      int64  `json:"wait_ms"`
	StallMS     int64  `json:"stall_ms" doc:"How long the relay's process did not run during the query."`
	RoundTripMS int64  `json:"round_trip_ms,omitempty" doc:"Of the heartbeats between the entry and the relay."`
}

// ExplainQuery returns the timings of queryID. It needs the auditor role.
func (c *Client) ExplainQuery(ctx context.Context, queryID string) (*Explanation, error) {
	return decodeJSON[Explanation](c.call(ctx, c.newReadRequest(queryID, "/timings"), MaxTimeout))
}
