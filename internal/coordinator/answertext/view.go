package answertext

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/client"
)

// AnswerView is an answer in words. The terminal, the web page and the CDS Hooks card only lay it out,
// so they agree on the headline, the order, the ranks and the warnings of every method version.
type AnswerView struct {
	Headline   string       `json:"headline" doc:"The result in one sentence."`
	Summary    string       `json:"summary" doc:"The start of the headline, for a title or a table: the result without its probability or cause."`
	NotMatched []string     `json:"not_matched" doc:"The statements of the request that selected no patients."`
	Caveats    []string     `json:"caveats" doc:"The sentences that qualify the headline."`
	Reasons    []ViewReason `json:"reasons" doc:"Why no therapy is suggested."`
	Warnings   []string     `json:"warnings"`
	Endpoint   string       `json:"endpoint" doc:"What a rate counts, in plain words."`
	Ranked     []ViewRow    `json:"ranked"`
	Unranked   []ViewRow    `json:"unranked"`
	Notes      []string     `json:"notes" doc:"How to read the figures."`

	Coverage     []ViewFigure    `json:"coverage"`
	UnheardSites []ViewSiteGroup `json:"unheard_sites" doc:"The groups that may hold matching cases come first."`
	CanRetry     bool            `json:"can_retry" doc:"Whether the same profile may get a suggestion later."`
	CanBroaden   bool            `json:"can_broaden" doc:"Whether a broader profile may get a suggestion now."`

	Brief *Brief `json:"brief,omitempty" doc:"Present for an answer with strata. Its caveats then have at most 40 words, and its warnings are details."`
}

// ViewReason explains one of an answer's reasons.
type ViewReason struct {
	Code string `json:"code"`
	Text string `json:"text"`
}

// ViewRow is one therapy of an AnswerView.
type ViewRow struct {
	client.RankedTherapy
	RankText     string `json:"rank_text" doc:"1= for each member of a leading set of several; empty for an unranked therapy."`
	IsSuggested  bool   `json:"is_suggested" doc:"Whether the therapy is in the leading set."`
	RateText     string `json:"rate_text" doc:"Has no number if count_only is set."`
	IntervalText string `json:"interval_text"`
	// CombinationText is empty in method version 1.
	CombinationText string `json:"combination_text"`
}

var endpointNames = map[client.Endpoint]string{
	client.EndpointResponse:        "Complete or partial response",
	client.EndpointNoNextTreatment: "Alive without a next treatment at 6 months",
	client.EndpointAlive:           "Alive at 12 months",
}

var reasonExplanations = map[string]string{
	"site_coverage":         "Too few of the network's sites were heard.",
	"evidence_coverage":     "Sites that were not heard may hold too many of the matching patients.",
	"budget_exhausted":      "Sites with matching patients have spent their disclosure budget. A broader profile may cost them nothing.",
	"decisive_site_missing": "The evidence is sparse, and a site that was not heard could change the result.",
	"too_few_sites":         "Too few of the sites that were heard hold enough matching patients.",
	"too_few_patients":      "No therapy was given to enough matching patients.",
	"no_clear_benefit":      "The figures show no clear benefit of one therapy.",
}

// NewView returns the view of answer.
func NewView(answer *client.Answer) *AnswerView {
	endpoint := cmp.Or(answer.Profile.Endpoint, client.EndpointResponse)
	view := &AnswerView{
		Endpoint: cmp.Or(endpointNames[endpoint], string(endpoint)), Ranked: listRows(answer, answer.Ranking), Unranked: listRows(answer, answer.Unranked),
		Reasons: []ViewReason{}, Warnings: []string{}, Notes: []string{},
		Coverage: listCoverageFigures(answer), UnheardSites: groupUnheardSites(answer), CanRetry: canRetry(answer), CanBroaden: NeedsBroaderProfile(answer),
	}
	view.Headline, view.Caveats = splitHeadline(answer)
	view.Summary, view.NotMatched = view.Headline, append([]string{}, answer.Profile.ListNotMatched()...)
	if answer.LeadingSet != nil {
		view.Summary, _, _ = strings.Cut(view.Headline, ": ")
	}
	setRanks(view.Ranked)
	for _, reason := range answer.Reasons {
		view.Reasons = append(view.Reasons, ViewReason{reason, explainReason(answer, reason)})
	}
	view.Reasons = slices.CompactFunc(view.Reasons, func(a, b ViewReason) bool { return a.Text == b.Text })
	for _, warning := range answer.Warnings {
		if !strings.Contains(answer.Headline, warning.Message) {
			view.Warnings = append(view.Warnings, warning.Message)
		}
	}
	if view.HasFigures() {
		view.Notes = append(view.Notes, answer.Notes...)
	}
	if answer.HasOffset() {
		view.Notes = append(view.Notes, client.OffsetNotice)
	}
	if answer.HasStrata() {
		view.setBrief(answer)
	}
	return view
}

