package client

import (
	"context"
	"net/http"
	"time"
)

// RecentAnswer summarizes a saved answer.
type RecentAnswer struct {
	QueryID        string    `json:"query_id"`
	CreatedAt      time.Time `json:"created_at"`
	Profile        Profile   `json:"profile"`
	CancerTypeName string    `json:"cancer_type_name,omitempty"`
	Endpoint       string    `json:"endpoint" doc:"In plain words."`
	Headline       string    `json:"headline"`
	Therapies      []string  `json:"therapies" doc:"The ranked therapies, best first."`
	Relaxed        string    `json:"relaxed,omitempty" doc:"Present for the follow-up of a broader query: how profile differs from the patient's."`
	FollowUpLinks
}

// ListRecentAnswers returns the latest answers of the token's holder, newest first.
func (c *Client) ListRecentAnswers(ctx context.Context) ([]RecentAnswer, error) {
	list, err := decodeJSON[struct{ Answers []RecentAnswer }](c.call(ctx, request{method: http.MethodGet, path: "/v1/recent-answers"}, MaxTimeout))
	if err != nil {
		return nil, err
	}
	return list.Answers, nil
}

// GetConsultation returns the saved answer of queryID with its saved broader queries and other endpoints. It asks no site.
func (c *Client) GetConsultation(ctx context.Context, queryID string) (*Response, error) {
	read := c.newReadRequest(queryID, "/consultation")
	read.latency = nil // several reads in sequence would distort the estimate for one
	return c.call(ctx, read, MaxTimeout)
}
