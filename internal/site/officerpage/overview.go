package officerpage

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/net/html"

	"tolvera.example/oncopool/internal/site/control"
)

const storeTimeout = 3 * time.Second

func (p *page) serveOverview(w http.ResponseWriter, r *http.Request) {
	p.writeOverview(w, r, http.StatusOK)
}

// writeOverview fills each field with its value in r.PostForm.
func (p *page) writeOverview(w http.ResponseWriter, r *http.Request, statusCode int) {
	notices := getSession(r).takeNotices() // first, so that the status includes every confirmed change
	status, err := control.SendCommand(r.Context(), p.Site, control.Command{IsReadOnly: true})
	if err != nil {
		notices = append(notices, notice{noticeDanger, err.Error()})
	}
	for _, warning := range listWarnings(status.Warnings) {
		if !slices.Contains(notices, warning) {
			notices = append(notices, warning)
		}
	}
	var noticeElements []*html.Node
	for _, n := range notices {
		noticeElements = append(noticeElements, newNotice(n))
	}
	p.writeDocument(w, r, statusCode, "Overview", noticeElements, newElement("div.columns",
		newElement("div", p.newParticipationCard(r, &status), newBudgetCard(r, &status)),
		newElement("div", newWithdrawalCard(r, &status), newDenialCard(r, &status))))
}

func (p *page) newParticipationCard(r *http.Request, status *control.Status) *html.Node {
	state, form := "Answering queries", newForm(r, "/pause",
		newHint("A pause refuses every query at once. The site stays on the network's roster."), newElement("button", "Pause the site"))
	var storeNotice, repeatForm *html.Node
	if status.IsPausePending {
		repeatForm = newForm(r, "/pause",
			newHint("The network's store has no copy of this pause yet. Repeat it until the page confirms it in green."),
			newElement("button", "Repeat the pause"))
	}
	switch {
	case status.Mode == control.ModePaused:
		state, form = "Paused", newEnableForm(r, status)
	case status.Mode == control.ModeLeft:
		state, form = "Not on the roster", newEnableForm(r, status)
	case status.Problem != "":
		state = "Not ready: " + status.Problem
	case status.Mode == "":
		state = "Unknown, because the site did not respond"
	default:
		if err := p.checkStore(r.Context()); err != nil {
			state = "Enabled, but the network's store does not respond"
			storeNotice = newNotice(notice{noticeCaution, "Until it does, the network may save no answer, and only a pause " +
				"can be confirmed here. Tell the network's operator if this continues. Cause: " + err.Error()})
		}
	}
	freshness := cmp.Or(status.Freshness, new(control.Freshness))
	hasEvidence := status.IsEvidenceKnown
	return newCard("Participation", attributes{"id", "participation"}, newElement("p.state", state), storeNotice,
		newFacts("Imported patients", formatIfKnown(hasEvidence, formatCount(status.ImportedPatientCount)),
			"Smallest packet", formatIfKnown(status.HasSettings(), fmt.Sprint(status.Floor, " patients")),
			"Last new data", formatIfKnown(hasEvidence || !freshness.ImportedAt.IsZero(), formatDate(freshness.ImportedAt)),
			"Last backup", formatIfKnown(status.Freshness != nil && freshness.BackupError == "", formatDate(freshness.BackedUpAt))),
		includeIf(freshness.LastRefresh.Error != "", newNotice(notice{noticeCaution, "The last refresh failed: " + freshness.LastRefresh.Error})),
		repeatForm, form)
}

// checkStore is needed because a site that changes nothing does not notice an outage of the store.
func (p *page) checkStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return p.CheckStore(ctx)
}

func formatIfKnown(isKnown bool, text string) string {
	if !isKnown {
		return "unknown"
	}
	return text
}

func formatDate(instant time.Time) string {
	if instant.IsZero() {
		return "none recorded"
	}
	return instant.UTC().Format(time.DateOnly)
}

func newEnableForm(r *http.Request, status *control.Status) *html.Node {
	var confirmation []*html.Node
	if statement := status.DescribeUnconfirmedGrowth(); statement != "" {
		confirmation = []*html.Node{
			newNotice(notice{noticeCaution, statement}), newHiddenField("growth_stated", ""),
			newCheckbox("I confirm this growth of the limit", "name", "confirm_growth", "required", ""),
		}
	}
	return newForm(r, "/enable", newElement("p.hint", "An enabled site publishes its ", newElement("a", attributes{"href", "/catalog"}, "catalog"), " and answers queries."),
		confirmation, newElement("button.primary", "Enable the site"))
}

