package web

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tolvera.example/oncopool/internal/testbed/require"
)

var clusterLink = flag.String("link", "", "a signed-in link to an answer of a running cluster, for TestExampleBoard")

// TestExampleBoard runs the manual's board list on a real cluster, and takes the manual's screenshots.
func TestExampleBoard(t *testing.T) {
	if *clusterLink == "" {
		t.Skip("-link is not set")
	}
	b := openTab(t, *clusterLink)
	saveViewport := func(fileName string, height int64) {
		b.run(chromedp.EmulateViewport(1360, height))
		b.evaluate("scrollTo(0, 0)")
		b.saveArtifact(fileName, require.Value(chromedp.Run(b.ctx, chromedp.CaptureScreenshot())))
	}
	b.waitForText("#answer", "Answer saved")
	b.waitForText(".criteria", "")
	// The demo's first answer has no curves, which only this endpoint has.
	b.clickNow("[name=endpoint][value=no_next_treatment_6m]")
	b.clickNow("[name=therapy_level][value=regimen]")
	b.clickNow("#submit")
	b.waitForText(".curves", "With this finding")
	saveViewport("answer.png", 1240)
	b.click(`nav a[href="#board"]`)
	b.waitForText("h1", "Board list")
	b.evaluate(fmt.Sprintf(`document.querySelector("#board-text").value = %s`, quoteScript(string(require.Value(os.ReadFile("../../../docs/examples/board.csv"))))))
	b.click("#board-read")
	b.waitForText("#board-status", "30 patients, all understood")
	startedAt := time.Now()
	b.click("#board-ask")
	b.waitForText("#board-status", "30 of 30 patients answered")
	t.Logf("30 patients took %v", time.Since(startedAt).Round(time.Millisecond))
	saveViewport("board.png", 900)
}
