package web

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

func newLungProfile() profile.Profile {
	return profile.Profile{CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "L858R"}}, Stage: "IV", Line: 2}
}

func TestPlotShowsAnswerFiguresAndTies(t *testing.T) {
	replies := newScenario()
	replies.responders = []int32{15, 5, 4, 3, 6, 15}
	c := startCoordinator(t, replies, definition.DefaultDefinition())
	tumor := newLungProfile()
	tumor.CancerType, tumor.Biomarkers[0].Variant = "CUP", "G719A" // no rule bars any of the six therapies
	ranking := c.saveAnswer(tumor).Decision.Frozen.Ranking
	b := c.openSignedIn(auth.RoleClinician, "query=q1")
	b.waitForText(".verdict", "are suggested as a set", "one of them is at least 95% likely", "no surer because", "Platinum", "EGFR inhibitor", "not proof of benefit")
	b.waitUntil(`[...document.querySelectorAll("td.rank")].map((cell) => cell.innerText).join() === "1=,1=,3,4,5,6"`)
	for index, entry := range ranking {
		row := fmt.Sprintf(".forest tbody tr:nth-child(%d of :has(.rank))", index+1)
		b.waitForText(row, fmt.Sprintf("%.0f%% %.0f-%.0f%% ≈%d %d", 100*entry.ResponseRate, 100*entry.Lower, 100*entry.Upper, entry.PatientCount, entry.SiteCount))
		b.waitUntil(`(() => {
			const [plot, range, marker] = [" svg", " .range", " rect"].map((part) => document.querySelector(%q + part).getBoundingClientRect());
			const isAt = (x, rate) => Math.abs(x - plot.left - rate * plot.width) < 1.5;
			return isAt(range.left, %v) && isAt(range.right, %v) && isAt(marker.left + marker.width / 2, %v);
		})()`, row, entry.Lower, entry.Upper, entry.ResponseRate)
	}
	b.waitForText(".coverage", "Sites heard 95%", "39 days", "at least 95%", "Offline (may hold matching cases): site-000 (r00)", "r00 5/6 r01 6/6")
	b.waitUntil(`location.href === %[1]q && document.querySelector("#permanent-link").href === %[1]q && !document.querySelector(".audit")`, c.url+"/#query=q1")
	b.saveScreenshot("tie")

	b.run(chromedp.EmulateViewport(320, 640))
	b.waitUntil(`document.documentElement.scrollWidth === 320 && document.querySelector(".forest .axis").checkVisibility() &&
		[...document.querySelectorAll(".forest tbody :is(th, .number)")].every((cell) => cell.scrollWidth <= cell.clientWidth)`)
	b.saveScreenshot("phone")
}

func TestPageAndTerminalShowTheSameAnswer(t *testing.T) {
	equalRates, failedProfile := newScenario(), newLungProfile()
	equalRates.responders = []int32{8, 8}
	twoLeaders := newScenario()
	twoLeaders.responders = []int32{15, 3, 4, 3, 2, 17}
	failedProfile.Endpoint, failedProfile.PriorTherapies = profile.EndpointAlive, []string{"egfr_inhibitor"}
	failedProfile.Context = []profile.Biomarker{{Gene: "EGFR", Variant: "C797S"}}
	failedProfile.Qualifiers = []string{"brain metastases"}
	for name, test := range map[string]struct {
		replies  scenario
		tumor    profile.Profile
		expected []string
	}{
		"failed":       {twoLeaders, failedProfile, []string{"latinum is suggested", "brain metastases", "C797S", "Alive at 12 months", "failed", "pulled toward the average", "at least 95%"}},
		"figures-only": {equalRates, newLungProfile(), []string{"No therapy is suggested", "support no suggestion", "Complete or partial response"}},
	} {
		c := startCoordinator(t, test.replies, definition.DefaultDefinition())
		var saved client.Answer
		require.NoError(t, json.Unmarshal(c.saveAnswer(test.tumor).AnswerJSON(), &saved))
		var terminal strings.Builder
		require.NoError(t, answertext.Write(&terminal, &saved))
		b := c.openSignedIn(auth.RoleClinician, "query=q1")
		b.waitForText(".unranked", "Not ranked", answertext.NewView(&saved).Unranked[0].IntervalText)
		b.waitForText("#answer", test.expected...)
		b.saveScreenshot(name)
		for _, text := range test.expected {
			if !strings.Contains(terminal.String(), text) {
				t.Errorf("%s: the terminal lacks %q:\n%s", name, text, &terminal)
			}
		}
	}
}

