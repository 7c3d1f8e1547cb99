// Package answertext renders an answer for a terminal.
package answertext

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"tolvera.example/oncopool/client"
)

const (
	plotWidth          = 26 // columns for 0% to 100%, in steps of 4 points
	maxListedSiteCount = 8  // per reason; the JSON document lists all
)

var reasonExplanations = map[string]string{
	"site_coverage":         "Too few of the network's sites replied. Try again later.",
	"evidence_coverage":     "Sites that were not heard may hold too many of the matching patients. Try again later.",
	"budget_exhausted":      "Sites with matching patients have spent their disclosure budget. A broader profile may cost them nothing.",
	"decisive_site_missing": "The evidence is sparse, and a site that was not heard could change the result. Try again later.",
	"too_few_sites":         "Too few sites hold enough matching patients. Try a broader profile.",
	"too_few_patients":      "No therapy was given to enough matching patients. Try a broader profile.",
	"no_clear_benefit":      "No therapy stands out from the average response rate.",
}

// Write writes answer as text. Control characters in its strings are replaced,
// so that they cannot act on the terminal.
func Write(writer io.Writer, answer *client.Answer) error {
	text := &bytes.Buffer{}
	fmt.Fprintf(text, "Query:    %s (%s)\nProfile:  %s\n", answer.QueryID, answer.CreatedAt.Format(time.RFC3339), answer.Profile)
	if len(answer.Profile.Context) > 0 {
		fmt.Fprintf(text, "Context:  %s (not matched)\n", strings.Trim(fmt.Sprint(answer.Profile.Context), "[]"))
	}
	if len(answer.Profile.PriorTherapies) > 0 {
		fmt.Fprintf(text, "Prior:    %s\n", strings.Join(answer.Profile.PriorTherapies, ", "))
	}
	fmt.Fprintf(text, "\n%s\n", answer.Message)
	for _, reason := range answer.Reasons {
		fmt.Fprintf(text, "  %s: %s\n", reason, cmp.Or(reasonExplanations[reason], "See the documentation."))
	}
	if len(answer.Ranking) > 0 {
		writeRanking(text, answer.Ranking)
	}
	if answer.HasOffset() {
		fmt.Fprintf(text, "\n%s\n", client.OffsetNotice)
	}
	for _, warning := range answer.Warnings {
		fmt.Fprintf(text, "\nWarning: %s\n", warning.Message)
	}
	writeCoverage(text, answer)
	return writePrintable(writer, text)
}

func writePrintable(writer io.Writer, text *bytes.Buffer) error {
	_, err := writer.Write(bytes.Map(func(r rune) rune {
		if r != '\n' && !unicode.IsPrint(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text.Bytes()))
	return err
}

func writeRanking(text *bytes.Buffer, ranking []client.RankedTherapy) {
	text.WriteByte('\n')
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "#\tTherapy\tResponse\t95%% interval\tPatients\tSites\t0%%%*s\n", plotWidth, "100%")
	for index, entry := range ranking {
		rank := fmt.Sprint(index + 1)
		if entry.TiedWithLeader || (index == 0 && slices.ContainsFunc(ranking, func(e client.RankedTherapy) bool { return e.TiedWithLeader })) {
			rank = "1="
		}
		fmt.Fprintf(table, "%s\t%s\t%.0f%%\t%.0f-%.0f%%\t~%d\t%d\t|%s|\n", rank, entry.Therapy,
			100*entry.ResponseRate, 100*entry.Lower, 100*entry.Upper, entry.PatientCount, entry.SiteCount, plotInterval(entry))
	}
	_ = table.Flush() // a bytes.Buffer does not fail
}

func plotInterval(entry client.RankedTherapy) []byte {
	toColumn := func(rate float64) int { return min(max(int(math.Round(rate*(plotWidth-1))), 0), plotWidth-1) }
	plot := bytes.Repeat([]byte{' '}, plotWidth)
	for column := toColumn(entry.Lower); column <= toColumn(entry.Upper); column++ {
		plot[column] = '-'
	}
	plot[toColumn(entry.ResponseRate)] = 'o'
	return plot
}

// formatCoverage rounds down, so that a coverage below its requirement never prints as equal to it.
func formatCoverage(share float64) string {
	return fmt.Sprintf("%.0f%%", math.Floor(100*share+1e-9))
}

func writeCoverage(text *bytes.Buffer, answer *client.Answer) {
	coverage := answer.Coverage
	fmt.Fprintf(text, "\nCoverage: %s of sites (%s required), %s of matching patients (%s required)\n",
		formatCoverage(coverage.Site), formatCoverage(coverage.RequiredSite), formatCoverage(coverage.Evidence), formatCoverage(coverage.RequiredEvidence))
	fmt.Fprintf(text, "Sites:    %d included, %d abstained (too few matches), %d refused, %d missing\n",
		len(answer.Included), len(answer.Abstained), len(answer.Refused), len(answer.Missing))
	writeUnheardSites(text, "Refused:", answer.Refused)
	writeUnheardSites(text, "Missing:", answer.Missing)
	if age := answer.EvidenceAge; age != nil {
		fmt.Fprintf(text, "Evidence: imported %s\n", strings.Join(slices.Compact([]string{age.Oldest.Format(time.DateOnly), age.Newest.Format(time.DateOnly)}), " to "))
	}
}

// writeUnheardSites writes one line per reason, those that may hold matching cases first.
func writeUnheardSites(text *bytes.Buffer, label string, sites []client.UnheardSite) {
	namesByNote := map[string][]string{}
	var notes []string
	for _, mayHoldCases := range []bool{true, false} {
		for _, site := range sites {
			if site.MayHoldCases != mayHoldCases {
				continue
			}
			note := site.Reason + "; could not have contributed"
			if mayHoldCases {
				note = site.Reason + "; may hold matching cases"
			}
			if namesByNote[note] == nil {
				notes = append(notes, note)
			}
			namesByNote[note] = append(namesByNote[note], site.Site)
		}
	}
	for _, note := range notes {
		names := namesByNote[note]
		list := strings.Join(names[:min(len(names), maxListedSiteCount)], ", ")
		if len(names) > maxListedSiteCount {
			list += fmt.Sprintf(" and %d more", len(names)-maxListedSiteCount)
		}
		fmt.Fprintf(text, "%-9s %s (%s)\n", label, list, note)
	}
}
