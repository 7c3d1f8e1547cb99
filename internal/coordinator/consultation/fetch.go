package consultation

import (
	"context"

	"tolvera.example/oncopool/client"
)

// NewClientFetch returns a Fetch that submits each query through apiClient, with the Timeout and FollowUp of exact.
func NewClientFetch(apiClient *client.Client, exact client.Query) Fetch {
	return func(ctx context.Context, queryID string, tumor client.Profile) (*client.Answer, error) {
		hasFollowUp := exact.FollowUp && !IsOtherEndpointID(exact.ID, queryID)
		response, err := apiClient.Submit(ctx, client.Query{ID: queryID, Profile: tumor, Timeout: exact.Timeout, FollowUp: hasFollowUp})
		if err != nil {
			return nil, err
		}
		return response.DecodeAnswer()
	}
}
