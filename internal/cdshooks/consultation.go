package cdshooks

import (
	"context"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/consultation"
)

// networkResult is the answer of a consultation. Its other fields are set only before network version 6.
type networkResult struct {
	answer *client.Answer
	// relaxed says how the answer's profile differs from the tumor's.
	relaxed string
	// notes says why a part of the consultation is absent, and isIncomplete whether a query failed.
	notes        []string
	isIncomplete bool
}

// fetchAnswer uses a random query id: one derived from the call could link the answer to the patient.
func (s *service) fetchAnswer(ctx context.Context, tumor client.Profile) (networkResult, error) {
	result, _, err := consultation.Submit(ctx, s.Client, client.Query{Profile: tumor})
	if err != nil {
		return networkResult{}, err
	}
	return networkResult{result.GetClosest().Answer, result.GetClosest().Relaxed, result.Notes, result.IsIncomplete}, nil
}
