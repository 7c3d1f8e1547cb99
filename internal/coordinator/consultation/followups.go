package consultation

import (
	"strings"

	"tolvera.example/oncopool/client"
)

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
