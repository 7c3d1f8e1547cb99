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

// Consult asks about one patient. Unlike Submit it also uses comparable patients of other lines, and those without the
// findings. It retries as Submit does. query.ID has at most 90 characters. Response.DecodeConsultation gives the saved answer.
func (c *Client) Consult(ctx context.Context, query Query) (*Response, error) {
	return c.submitTo(ctx, "/v1/consultations", query)
}

// DecodeConsultation returns the answer in the result of Consult or GetConsultation. For a consultation
// before method version 6, that is the answer to its exact profile.
func (r *Response) DecodeConsultation() (*Answer, error) {
	decoded, err := decodeJSON[struct{ Exact struct{ Answer Answer } }](r, nil)
	if err != nil {
		return nil, err
	}
	return &decoded.Exact.Answer, nil
}

// GetConsultation returns the saved answer of queryID as Consult does, with any saved further queries. It asks no site.
func (c *Client) GetConsultation(ctx context.Context, queryID string) (*Response, error) {
	read := c.newReadRequest(queryID, "/consultation")
	read.latency = nil // several reads in sequence would distort the estimate for one
	return c.call(ctx, read, MaxTimeout)
}
