package answertext

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"tolvera.example/oncopool/client"
)

// maxListedSiteCount is the number of sites that a line of text names. The JSON document lists all.
const maxListedSiteCount = 8

const duplicateReason = "duplicate"

// ViewFigure is a coverage with its requirement.
type ViewFigure struct {
	Label     string `json:"label"`
	Value     string `json:"value"`
	Note      string `json:"note"`
	IsFailing bool   `json:"is_failing"`
}

func (f ViewFigure) String() string { return f.Label + ": " + f.Value + "; " + f.Note }

// ViewSiteGroup holds the refused or missing sites that have one description.
type ViewSiteGroup struct {
	Label string               `json:"label"`
	Sites []client.UnheardSite `json:"sites"`
}

func (g ViewSiteGroup) String() string {
	var names []string
	for _, site := range g.Sites[:min(len(g.Sites), maxListedSiteCount)] {
		names = append(names, site.Site)
	}
	text := g.Label + ": " + strings.Join(names, ", ")
	if len(g.Sites) > len(names) {
		text += fmt.Sprintf(" and %d more", len(g.Sites)-len(names))
	}
	return text
}

var siteReasonLabels = map[string]string{
	"budget_exhausted": "Disclosure budget spent", "paused": "Paused by the hospital", "requester_limit": "The hospital's limit for you is reached",
	"offline": "Offline", "late": "No reply in time", "invalid_reply": "Invalid reply", "unavailable": "Temporarily unavailable", "shed": "Left out because of load",
	"dimension_needs_import": "Cannot match regimens, earlier therapies or the performance status until its next import",
}

func describeUnheardSite(site client.UnheardSite) string {
	label := cmp.Or(siteReasonLabels[site.Reason], site.Reason)
	switch {
	case site.Reason == duplicateReason && site.MayHoldCases:
		return "May hold further matching cases, but is not counted, because most records duplicate another site's"
	case site.Reason == duplicateReason:
		return "Not counted again, because the records duplicate another site's"
	case site.MayHoldCases:
		return label + " (may hold matching cases)"
	}
	return label + " (could not have contributed)"
}

func groupUnheardSites(answer *client.Answer) []ViewSiteGroup {
	groups := []ViewSiteGroup{}
	for _, isRelevant := range []bool{true, false} {
		for _, site := range slices.Concat(answer.Missing, answer.Refused) {
			if site.MayHoldCases != isRelevant {
				continue
			}
			label := describeUnheardSite(site)
			index := slices.IndexFunc(groups, func(group ViewSiteGroup) bool { return group.Label == label })
			if index < 0 {
				index, groups = len(groups), append(groups, ViewSiteGroup{Label: label})
			}
			groups[index].Sites = append(groups[index].Sites, site)
		}
	}
	return groups
}

// formatCoverage rounds down, so that a coverage below its requirement never prints as equal to it.
func formatCoverage(share float64) string {
	return fmt.Sprintf("%.0f%%", math.Floor(100*share+1e-9))
}

func newRequirement(label string, share, required float64) ViewFigure {
	figure := ViewFigure{label, formatCoverage(share), formatCoverage(required) + " required", share < required}
	if figure.IsFailing {
		figure.Note = "below the " + figure.Note
	}
	return figure
}

// listCoverageFigures never claims all patients, because the floor and the differencing guard omit some at sites that were heard.
func listCoverageFigures(answer *client.Answer) []ViewFigure {
	const omissionNote = "privacy rules omit some patients"
	coverage := answer.Coverage
	sites, patients := newRequirement("Sites heard", coverage.Site, coverage.RequiredSite), newRequirement("Patient coverage", coverage.Evidence, coverage.RequiredEvidence)
	switch {
	case len(answer.Included) == 0:
		return []ViewFigure{sites}
	case coverage.Evidence == 1 && coverage.Site == 1:
		patients.Value, patients.Note = "all sites heard", omissionNote
	case coverage.Evidence == 1:
		patients.Value, patients.Note = "all relevant sites heard", omissionNote
	case isVersion1(answer):
		patients.Value = "about " + patients.Value
	default:
		patients.Value = "at least " + patients.Value
	}
	return []ViewFigure{sites, patients}
}

// lastingReasons are the causes of an unheard site that do not change with time. A site also gives requester_limit to a denied requester.
var lastingReasons = []string{"budget_exhausted", "requester_limit", duplicateReason}

func canRetry(answer *client.Answer) bool {
	return len(answer.Reasons) > 0 && slices.ContainsFunc(slices.Concat(answer.Missing, answer.Refused), func(site client.UnheardSite) bool {
		return !slices.Contains(lastingReasons, site.Reason) && (site.MayHoldCases || slices.Contains(answer.Reasons, "site_coverage"))
	})
}
