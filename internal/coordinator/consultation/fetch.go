package consultation

import (
	"context"
	"encoding/json"
	"fmt"

	"tolvera.example/oncopool/client"
)

// Submit asks apiClient's network about the patient of query, and returns the consultation and its document.
func Submit(ctx context.Context, apiClient *client.Client, query client.Query) (*Consultation, []byte, error) {
	response, err := apiClient.Consult(ctx, query)
	if err != nil {
		return nil, nil, err
	}
	result := &Consultation{}
	if err := json.Unmarshal(response.Body, result); err != nil {
		return nil, nil, fmt.Errorf("decode the consultation: %w", err)
	}
	if result.Exact == nil || result.Exact.Answer == nil || result.Exact.View == nil {
		return nil, nil, fmt.Errorf("the response of %d bytes has no exact answer", len(response.Body))
	}
	return result, response.Body, nil
}
