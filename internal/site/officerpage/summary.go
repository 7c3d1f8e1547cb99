package officerpage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/html"

	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/audit"
)

const (
	monthLayout = "2006-01"
	timeLayout  = "2006-01-02 15:04"
	// maxRowCount bounds each table. The download has every row.
	maxRowCount = 100
)

// usage counts what the site sent.
type usage struct {
	queryCount, firstReleaseCount int
	points                        uint64
}

// monthSummary adds up the audit log's rows of one month.
type monthSummary struct {
	total       usage
	byRequester map[string]*usage
	// queryHashes holds the first bytes of each, because a query has a row for each path and section.
	queryHashes   map[uint64]struct{}
	actions, gaps [][]any
}

func (s *monthSummary) addEvent(event *audit.Event) error {
	switch event.Kind {
	case audit.KindAction:
		s.actions = append(s.actions, []any{event.Time.UTC().Format(timeLayout), event.Requester, event.Action})
	case audit.KindGap:
		since := "the beginning"
		if !event.MissingSince.IsZero() {
			since = event.MissingSince.UTC().Format(timeLayout)
		}
		s.gaps = append(s.gaps, []any{since, event.Time.UTC().Format(timeLayout), event.Action})
	default:
		s.addPacket(event)
	}
	return nil
}

func (s *monthSummary) addPacket(event *audit.Event) {
	if s.byRequester[event.Requester] == nil {
		s.byRequester[event.Requester] = &usage{}
	}
	previousCount := len(s.queryHashes)
	s.queryHashes[binary.LittleEndian.Uint64(event.QueryHash[:])] = struct{}{}
	for _, counts := range [...]*usage{&s.total, s.byRequester[event.Requester]} {
		counts.queryCount += len(s.queryHashes) - previousCount
		if event.Kind == audit.KindRelease {
			counts.firstReleaseCount++
			counts.points += event.Cost
		}
	}
}

// parseMonth returns the filter of the parameter month, or of the current month.
func (p *page) parseMonth(r *http.Request) (archive.AuditFilter, error) {
	month := cmp.Or(strings.TrimSpace(r.URL.Query().Get("month")), p.GetTime().UTC().Format(monthLayout))
	since, err := time.Parse(monthLayout, month)
	if err != nil {
		return archive.AuditFilter{}, fmt.Errorf("the month %.40q is not of the form YYYY-MM", month)
	}
	return archive.AuditFilter{Since: since, Until: since.AddDate(0, 1, 0)}, nil
}

func (p *page) serveSummary(w http.ResponseWriter, r *http.Request) {
	filter, err := p.parseMonth(r)
	if err != nil {
		p.writeError(w, r, http.StatusBadRequest, err)
		return
	}
	summary := monthSummary{byRequester: map[string]*usage{}, queryHashes: map[uint64]struct{}{}}
	damagedPaths, err := archive.ExportAudit(r.Context(), p.Site, filter, summary.addEvent)
	if err != nil {
		p.writeError(w, r, http.StatusInternalServerError, err)
		return
	}
	month := filter.Since.Format(monthLayout)
	p.writeDocument(w, r, http.StatusOK, "Monthly summary",
		newCard(filter.Since.Format("January 2006"), attributes{"id", "totals"},
			newElement("form", newField("Month, in UTC", "Show", "name", "month", "type", "month", "placeholder", "YYYY-MM", "value", month)),
			newFacts("Queries that got counts", formatCount(summary.total.queryCount), "Requesters", formatCount(len(summary.byRequester)),
				"New packets", formatCount(summary.total.firstReleaseCount), "Their cost", formatCount(summary.total.points)+" points"),
			newHint("Abstentions and refusals are not recorded. Points that a crash or an outage forfeited are only in the budget."),
			includeIf(len(damagedPaths) > 0, newNotice(notice{noticeCaution, "These files end in an incomplete or damaged record: " + strings.Join(damagedPaths, ", ")})),
			newElement("p", newElement("a", attributes{"href", "/audit.csv?month=" + month}, "Download this month's audit log (CSV)"))),
		newListCard("gaps", "Periods whose rows may be lost", []string{"From", "To", "Cause"}, listNewestFirst(summary.gaps)),
		newListCard("actions", "Imports and requested changes", []string{"Time", "Person", "Action"}, listNewestFirst(summary.actions)),
		newListCard("requesters", "Requesters, by points spent", []string{"Requester", "Queries", "New packets", "Points", ""}, summary.listRequesterRows(r)))
}

func listNewestFirst(rows [][]any) [][]any {
	slices.Reverse(rows)
	return rows
}

func (s *monthSummary) listRequesterRows(r *http.Request) (rows [][]any) {
	for _, requester := range slices.SortedFunc(maps.Keys(s.byRequester), func(a, b string) int {
		return cmp.Or(cmp.Compare(s.byRequester[b].points, s.byRequester[a].points), cmp.Compare(s.byRequester[b].queryCount, s.byRequester[a].queryCount), cmp.Compare(a, b))
	}) {
		counts := s.byRequester[requester]
		rows = append(rows, []any{
			requester, formatCount(counts.queryCount), formatCount(counts.firstReleaseCount), formatCount(counts.points),
			newForm(r, "/deny", newHiddenField("requester", requester), newElement("button", "Deny")),
		})
	}
	return rows
}

// newListCard returns nil without rows.
func newListCard(id, title string, headings []string, rows [][]any) *html.Node {
	return includeIf(len(rows) > 0, newCard(title, attributes{"id", id}, newTable(headings, rows[:min(len(rows), maxRowCount)]),
		includeIf(len(rows) > maxRowCount, newHint(fmt.Sprintf("These are the first %d of %s. The download has all rows.", maxRowCount, formatCount(len(rows)))))))
}

func (p *page) serveAuditLog(w http.ResponseWriter, r *http.Request) {
	filter, err := p.parseMonth(r)
	if err != nil {
		p.writeError(w, r, http.StatusBadRequest, err)
		return
	}
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="audit-%s-%s.csv"`, p.Site.Name, filter.Since.Format(monthLayout)))
	// A stalled download would otherwise hold scanSlot for good.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(SessionLifetime))
	writer := audit.NewCSVWriter(w)
	_, err = archive.ExportAudit(r.Context(), p.Site, filter, writer.WriteEvent)
	if err = errors.Join(err, writer.Flush()); err != nil {
		p.Logger.Warn("the download of the audit log failed", "error", err)
		panic(http.ErrAbortHandler) // The browser must not save a truncated file as complete.
	}
}
