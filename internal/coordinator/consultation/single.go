package consultation

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	jsonv2 "github.com/go-json-experiment/json"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/profile"
)

// New returns the consultation of a saved answer with strata, which is its only part. answerJSON is the saved document.
func New(answerJSON []byte, getCancerTypeName func(code string) string) (*Consultation, error) {
	saved := &client.Answer{}
	if err := jsonv2.Unmarshal(answerJSON, saved); err != nil {
		return nil, fmt.Errorf("decode the saved answer: %w", err)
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

// Encode returns the JSON of c. The answer of a result from New is its saved document, so no member is lost or respelled.
func (c *Consultation) Encode() ([]byte, error) {
	if c.Exact.answerJSON == nil {
		return json.Marshal(c)
	}
	// An encoder would parse the document again, which costs more than all the rest. No string can hold this text unescaped.
	const answerKey = `"exact":{"answer":`
	frame, exact := *c, *c.Exact
	exact.Answer = nil
	frame.Exact = &exact
	encoded, err := json.Marshal(&frame)
	before, after, _ := bytes.Cut(encoded, []byte(answerKey+"null"))
	return slices.Concat(before, []byte(answerKey), c.Exact.answerJSON, after), err
}
