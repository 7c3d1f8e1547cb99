package consultation

import (
	"encoding/json"
	"slices"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/profile"
)

// New returns the consultation of a saved answer with strata, which is its only part. answerJSON is the saved document.
func New(answerJSON []byte, getCancerTypeName func(code string) string) (*Consultation, error) {
	saved, err := (&client.Response{Body: answerJSON}).DecodeAnswer()
	if err != nil {
		return nil, err
	}
	c := &Consultation{Profile: saved.Profile, Exact: newResult(part{saved, saved.Profile}), Steps: []Step{}, Notes: []string{}}
	c.Exact.CancerTypeName = getCancerTypeName(saved.Profile.CancerType)
	if brief := c.Exact.View.Brief; brief != nil {
		c.Exact.MatchedCancerTypeName = getCancerTypeName(brief.Matched.CancerType)
	}
	c.Exact.answerJSON = answerJSON
	c.CanRetry = c.Exact.View.CanRetry
	if lacksEndpoint(saved) {
		c.OtherEndpoints = listOtherEndpoints(saved)
	}
	c.Summary = c.buildSummary(saved.QueryID)
	return c, nil
}

func listOtherEndpoints(saved *client.Answer) (endpoints []profile.Endpoint) {
	for _, stratum := range saved.Strata {
		if stratum.Endpoint != saved.Profile.Endpoint && !slices.Contains(endpoints, stratum.Endpoint) {
			endpoints = append(endpoints, stratum.Endpoint)
		}
	}
	return endpoints
}

// MarshalJSON writes the saved document of a result from New as its answer, so that no member is lost or respelled.
func (r *Result) MarshalJSON() ([]byte, error) {
	type members Result
	if r.answerJSON == nil {
		return json.Marshal((*members)(r))
	}
	return json.Marshal(struct {
		Answer json.RawMessage `json:"answer"`
		*members
	}{r.answerJSON, (*members)(r)})
}
