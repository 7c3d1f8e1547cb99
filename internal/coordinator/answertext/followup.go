package answertext

import (
	"fmt"
	"strings"
	"time"

	"tolvera.example/oncopool/client"
)

// FormatFollowUpLinks returns the paragraphs that follow an answer in a terminal.
func FormatFollowUpLinks(links client.FollowUpLinks) string {
	text := &strings.Builder{}
	if links.FollowUpOf != "" {
		fmt.Fprintf(text, "\nThis is the follow-up of query %s.\n", links.FollowUpOf)
	}
	for _, followUp := range links.FollowUps {
		fmt.Fprintf(text, "\nFollow-up of %s: %s. %s\n", followUp.FirstQueryID, followUp.State, followUp.Message)
		if followUp.State == client.FollowUpPending {
			fmt.Fprintf(text, "  It waits until %s; `oncopool get` shows its state.\n", followUp.ExpiresAt.Format(time.RFC3339))
		} else if followUp.QueryID != "" {
			fmt.Fprintf(text, "  Answer: %s\n  Query:  %s\n", followUp.Headline, followUp.QueryID)
		}
	}
	return text.String()
}
