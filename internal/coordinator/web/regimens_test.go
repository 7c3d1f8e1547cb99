package web

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
)

func openRegimenNetwork(t *testing.T, route string) (*testCoordinator, *tab) {
	replies := newScenario()
	replies.offlineCount, replies.responders = 0, []int32{15, 5, 4, 3, 6, 7}
	c := startNetwork(t, replies, definition.DefaultDefinition(), config.Network{ConsultationLevel: profile.LevelRegimen})
	return c, c.openSignedIn(auth.RoleClinician, route)
}

func TestFormLeadsWithRegimensAfterAStatedTherapy(t *testing.T) {
	c, b := openRegimenNetwork(t, "cancer_type=LUAD&biomarker=EGFR:L858R&stage=IV&ecog=1")
	b.waitForText(".criteria", "stage IV · ECOG 0-1")
	b.fillInput("#prior-therapy", "erlotinib; Tagrisso")
	b.fillInput("#after", "Tagrisso")
	b.waitForText("#interpretation", "stage IV · after osimertinib", "Not matched: ecog 0-1")
	b.submitForm()
	b.waitForText("#answer", "after osimertinib", "Platinum + pemetrexed is suggested", "prior therapies: Erlotinib")
	b.saveScreenshot("regimens")
	query := c.listQueries()[0]
	if key := query.Profile.Key(); key != "LUAD|EGFR:L858R|IV||response|after=osimertinib|level=regimen" {
		t.Errorf("the key is %s", key)
	}
	b.click(".other-level a")
	b.waitForText("#answer .forest", "Fluoropyrimidine")

	reopened := c.openSignedIn(auth.RoleClinician, "query="+query.ID)
	reopened.waitForText("#interpretation", "after osimertinib")
	reopened.evaluate(`document.querySelector("#after").value = ""`)
	reopened.fillInput("#after", "any")
	reopened.waitForText("#interpretation", "stage IV · ECOG 0-1")
}

func TestBoardListTakesHistoryAndECOG(t *testing.T) {
	c, b := openRegimenNetwork(t, "board")
	b.askList("Label,Cancer type,Line,ECOG PS,Prior therapies\nA,PAAD,1,2,\nB,COAD,,0,FOLFOX + bevacizumab\n")
	b.waitForText(".board-results", "line 1 · ECOG 2+", "FOLFIRINOX is suggested")
	for _, query := range c.listQueries() {
		if !strings.HasSuffix(query.Profile.Key(), "|level=regimen") {
			t.Errorf("the key is %s", query.Profile.Key())
		}
	}
}

func TestPoorECOGOfALinkIsAChoiceAndAQualifier(t *testing.T) {
	_, b := openRegimenNetwork(t, "cancer_type=LUAD&biomarker=EGFR:L858R&ecog=3")
	b.waitForText("#interpretation", "ECOG 2+", "Not matched: ecog 3+")
	b.waitUntil(`document.querySelector("[name=ecog]:checked").value === "3-4"`)
}