// explainReason names a therapy whose missing rank, and not the figures, can be the cause of no_clear_benefit.
// From method version 4 on, the headline has that cause.
func explainReason(answer *client.Answer, reason string) string {
	isShortage := reason == "too_few_sites" || reason == "too_few_patients"
	switch {
	case isShortage && lacksEndpoint(answer):
		return "Too few sites record this endpoint."
	case reason == "budget_exhausted" && answer.HasStrata():
		return splitSentences(reasonExplanations[reason])[0]
	case reason == "no_clear_benefit" && answer.LeadingSet != nil:
		return "The figures support no suggestion for this patient."
	}
	if rows := answer.Unranked; reason == "no_clear_benefit" && len(rows) > 1 && rows[0].ResponseRate > rows[1].ResponseRate {
		switch rows[0].Reason {
		case "off_target":
			return rows[0].Therapy + " has the highest rate, but the matched biomarkers lack its target. If the profile omits that result, add it, also a negative one."
		case "few_patients":
			return rows[0].Therapy + " has the highest rate, but too few patients or sites to be ranked."
		}
	}
	return cmp.Or(reasonExplanations[reason], reason)
}

// ReplaceText applies replacer to the caveats, the warnings and the notes of the rows.
func (v *AnswerView) ReplaceText(replacer *strings.Replacer) {
	for _, texts := range [][]string{v.Caveats, v.Warnings} {
		for index := range texts {
			texts[index] = replacer.Replace(texts[index])
		}
	}
	for _, rows := range [][]ViewRow{v.Ranked, v.Unranked} {
		for index := range rows {
			rows[index].Note = replacer.Replace(rows[index].Note)
		}
	}
}

// HasFigures reports whether the view has a row.
func (v *AnswerView) HasFigures() bool { return len(v.Ranked)+len(v.Unranked) > 0 }

func isVersion1(answer *client.Answer) bool { return answer.Headline == "" }

// splitHeadline divides the saved text after its first sentence. The message of version 1 is a list of clauses.
func splitHeadline(answer *client.Answer) (headline string, caveats []string) {
	if !isVersion1(answer) {
		sentences := strings.SplitAfterN(answer.Headline, ". ", 2)
		if len(answer.Ranking)+len(answer.Unranked) == 0 {
			sentences[0] = answer.Message // the fixed text of an escalation
		}
		return strings.TrimRight(sentences[0], ". "), sentences[1:]
	}
	clauses := strings.Split(answer.Message, "; ")
	if answer.Separation == "close" {
		clauses = slices.Insert(clauses, 1, "the lead is uncertain")
	}
	if len(clauses) == 1 {
		return clauses[0], []string{}
	}
	return clauses[0], []string{"Note that " + strings.Join(clauses[1:], "; ") + "."}
}

func listRows(answer *client.Answer, therapies []client.RankedTherapy) []ViewRow {
	rows := make([]ViewRow, len(therapies))
	for index, therapy := range therapies {
		row := ViewRow{RankedTherapy: therapy, RateText: formatPercent(therapy.ResponseRate) + "%", IntervalText: formatPercent(therapy.Lower) + "-" + formatPercent(therapy.Upper) + "%"}
		if therapy.CountOnly {
			row.RateText = "too few"
			row.IntervalText = ""
		}
		if !isVersion1(answer) {
			row.CombinationText = formatPercent(therapy.CombinationShare) + "%"
		} else if slices.Contains(answer.Profile.PriorTherapies, therapy.Therapy) {
			row.Note = "It has already failed."
		}
		rows[index] = row
	}
	return rows
}

// formatPercent keeps an answer's own precision, which is at most a tenth of a percent.
func formatPercent(rate float64) string {
	return strconv.FormatFloat(math.Round(1000*rate)/10, 'f', -1, 64)
}

// setRanks gives ranks that never decrease. In version 1, a tied therapy can follow one that is not tied.
func setRanks(rows []ViewRow) {
	leaderCount := 1
	for leaderCount < len(rows) && rows[leaderCount].TiedWithLeader {
		leaderCount++
	}
	for index := range rows {
		row := &rows[index]
		row.RankText, row.IsSuggested = strconv.Itoa(index+1), index < leaderCount
		if row.IsSuggested && leaderCount > 1 {
			row.RankText = "1="
		} else if row.TiedWithLeader {
			row.Note = strings.TrimSpace(row.Note + " Its rate is too uncertain to be separated from the first.")
		}
	}
}
