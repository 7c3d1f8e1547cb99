package web

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// These tests check that a request holds what the form shows, and nothing of an earlier patient.

// clickNow clicks without a pointer, so that a layout shift cannot move the element away.
func (b *tab) clickNow(selector string) {
	b.t.Helper()
	b.waitUntil(`document.querySelector(%[1]s) && (document.querySelector(%[1]s).click(), true)`, quoteScript(selector))
}

// clickButton clicks the first button whose text contains text.
func (b *tab) clickButton(text string) {
	b.t.Helper()
	b.waitUntil(`((button) => button && (button.click(), true))([...document.querySelectorAll("button")].find((button) => button.textContent.includes(%s)))`, quoteScript(text))
}

// askAgain submits the form, and returns the new query once its answer is shown.
func (c *testCoordinator) askAgain(b *tab) backend.Query {
	c.t.Helper()
	earlierHash := b.evaluate("location.hash")
	b.evaluate(`((now) => (Date.now = () => now + 60_000))(Date.now())`) // ends the period of a double submission
	b.clickNow("#submit")
	b.waitUntil(`location.hash !== %s && document.querySelector("#answer footer").textContent.includes(location.hash.slice(7))`, quoteScript(earlierHash))
	queries := c.listQueries()
	return queries[len(queries)-1]
}

func TestPatientsOwnCancerTypeIsShownAndCanBeRemoved(t *testing.T) {
	c, b := openForm(t, "cancer_type=NSCLC&context_cancer_type=LUSC&biomarker=ROS1:fusion")
	b.waitForText("#interpretation", "own cancer type: LUSC")
	c.askAgain(b)
	b.waitForText("#answer .unmatched", "LUSC")
	b.clickNow(`#own-cancer-type [aria-label="Remove LUSC"]`)
	if ownType := c.askAgain(b).Profile.ContextCancerType; ownType != "" {
		t.Errorf("context_cancer_type is %q, expected none", ownType)
	}
}

func TestQualifierOfASavedAnswerIsAnItemOfTheFindings(t *testing.T) {
	c, b := openForm(t, "")
	b.fillInput("#cancer-type", "gallbladder cancer")
	b.fillInput("#finding", "FGFR2 fusion; DPYD*2A; germline BRCA2 S1982fs")
	b.waitForText("#finding-items", "Also states: germline")
	queryID := c.askAgain(b).ID

	b = c.openSignedIn(auth.RoleClinician, "query="+queryID)
	b.waitForText("#finding-items", "FGFR2 fusion", "dpd deficiency", "germline")
	b.checkWidths("reopened-qualifiers")
	b.run(chromedp.Reload())
	b.waitForText("#finding-items", "dpd deficiency")
	b.clickNow(`[aria-label="Remove FGFR2 fusion"]`)
	require.Equal(t, strings.Join(c.askAgain(b).Profile.Qualifiers, ", "), "dpd deficiency, germline")

	b.evaluate(`document.querySelector("#cancer-type").value = ""`)
	b.fillInput("#cancer-type", "COAD")
	b.waitUntil(`!(document.querySelector("#finding-items .remove")?.click(), document.querySelector("#finding-items li"))`)
	if tumor := c.askAgain(b).Profile; !tumor.Equal(profile.Profile{CancerType: "COAD", Endpoint: tumor.Endpoint}) {
		t.Errorf("the next patient's profile is %#v, expected only the typed cancer type", tumor)
	}
}

func TestQualifierInADraftOfTheEarlierReleaseBecomesAnItem(t *testing.T) {
	c, b := openForm(t, "")
	b.fillInput("#cancer-type", "COAD")
	b.waitForText(".criteria", "COAD")
	b.evaluate(`((drafts) => (drafts.form.state.profile.qualifiers = ["dpd deficiency"],
		sessionStorage.setItem("oncopool.drafts", JSON.stringify(drafts))))(JSON.parse(sessionStorage["oncopool.drafts"]))`)
	b.run(chromedp.Reload())
	b.waitForText("#finding-items", "dpd deficiency")
	require.Equal(t, strings.Join(c.askAgain(b).Profile.Qualifiers, ", "), "dpd deficiency")
}