func TestVersion1AnswerIsDisplayed(t *testing.T) {
	saved := &client.Answer{
		Status: client.StatusSuggestion, Message: "taxane ranks first on observed response rates; differences in line could reverse the order", Separation: "close",
		Ranking:  []client.RankedTherapy{{Therapy: "taxane", ResponseRate: 0.5}, {Therapy: "platinum"}, {Therapy: "anti_pd1", TiedWithLeader: true}},
		Warnings: []client.Warning{}, Regions: []client.RegionCoverage{}, Included: []client.IncludedSite{}, Abstained: []string{},
		Refused: []client.UnheardSite{}, Missing: []client.UnheardSite{{Reason: "offline", MayHoldCases: true}},
	}
	b := startCoordinator(t, newScenario(), definition.DefaultDefinition()).openSignedIn(auth.RoleClinician, "")
	b.evaluate(fmt.Sprintf(`import("/assets/answer.js").then((module) => document.querySelector("#result").replaceChildren(module.renderAnswer({answer: %s, view: %s}, {id: "answer"})))`,
		quoteScript(saved), quoteScript(answertext.NewView(saved))))
	b.waitForText("#answer", "Taxane ranks first", "the lead is uncertain; differences in line", "1 Taxane 50%", "2 Platinum", "3 Anti-PD-1", "small random offset")
}

func TestEscalationOffersBroaderProfile(t *testing.T) {
	c := startCoordinator(t, scenario{siteCount: 24, regionCount: 4, responders: newScenario().responders}, definition.DefaultDefinition())
	tumor := newLungProfile()
	tumor.Line = profile.MaxLine
	c.saveAnswer(tumor)
	b := c.openSignedIn(auth.RoleClinician, "query=q1")
	b.waitForText(".verdict", "Insufficient evidence, escalate", "Too few of the sites that were heard hold enough matching patients")
	b.waitForText(".next-steps button", "Any line of therapy")
	b.saveScreenshot("escalation")
	b.click(".next-steps button")
	b.waitForText(".verdict", "EGFR inhibitor is suggested")
	c.expectSubmittedProfiles("LUAD|EGFR:L858R|IV|3 [] []", "LUAD|EGFR:L858R|IV| [] []")
	b.waitUntil(`document.forms[0].elements.line.value === ""`)
	b.evaluate("history.back()")
	b.waitForText(".verdict", "Insufficient evidence, escalate")
}

func TestEscalationOffersRetryWithNewQueryID(t *testing.T) {
	replies := newScenario()
	replies.offlineCount = 12
	c := startCoordinator(t, replies, definition.DefaultDefinition())
	c.saveAnswer(newLungProfile())
	b := c.openSignedIn(auth.RoleClinician, "query=q1")
	b.waitForText("#answer", "Too few of the network's sites were heard", "50% below the 80% required", "2 more sites", "Ask again")
	b.waitUntil(`document.querySelectorAll(".next-steps button").length === 1`)
	b.saveScreenshot("outage")
	c.update(func() { c.scenario = newScenario() })
	b.click(".next-steps button")
	b.waitForText(".verdict", "is suggested") // the old id would return the saved escalation
}

func TestLargeAnswerPrintsOnOnePage(t *testing.T) {
	definition := definition.DefaultDefinition()
	replies := scenario{siteCount: 2000, regionCount: 100, offlineCount: 40, refusedCount: 30, responders: slices.Repeat([]int32{5}, eligibility.MaxTherapyCount)}
	replies.responders[3], replies.responders[5] = 12, 15
	for len(definition.Therapies) < eligibility.MaxTherapyCount {
		definition.Therapies = append(definition.Therapies, eligibility.Therapy{Name: fmt.Sprint("therapy_", len(definition.Therapies))})
	}
	c := startCoordinator(t, replies, definition)
	tumor := newLungProfile()
	tumor.CancerType = "IDC" // adds the warning about the prerequisites of endocrine
	tumor.Biomarkers = append(tumor.Biomarkers, profile.Biomarker{Gene: "IDH1", Variant: "R132H"})
	tumor.Context = []profile.Biomarker{{Gene: "ALK", Variant: "fusion"}, {Gene: "BRAF", Variant: "V600E"}, {Gene: "ERBB2", Variant: "amp"}, {Gene: "KRAS", Variant: "G12C"}}
	tumor.PriorTherapies = []string{"egfr_inhibitor", "platinum", "taxane"}
	c.saveAnswer(tumor)
	b := c.openSignedIn(auth.RoleClinician, "query=q1")
	b.waitUntil(`document.querySelectorAll(".interval").length === 64 && document.querySelectorAll(".caveats li").length === 5`)
	b.waitForText(".verdict", "No therapy is suggested", "ALK inhibitor")
	b.waitForText(".unranked", "EGFR inhibitor", "failed")
	b.evaluate(`document.querySelectorAll("details").forEach((details) => (details.open = true))`)
	for name, paper := range map[string]chromedp.PaperSize{"a4": chromedp.PaperA4, "letter": chromedp.PaperLetter} {
		document, err := chromedp.Run(b.ctx, chromedp.PrintToPDF(chromedp.PDFPaper(paper)))
		require.NoError(t, err)
		b.saveArtifact(name+".pdf", document)
		if pageCount := len(regexp.MustCompile(`/Type\s*/Page\b`).FindAll(document, -1)); pageCount != 1 {
			t.Errorf("the PDF on %s paper has %d pages, expected 1", name, pageCount)
		}
	}
}

