package client

import (
	"context"
	"encoding/json"
	"net/http"
	"time"
)

// BoardRow is one patient of a board list, as text. It has no member for the patient's label, which must stay with the user.
type BoardRow struct {
	CancerType     string `json:"cancer_type,omitempty"`
	Findings       string `json:"findings,omitempty" doc:"As a report writes them. Two are matched, drivers first, and the others are context."`
	Stage          string `json:"stage,omitempty"`
	Line           string `json:"line,omitempty"`
	PriorTherapies string `json:"prior_therapies,omitempty" doc:"The therapies, drugs or regimens that have failed, separated by commas or semicolons."`
	Endpoint       string `json:"endpoint,omitempty"`
	ECOG           string `json:"ecog,omitempty"`
}

// RowInterpretation has either an Interpretation or Errors.
type RowInterpretation struct {
	Interpretation *Interpretation `json:"interpretation,omitempty"`
	Errors         []FieldProblem  `json:"errors" doc:"field is a member of the row, and a suggestion replaces its whole value."`
	Unused         []string        `json:"unused" doc:"Why an item of findings that was understood is not in the profile."`
}

// InterpretRows returns the interpretation of each of at most 50 rows. It asks no site.
func (c *Client) InterpretRows(ctx context.Context, rows []BoardRow) ([]RowInterpretation, error) {
	encodeBody := func(time.Duration) ([]byte, error) { return json.Marshal(map[string][]BoardRow{"rows": rows}) }
	response, err := decodeJSON[struct{ Rows []RowInterpretation }](
		c.call(ctx, request{method: http.MethodPost, path: "/v1/interpretations/rows", encodeBody: encodeBody}, MaxTimeout))
	if err != nil {
		return nil, err
	}
	return response.Rows, nil
}

// ProfileWords holds the words of a network's own cancer types, genes and therapies.
type ProfileWords struct {
	Words map[string][]string `json:"words" doc:"In lower case, by the member of a row in which they can occur."`
}

// GetProfileWords returns the words that the network adds to the built-in vocabulary.
func (c *Client) GetProfileWords(ctx context.Context) (*ProfileWords, error) {
	return decodeJSON[ProfileWords](c.call(ctx, request{method: http.MethodGet, path: "/v1/profile-words"}, MaxTimeout))
}
