package consultation

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/client"
)

// ListFollowedIDs returns the ids of the queries that can have a follow-up: the exact one and the broader ones, at both levels.
func (c *Consultation) ListFollowedIDs() []string {
	queryIDs := append(c.ListQueryIDs(), c.Exact.OtherLevelID)
	for _, step := range c.Steps {
		queryIDs = append(queryIDs, step.otherLevelID)
	}
	slices.Sort(queryIDs)
	return slices.DeleteFunc(slices.Compact(queryIDs), func(queryID string) bool { return queryID == "" })
}

// SummarizeFollowUps returns the states, the further answers' ids and each changed headline, for a cell of a table.
func SummarizeFollowUps(followUps []client.FollowUp) string {
	summaries := make([]string, len(followUps))
	for index, followUp := range followUps {
		summaries[index] = strings.TrimSuffix("follow-up "+followUp.State+": "+followUp.QueryID, ": ")
		if followUp.State != client.FollowUpChanged {
			continue
		}
		scope := ""
		if _, stepName, _ := ParseDerivedID(followUp.FirstQueryID); stepName != "" {
			scope = "broader profile: "
		}
		summaries[index] += " (" + scope + followUp.Headline + ")"
	}
	return strings.Join(summaries, "; ")
}
