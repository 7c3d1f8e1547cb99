package document

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
)

// Guidance is what the clinical rules say about each therapy for one profile. The packets document
// records it, like the warnings, so that verification does not depend on a release's vocabulary.
type Guidance struct {
	Standings       []string `json:"standings"`
	Notes           []string `json:"therapy_notes"`
	IsSingleStratum bool     `json:"single_stratum"`
}

// ParseGuidance reads the guidance of q from its packets document.
func ParseGuidance(q *Query, packetsJSON []byte) (g Guidance, err error) {
	if err := json.Unmarshal(packetsJSON, &g); err != nil {
		return g, err
	}
	if len(g.Standings) != len(q.Therapies) || len(g.Notes) != len(q.Therapies) {
		return g, fmt.Errorf("standings and therapy_notes have %d and %d items, expected %d", len(g.Standings), len(g.Notes), len(q.Therapies))
	}
	if therapy := slices.Index(g.Standings, ""); therapy >= 0 {
		return g, fmt.Errorf("the standing of %q is empty", q.Therapies[therapy])
	}
	return g, nil
}

// AppendJSON appends the members of the packets document that every method version from 2 on has.
func (g *Guidance) AppendJSON(buffer []byte) []byte {
	buffer = AppendStringsMember(buffer, "standings", g.Standings)
	buffer = AppendStringsMember(buffer, "therapy_notes", g.Notes)
	return strconv.AppendBool(append(buffer, `,"single_stratum":`...), g.IsSingleStratum)
}
