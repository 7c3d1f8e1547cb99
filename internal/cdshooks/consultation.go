package cdshooks

import (
	"context"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/consultation"
)

// networkResult is the closest answer. Its other fields are set only by a consultation.
type networkResult struct {
	answer *client.Answer
	// relaxed says how the answer's profile differs from the tumor's.
	relaxed string
	// notes says why a part of the consultation is absent, and isIncomplete whether a query failed.
	notes        []string
	isIncomplete bool
}

// fetchAnswer uses a random query id: one derived from the call could link the answer to the patient. A profile
// at regimen level is broadened as on the page, within the same timeout.
func (s *service) fetchAnswer(ctx context.Context, tumor client.Profile) (result networkResult, _ error) {
	if !tumor.IsRegimenLevel() {
		response, err := s.Client.Submit(ctx, client.Query{Profile: tumor})
		if err == nil {
			result.answer, err = response.DecodeAnswer()
		}
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, client.MaxTimeout)
	defer cancel()
	interpretation, err := s.Client.InterpretProfile(ctx, tumor)
	if err != nil {
		return result, err
	}
	request := consultation.Request{QueryID: client.NewQueryID(), Interpretation: *interpretation}
	built, err := consultation.Build(ctx, request, consultation.NewClientFetch(s.Client, client.Query{}))
	if err != nil {
		return result, err
	}
	return networkResult{built.GetClosest().Answer, built.GetClosest().Relaxed, built.Notes, built.IsIncomplete}, nil
}