func newBudgetCard(r *http.Request, status *control.Status) *html.Node {
	const title = "Disclosure budget"
	budget := status.Budget
	if budget == nil {
		return newCard(title, newElement("p", "The budget is unknown until the site reaches the network's store."))
	}
	newPointsField := func(name, label, buttonLabel, current string) *html.Node {
		return newField(label, buttonLabel, "name", name, "type", "number", "min", "0", "required", "", "value", cmp.Or(r.PostForm.Get(name), current))
	}
	state := fmt.Sprintf("%s of %s points spent", formatCount(budget.Spent), formatCount(budget.Limit))
	pendingLimit := status.DescribePendingLimit()
	needsConfirmation := !budget.Growth.IsConfirmed && status.Mode == control.ModeEnabled
	return newCard(title, attributes{"id", "budget"},
		newElement("p.state", state),
		newElement("progress", attributes{"value", fmt.Sprint(budget.Spent), "max", fmt.Sprint(max(budget.Limit, 1)), "aria-label", "Points spent"}),
		includeIf(budget.Forfeited > 0, newHint(budget.DescribeForfeits()+".")),
		includeIf(pendingLimit != "", newHint(fmt.Sprintf("Once the site is enabled, the limit is %s.", pendingLimit))),
		includeIf(budget.Warning != "", newNotice(notice{noticeCaution, budget.Warning})),
		newFacts("Forecast", budget.DescribeForecast(), "Growth of the limit", budget.Growth.Describe(),
			"One requester", fmt.Sprintf("may spend %s points", formatCount(budget.RequesterLimit))),
		newHint("A packet of 3 patients costs 10 points, and one of over 30 is free. Each is paid for once. Spent points never return."),
		includeIf(needsConfirmation, newForm(r, "/confirm-growth",
			newNotice(notice{noticeCaution, status.DescribeUnconfirmedGrowth()}), newElement("button", "Confirm this growth"))),
		newForm(r, "/allowance", newPointsField("allowance", "Yearly allowance, in points", "Set the allowance", fmt.Sprint(budget.Growth.YearlyAllowance)),
			newHint("It is added to the limit for this year and for each later one. 0 takes back this year's, and renews nothing.")),
		newForm(r, "/limit", newPointsField("limit", "Fixed limit, in points", "Set the limit", ""),
			newHint("It replaces the whole limit and ends the allowance. Imports then no longer raise it.")))
}

func newWithdrawalCard(r *http.Request, status *control.Status) *html.Node {
	return newCard("Withdraw patients", attributes{"id", "withdrawal"},
		newFacts("Ids on the list", formatIfKnown(status.HasSettings(), formatCount(status.WithdrawnCount))),
		newForm(r, "/withdraw",
			newElement("label", "Patient ids as in the export, one per line",
				newElement("textarea", attributes{"name", "patient_ids", "rows", "4", "required", "", "spellcheck", "false"}, r.PostForm.Get("patient_ids"))),
			newCheckbox("Accept ids that are not in the current export (--allow-unknown)", "name", "allow_unknown"),
			newCheckbox("I understand that a withdrawal is permanent", "name", "confirm_permanent", "required", ""),
			newHint("A withdrawn patient is in no later packet. Saved answers keep their counts."), newElement("button", "Withdraw")))
}

func newDenialCard(r *http.Request, status *control.Status) *html.Node {
	var rows [][]any
	for _, requester := range status.DeniedRequesters {
		rows = append(rows, []any{requester, newForm(r, "/allow", newHiddenField("denied", requester), newElement("button", "Allow"))})
	}
	return newCard("Denied requesters", attributes{"id", "denials"},
		includeIf(!status.HasSettings(), newElement("p", "The denials are unknown until the site reaches the network's store.")),
		includeIf(status.HasSettings() && len(rows) == 0, newElement("p", "Nobody is denied.")), includeIf(len(rows) > 0, newTable([]string{"Requester", ""}, rows)),
		newForm(r, "/deny", newField("HOSPITAL/SUBJECT, or a whole HOSPITAL", "Deny", "name", "requester", "type", "text", "required", "", "value", r.PostForm.Get("requester")),
			newElement("p.hint", "This site refuses every query of a denied requester. The ", newElement("a", attributes{"href", "/summary"}, "monthly summary"), " lists who has asked.")))
}
