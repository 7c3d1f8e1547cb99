package consultation

import (
	"context"
	"time"

	"tolvera.example/oncopool/client"
)

// NewClientFetch returns a Fetch that submits each query through apiClient, with its own timeout.
func NewClientFetch(apiClient *client.Client, timeout time.Duration) Fetch {
	return func(ctx context.Context, queryID string, tumor client.Profile) (*client.Answer, error) {
		response, err := apiClient.Submit(ctx, client.Query{ID: queryID, Profile: tumor, Timeout: timeout})
		if err != nil {
			return nil, err
		}
		return response.DecodeAnswer()
	}
}
