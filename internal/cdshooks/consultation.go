package cdshooks

import (
	"context"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/consultation"
)

// fetchAnswer uses a random query id: one derived from the call could link the answer to the patient. A profile
// at regimen level is broadened as on the page, within the same timeout. relaxed then says how the answer's profile differs.
func (s *service) fetchAnswer(ctx context.Context, tumor client.Profile) (answer *client.Answer, relaxed string, _ error) {
	if !tumor.IsRegimenLevel() {
		response, err := s.Client.Submit(ctx, client.Query{Profile: tumor})
		if err == nil {
			answer, err = response.DecodeAnswer()
		}
		return answer, "", err
	}
	ctx, cancel := context.WithTimeout(ctx, client.MaxTimeout)
	defer cancel()
	interpretation, err := s.Client.InterpretProfile(ctx, tumor)
	if err != nil {
		return nil, "", err
	}
	request := consultation.Request{QueryID: client.NewQueryID(), Interpretation: *interpretation}
	result, err := consultation.Build(ctx, request, consultation.NewClientFetch(s.Client, client.Query{}))
	if err != nil {
		return nil, "", err
	}
	return result.GetClosest().Answer, result.GetClosest().Relaxed, nil
}
