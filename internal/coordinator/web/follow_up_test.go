package web

import (
	"context"
	"log/slog"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/followup"
	"tolvera.example/oncopool/internal/identity/auth"
)

// soleCoordinator implements followup.Peers.
type soleCoordinator struct{}

func (soleCoordinator) ListConnected() []string { return nil }

func (soleCoordinator) IsReady(context.Context, string) bool { return true }

// completeFollowUps brings every site online, and starts a worker.
func (c *testCoordinator) completeFollowUps() {
	c.update(func() { c.scenario.offlineCount, c.beforeSubmit = 0, nil })
	go c.apiHandler.RunFollowUps(c.t.Context(), followup.WorkerOptions{
		Peers: soleCoordinator{}, CanSave: func() bool { return true },
		Logger: slog.New(slog.DiscardHandler), ListSites: func() []client.SiteStatus { return c.GetStatus().Sites },
	})
}

func TestOpenViewsShowTheFollowUp(t *testing.T) {
	c, page := openForm(t, "cancer_type=LUAD&biomarker=EGFR:L858R")
	c.update(func() { c.scenario.offlineCount = 8 })
	page.waitForText(".criteria", "LUAD")
	page.submitForm()
	board := c.openSignedIn(auth.RoleClinician, "board")
	board.askList("Label,Cancer type,Findings\nPatient A,LUAD,EGFR exon19del\n")
	board.waitForText(".board-results", "Insufficient evidence")
	tabsByName := map[string]*tab{"page": page, "board": board, "recent": c.openSignedIn(auth.RoleClinician, "recent")}
	for name, b := range tabsByName {
		b.waitForText(".follow-up", "Follow-up pending")
		b.saveScreenshot("follow-up-pending-" + name)
	}

	c.completeFollowUps()
	for name, b := range tabsByName {
		b.waitUntil(`!document.querySelector(".follow-up.pending")`)
		b.waitForText(".follow-up", "Follow-up: changed", "EGFR inhibitor is suggested")
		b.saveScreenshot("follow-up-changed-" + name)
	}
	board.click(".follow-up a")
	board.waitForText("#result", "Patient A", "EGFR inhibitor is suggested", "Open the first answer")
	board.saveScreenshot("follow-up-answer")
	board.click(".follow-up a")
	board.waitForText("#answer", "Insufficient evidence", "Follow-up: changed")
}