func TestSavedEarlierTherapyEndsWithThePriorTherapies(t *testing.T) {
	c, b := openRegimenNetwork(t, "cancer_type=LUAD&biomarker=EGFR:L858R")
	b.waitForText(".criteria", "LUAD")
	b.fillInput("#prior-therapy", "osimertinib, erlotinib, osimertinib")
	b.fillInput("#after", "osimertinib")
	b.waitForText(".criteria", "after osimertinib")
	queryID := c.askAgain(b).ID
	b = c.openSignedIn(auth.RoleClinician, "query="+queryID)
	b.waitForText(".criteria", "after osimertinib")
	b.waitUntil(`!(document.querySelector("#prior-therapy-items .remove")?.click(), document.querySelector("#prior-therapy-items li"))`)
	if tumor := c.askAgain(b).Profile; tumor.After != "" || tumor.PriorTherapies != nil {
		t.Errorf("the profile is %#v, expected an untreated patient", tumor)
	}
}

func TestCompletionAndCorrectionKeepTheWholeDiagnosis(t *testing.T) {
	_, b := openForm(t, "")
	b.typeInto("#cancer-type", "mCRPC")
	b.waitForOption("Prostate")
	b.clickNow("#cancer-type-option-0")
	b.waitForText("#interpretation", "Prostate", "castration resistant")
	b.clickButton("Clear")
	b.fillInput("#cancer-type", "HRE2-positive breast cancer")
	b.clickNow("#cancer-type-error button")
	b.waitForText(".criteria", "HER2 positive")
}

func TestTokenInALinkChangesNoSpaceIntoASign(t *testing.T) {
	_, b := openForm(t, "cancer_type=BREAST&biomarker=ER%20PR%20negative")
	b.waitForText(".criteria", "ER negative · PR negative")
}

func TestDisplacedMatchChoiceIsExplained(t *testing.T) {
	_, b := openForm(t, "cancer_type=HER2-positive+breast+cancer")
	b.waitForText(".criteria", "HER2")
	b.fillInput("#finding", "PIK3CA H1047R, TP53 R273H, ARID1A Q456*")
	b.waitForText(".criteria", "PIK3CA")
	b.clickNow(`[aria-label="Match TP53 R273H"]`)
	b.waitForText(".preview-warning", "TP53 R273H is not matched", "those of the cancer type count too")
}

func TestSecondControlEnterSubmitsNoSecondQuery(t *testing.T) {
	c, b := openLungForm(t)
	b.evaluate(`((now) => (Date.now = () => now))(Date.now())`)
	b.pressControlEnter()
	b.waitUntil(`document.querySelector("#answer")?.classList.toggle("first")`)
	b.evaluate(`document.querySelector("#submit").focus()`)
	b.pressControlEnter()
	b.waitUntil(`document.querySelector("#answer:not(.first)")`)
	c.expectSubmittedProfiles("LUAD||| [] []")
}

func TestPartialAnswerStandsBesideItsOwnForm(t *testing.T) {
	c, b := openForm(t, rareLink)
	c.failBroadening(backend.ErrUnavailable)
	b.waitForText(".criteria", "line 3")
	b.submitForm()
	b.click("nav a")
	b.fillInput("#cancer-type", "PAAD")
	c.askAgain(b)
	// The page repeats its request after a delay, which then never ends.
	b.evaluate(`((original) => (window.setTimeout = (callback, delayMs) => delayMs === 500 || original(callback, delayMs), history.go(-2)))(setTimeout)`)
	b.waitForText("#answer", "Still asking", "line 3")
	b.waitForText(".criteria", "LUAD")
}

