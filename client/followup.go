package client

import (
	"context"
	"time"
)

// Values of FollowUp.State.
const (
	FollowUpNone      = "none"
	FollowUpPending   = "pending"
	FollowUpUnchanged = "unchanged"
	FollowUpChanged   = "changed"
	FollowUpExpired   = "expired"
)

// FollowUp is the state of the further answer that Query.FollowUp requests.
type FollowUp struct {
	State        string    `json:"state" enum:"none,pending,unchanged,changed,expired" doc:"A change is another status or other suggested therapies."`
	QueryID      string    `json:"query_id,omitempty" doc:"The id of the further answer, once it is saved."`
	FirstQueryID string    `json:"first_query_id" doc:"The id of the answer that it follows."`
	Message      string    `json:"message" doc:"The state in words."`
	Headline     string    `json:"headline,omitempty" doc:"Of the further answer."`
	Therapies    []string  `json:"therapies,omitempty" doc:"The ranked therapies of the further answer, best first."`
	ExpiresAt    time.Time `json:"expires_at,omitzero" required:"false" doc:"Present while it is pending."`
}

// GetFollowUp returns the state of the follow-up of the saved answer of queryID.
func (c *Client) GetFollowUp(ctx context.Context, queryID string) (*FollowUp, error) {
	read := c.newReadRequest(queryID, "/follow-up")
	read.latency = nil // several reads in sequence would distort the estimate for one
	return decodeJSON[FollowUp](c.call(ctx, read, MaxTimeout))
}

// FollowUpLinks connects a saved answer with its follow-ups.
type FollowUpLinks struct {
	FollowUps  []FollowUp `json:"follow_ups,omitempty" doc:"The requested follow-ups of the answer and of its broader queries."`
	FollowUpOf string     `json:"follow_up_of,omitempty" doc:"The id of the first answer, if this one is its follow-up."`
}
