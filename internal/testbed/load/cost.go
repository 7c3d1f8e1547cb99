package load

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/testbed/history"
)

// Cost says what the answers lost by closing without every site. All but HeardShares needs the case files.
type Cost struct {
	// LatePatientShare is the mean share of a profile's patients who are at missing sites that were not down.
	// A paused site is not down. Profiles for which no site has a packet are left out.
	LatePatientShare float64 `json:"late_patient_share"`
	// WithheldPatientShare is their mean share at sites that withheld their packet, which WithheldCount answers have.
	WithheldPatientShare float64 `json:"withheld_patient_share"`
	WithheldCount        int     `json:"withheld_count"`
	// HeardShares holds, for each site that was not down, the share of the answers in which it is not missing.
	HeardShares map[string]float64 `json:"heard_shares"`
	// ComparedCount answers, those of the check's sample, were compared with the answer of all sites.
	ComparedCount int `json:"compared_count"`
	// FiguresCount of them have figures. DifferentCount of those have another status than with all
	// sites or do not suggest their leader, and UnflaggedCount of these lack missing_could_change_top.
	FiguresCount   int `json:"figures_count"`
	DifferentCount int `json:"different_count"`
	UnflaggedCount int `json:"unflagged_count"`
	// LostFiguresCount compared answers have no figures, and would have them with all sites.
	LostFiguresCount int `json:"lost_figures_count"`
}

func newCost(result *history.Result) Cost {
	cost, heldProfileCount := Cost{HeardShares: result.HeardShares}, 0
	incrementIf := func(count *int, condition bool) {
		if condition {
			*count++
		}
	}
	for _, verdict := range result.Verdicts {
		cost.LatePatientShare += verdict.LatePatientShare
		cost.WithheldPatientShare += verdict.WithheldPatientShare
		incrementIf(&cost.WithheldCount, verdict.HasWithheld)
		incrementIf(&heldProfileCount, verdict.HasPatients)
		if verdict.IsCompared {
			cost.ComparedCount++
			incrementIf(&cost.FiguresCount, verdict.HasFigures)
			incrementIf(&cost.DifferentCount, verdict.IsDifferent)
			incrementIf(&cost.UnflaggedCount, verdict.IsDifferent && !verdict.IsFlagged)
			incrementIf(&cost.LostFiguresCount, verdict.HasLostFigures)
		}
	}
	cost.LatePatientShare /= float64(max(heldProfileCount, 1))
	cost.WithheldPatientShare /= float64(max(heldProfileCount, 1))
	return cost
}

func (c *Cost) writeText(text *strings.Builder, hasCaseFiles bool) {
	const shownSiteCount = 5
	if hasCaseFiles {
		fmt.Fprintf(text, "Late sites held %.2f%% of the patients on average.\n", 100*c.LatePatientShare)
		fmt.Fprintf(text, "Withheld packets, in %d answers, held %.2f%%.\n", c.WithheldCount, 100*c.WithheldPatientShare)
		fmt.Fprintf(text, "Of %d compared answers with figures, %d have another status than with all sites or lack their leader, %d of them without missing_could_change_top.\n",
			c.FiguresCount, c.DifferentCount, c.UnflaggedCount)
		fmt.Fprintf(text, "Of %d without figures, %d would have them with all sites.\n", c.ComparedCount-c.FiguresCount, c.LostFiguresCount)
	}
	sites := slices.SortedFunc(maps.Keys(c.HeardShares), func(a, b string) int {
		return cmp.Or(cmp.Compare(c.HeardShares[a], c.HeardShares[b]), cmp.Compare(a, b))
	})
	text.WriteString("Heard least often:")
	for _, site := range sites[:min(len(sites), shownSiteCount)] {
		fmt.Fprintf(text, " %s %.1f%%", site, 100*c.HeardShares[site])
	}
	text.WriteString("\n")
}