func TestRequestEqualsTheVisibleFormAfterRandomActions(t *testing.T) {
	c, b := openRegimenNetwork(t, "cancer_type=LUAD")
	random := rand.New(rand.NewPCG(64, 1))
	choose := func(values ...string) string { return values[random.IntN(len(values))] }
	clickAny := func(selector string) {
		b.evaluate(fmt.Sprintf(`((all) => all[%d %% all.length]?.click())(document.querySelectorAll(%s))`, random.IntN(100), quoteScript(selector)))
	}
	enterText := func(selector, text string) {
		b.evaluate(fmt.Sprintf(`((input) => [new Event("input"), new KeyboardEvent("keydown", { key: "Enter" })].forEach((event) => input.dispatchEvent(event)))(
			Object.assign(document.querySelector(%s), { value: %s }))`, quoteScript(selector), quoteScript(text)))
	}
	actions := []func(){
		func() { enterText("#cancer-type", choose("LUAD", "LUSC", "NSCLC with brain metastases", "PAAD")) },
		func() { enterText("#finding", choose("EGFR L858R", "TP53 R273H", "KRAS G12C")) },
		func() { enterText("#prior-therapy", choose("osimertinib", "carboplatin", "docetaxel")) },
		func() { clickAny(".items .remove") },
		func() { clickAny("[name=stage], [name=endpoint], [name=therapy_level]") },
		func() { clickAny(".other-level a, .endpoints a") },
		func() { b.evaluate("history.back()") },
		func() {
			b.evaluate(fmt.Sprintf("location.hash = %q", choose("cancer_type=NSCLC&context_cancer_type=LUSC", "cancer_type=LUAD&qualifier=brain+metastases&after=erlotinib")))
		},
	}
	b.waitForText(".criteria", "LUAD")
	c.askAgain(b)
	for step := range 32 {
		actions[random.IntN(len(actions))]()
		b.waitForRoundTrips()
		b.waitUntil(`!document.querySelector("#result .progress") && document.querySelector(".criteria")`)
		tumor := c.askAgain(b).Profile
		// askAgain has interpreted the form, so the preview is current.
		preview := strings.ToLower(b.evaluate(`document.querySelector("#interpretation").textContent`))
		inputs := strings.ToLower(b.evaluate(`[...document.querySelectorAll(".profile-form :is([type=text], :checked, .item-text, .item-details)")].map((e) => e.value || e.textContent)`))
		values := slices.Concat([]string{tumor.ContextCancerType, tumor.After, tumor.Stage}, tumor.Qualifiers)
		for _, finding := range slices.Concat(tumor.Biomarkers, tumor.Context) {
			values = append(values, finding.Gene+" "+finding.Variant)
		}
		for _, value := range values {
			if value = strings.ToLower(value); !strings.Contains(preview, value) || !strings.Contains(inputs, value) {
				t.Fatalf("step %d: the request has %q, the preview is %q, and the inputs are %q", step, value, preview, inputs)
			}
		}
	}
}

func TestCommaInADoseSeparatesNoPriorTherapies(t *testing.T) {
	_, b := openForm(t, "cancer_type=COAD&prior_therapy=capecitabine+1,000+mg")
	b.waitForText(".criteria", "COAD")
	b.fillInput("#prior-therapy", "gemcitabine 1,250 mg, irinotecan")
	b.waitForText("#prior-therapy-items", "Capecitabine 1,000 mg", "Gemcitabine 1,250 mg", "Irinotecan")
	b.waitUntil(`document.querySelectorAll("#prior-therapy-items li").length === 3`)
}

func TestCommaInParenthesesSeparatesNoPriorTherapies(t *testing.T) {
	_, b := openForm(t, "cancer_type=IDC&prior_therapy=neoadjuvant+(docetaxel,+carboplatin),+lapatinib")
	b.waitForText("#prior-therapy-items", "(docetaxel, carboplatin)", "Lapatinib")
	b.waitUntil(`document.querySelectorAll("#prior-therapy-items li").length === 2`)
}
