package followup

import (
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// maxNamedSiteCount limits each list of sites in a message.
const maxNamedSiteCount = 3

// siteChanges holds the sorted names of the sites in which a later answer differs from the first.
type siteChanges struct {
	// Each site of the first answer's gap is in one of these, or in coveredCount if a duplicate now stands for it.
	// An absent one is missing or refuses. returned also holds such a duplicate.
	returned, absent, departed []string
	coveredCount               int
	// lost holds the sites that sent a packet only for the first answer.
	lost []string
}

func compareSites(first, later *answer.Record) (changes siteChanges) {
	firstGap, laterSites := findGap(first), later.Inputs.Sites
	for index := range first.Inputs.Sites {
		site := &first.Inputs.Sites[index]
		laterIndex, isEnrolled := slices.BinarySearchFunc(laterSites, site.Name, func(other evidence.SiteResult, name string) int { return strings.Compare(other.Name, name) })
		if !isEnrolled {
			if firstGap.hasSite(site.Name) {
				changes.departed = append(changes.departed, site.Name)
			}
			continue
		}
		current := &laterSites[laterIndex]
		isCovered := current.Reason == evidence.ReasonDuplicate && current.Bound == 0
		hasReplied, wasAbsentCopy := current.IsHeard() || current.IsHeardDuplicate, site.Reason == evidence.ReasonDuplicate && !site.IsHeardDuplicate
		switch {
		case hasReplied && firstGap.hasSite(site.Name), current.IsHeard() && wasAbsentCopy:
			changes.returned = append(changes.returned, site.Name)
		case firstGap.hasSite(site.Name) && isCovered:
			changes.coveredCount++
		case firstGap.hasSite(site.Name):
			changes.absent = append(changes.absent, site.Name)
		case site.State == evidence.Included && !hasReplied && !isCovered:
			changes.lost = append(changes.lost, site.Name)
		}
	}
	return changes
}

// formatSentences returns a sentence for each list that is not empty. Each starts with a space.
func (c *siteChanges) formatSentences() string {
	var text strings.Builder
	for _, list := range []struct {
		label string
		names []string
	}{{"Returned", c.returned}, {"Still not heard", c.absent}, {"Left the network", c.departed}, {"In the first answer, but not heard now", c.lost}} {
		if len(list.names) == 0 {
			continue
		}
		fmt.Fprintf(&text, " %s: %s", list.label, strings.Join(list.names[:min(len(list.names), maxNamedSiteCount)], ", "))
		if len(list.names) > maxNamedSiteCount {
			fmt.Fprintf(&text, " and %d more", len(list.names)-maxNamedSiteCount)
		}
		text.WriteString(".")
	}
	return text.String()
}

func (s *Service) describeSaved(first, further *answer.Record) (client.FollowUp, error) {
	state := client.FollowUp{State: client.FollowUpUnchanged, FirstQueryID: first.Inputs.QueryID, QueryID: further.Inputs.QueryID}
	changes, cause, effect := compareSites(first, further), "Missing sites have returned", ", and the suggestion is the same."
	if len(changes.returned) == 0 { // Earlier releases saved such answers.
		cause = "The network has asked again"
	}
	switch {
	case isChanged(first, further, s.GetDefinitions().Active.Definition):
		state.State, effect = client.FollowUpChanged, ", and the result has changed."
	case further.Decision.HasFigures() && !first.Decision.HasFigures():
		effect = ". No therapy is suggested, but the further answer now has figures."
	case len(further.Decision.LeadingSet) == 0:
		effect = ", but still no therapy is suggested."
	}
	state.Message = cause + effect + changes.formatSentences()
	decoded, err := (&client.Response{Body: further.AnswerJSON()}).DecodeAnswer()
	if err != nil {
		return state, err
	}
	state.Headline = answertext.NewView(decoded).Headline
	for _, row := range decoded.Ranking {
		state.Therapies = append(state.Therapies, row.Therapy)
	}
	return state, nil
}