func TestAuditorReadsPacketsAndVerifies(t *testing.T) {
	c := startCoordinator(t, newScenario(), definition.DefaultDefinition())
	record := c.saveAnswer(newLungProfile())
	b := c.openSignedIn(auth.RoleAuditor, "")
	b.fillInput("#query-id", "unused")
	b.waitForText(".failure", "No answer is saved under this id")
	b.fillInput("#query-id", "q1")
	b.click("#verify")
	b.waitForText("#verification", "Verified.")
	b.click("#show-packets")
	b.waitForText("#packets tbody tr", "site-001 3 120 7 / 20 5 / 20 4 / 20 3 / 20 6 / 20 15 / 20 0")
	b.waitUntil(`!document.querySelector("#submit")`)
	b.saveScreenshot("audit")

	b.evaluate(`(window.downloads = [], URL.createObjectURL = (blob) => (blob.text().then((text) => downloads.push(text)), ""), HTMLAnchorElement.prototype.click = () => {})`)
	for index, document := range [][]byte{record.AnswerJSON(), record.PacketsJSON()} {
		b.click(fmt.Sprintf(".audit button:nth-child(%d)", 3+index))
		b.waitUntil(`downloads[%d] === %s`, index, quoteScript(string(document)))
	}

	// The rendered answer is cached, so this changes only the packets document.
	c.update(func() { record.Inputs.Sites[1].Packet.Responders[0]++ })
	b.run(chromedp.Reload())
	b.click("#verify")
	b.waitForText("#verification", "Verification failed")
}

func TestNetworkStatusShowsOutages(t *testing.T) {
	c := startCoordinator(t, newScenario(), definition.DefaultDefinition())
	b := c.openSignedIn(auth.RoleClinician, "")
	b.click(`nav a[href="#network"]`)
	b.waitForText("#network", "Sites online 23 of 24", "Store nodes reachable 2 of 3", "store-1 unreachable", "site-000 offline, backup old 3", "never v9.1")
	b.saveScreenshot("network")
	c.update(func() { c.scenario.offlineCount = 0 })
	b.click(".network header button")
	b.waitForText("#network", "Sites online 24 of 24")
}

func TestMarkupStaysText(t *testing.T) {
	const markup = `"><img/src=x/onerror=document.title=1><b>$&`
	replies, definition := newScenario(), definition.DefaultDefinition()
	replies.namePrefix, definition.Therapies[5].Name, definition.Therapies[6].TargetGenes = markup, markup, []string{markup}
	c := startCoordinator(t, replies, definition)
	tumor := newLungProfile()
	tumor.Context, tumor.PriorTherapies = []profile.Biomarker{{Gene: markup}}, []string{"platinum"}
	c.saveAnswer(tumor)
	b := c.openSignedIn(auth.RoleClinician, "query=q1")
	expectText := func(selectors ...string) {
		t.Helper()
		for _, selector := range selectors {
			b.waitForText(selector, strings.TrimPrefix(markup, `"`)) // error messages escape the quote
		}
		b.waitUntil(`!document.querySelector("main img, main b") && document.title.endsWith("oncopool")`)
	}
	expectText(".verdict", ".caveats", ".forest", ".unheard", ".regions", "#answer .unmatched", "#finding-items")
	b.evaluate(`location.hash = ""`)
	b.waitForText("h1", "How did patients")
	b.fillInput("#cancer-type", markup)
	expectText("#cancer-type-error")
	b.fillInput("#finding", markup)
	expectText("#finding-items")
	b.evaluate(`location.hash = "network"`)
	expectText("#network")
	b.evaluate(fmt.Sprintf(`location.hash = new URLSearchParams({token: %q, query: "q1"})`, c.issueToken(auth.RoleAuditor)))
	b.click("#show-packets")
	expectText("#packets thead", "#packets tbody")
	b.evaluate(fmt.Sprintf(`location.hash = new URLSearchParams({error: %q})`, markup))
	expectText(".sign-in [role=alert]")
}
