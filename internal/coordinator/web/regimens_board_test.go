package web

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// The other board tests run at class level, which is not the default and reads neither a history nor an ECOG.
func TestRegimenListSendsNoNameAndSurvivesAReload(t *testing.T) {
	c, b := openRegimenNetwork(t, "board")
	b.readListText("Label,Cancer type,Line,ECOG PS,Prior therapies\n" +
		"=SECRET,COAD,2,2,FOLFOX + bevacizumab\nB,PAAD,1,SECRET,\nC,COAD,2,1,FOLFOX then SECRET\n")
	b.waitForText("#board-status", "Not understood: 2 of 3")
	b.click("#board-ask")
	b.waitForText("#board-status", "1 of 3 patients answered")
	b.run(chromedp.Reload())
	b.waitForText(".board-results tbody tr:nth-child(1)", "=SECRET", "is suggested")

	records := b.exportList()
	if len(records) != 4 || records[1][0] != "'=SECRET" || !strings.Contains(strings.Join(records[1], "|"), "ECOG 2+") {
		t.Errorf("the export is %q, expected 3 patients, of whom the first has a quoted label and the ECOG", records)
	}
	c.expectNoRequestWith("SECRET")
	if queries := c.listQueries(); len(queries) != 1 || queries[0].Profile.Key() != "COAD|||2|response|ecog=2+|level=regimen" {
		t.Errorf("the queries are %+v, expected only that of the first patient", queries)
	}
}
