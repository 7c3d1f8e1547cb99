package web

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

// These tests show answers of method 6.

// serveWithoutStrata serves the definition as a network does whose version is below 6.
func serveWithoutStrata(handler http.Handler, w http.ResponseWriter, r *http.Request) {
	r.Header.Del("Accept-Encoding")
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, r)
	maps.Copy(w.Header(), recorder.Header())
	w.Header().Del("Content-Length")
	w.WriteHeader(recorder.Code)
	fmt.Fprint(w, strings.Replace(recorder.Body.String(), `"has_strata":true`, `"has_strata":false`, 1))
}

// addStrata makes inputs those of a consultation.
func (s scenario) addStrata(inputs *answer.Inputs, query backend.Query) {
	patient, strata := query.Definition.PlanConsultation(query.Profile)
	inputs.Profile = patient
	inputs.Therapies = query.Definition.ListAssessedRows(strata[0].Profile)
	for _, planned := range definition.AddOtherEndpoints(strata, profile.Endpoints[:]) {
		sites := s.listSites(backend.Query{Profile: patient}, len(inputs.Therapies))
		for index, site := range sites {
			if site.State == evidence.Included {
				sites[index].Reply = s.buildReply(inputs, planned)
			}
		}
		inputs.Strata = append(inputs.Strata, answer.Stratum{Stratum: planned, Sites: sites})
	}
	inputs.Sites = inputs.Strata[0].Sites
}

// buildReply has a life table in which half of the failures are in the first interval, and half of the others fail in the last.
func (s scenario) buildReply(inputs *answer.Inputs, stratum profile.Stratum) evidence.Reply {
	packet := evidence.Packet{EvidenceVersion: 3}
	for _, therapy := range inputs.Therapies {
		successCount, courseCount := s.countCourses(stratum.Role, therapy.Name)
		failureCount := courseCount - successCount
		packet.PatientCount += courseCount
		packet.Responders = append(packet.Responders, successCount)
		packet.NonResponders = append(packet.NonResponders, failureCount)
		if stratum.Profile.Endpoint == profile.EndpointNoNextTreatment {
			packet.LifeTable = append(packet.LifeTable, evidence.LifeTableRow{
				AtRisk: [...]int32{courseCount, courseCount - failureCount/2, successCount},
				Events: [...]int32{failureCount / 2, failureCount - failureCount/2, successCount / 2},
			})
		}
	}
	if stratum.Role == profile.RoleAnyLine || packet.PatientCount == 0 {
		return evidence.Reply{State: evidence.Abstained}
	}
	return evidence.Reply{State: evidence.Included, Packet: packet}
}

// courseCounts holds, for each site, the successes and courses with the findings, and then those of the whole line.
type courseCounts map[string][4]int32

var (
	leaderCounts = courseCounts{
		"osimertinib": {9, 10, 9, 10}, "platinum + pemetrexed": {2, 5, 10, 25}, "platinum + taxane": {0, 1, 6, 20},
		"pembrolizumab": {0, 0, 6, 15},
	}
	equalCounts = courseCounts{
		"platinum + pemetrexed": {3, 6, 12, 24}, "platinum + taxane": {1, 2, 10, 20}, "gemcitabine": {0, 0, 0, 1},
	}
)

const (
	outcomeParameter = "&stage=IV&line=1&endpoint=no_next_treatment_6m"
	leaderRoute      = "cancer_type=LUAD&biomarker=EGFR:L858R&qualifier=brain+metastases" + outcomeParameter
	equalRoute       = "cancer_type=LUAD&biomarker=KRAS:G12D" + outcomeParameter
)

// openStrataNetwork has 8 sites with packets, so two courses at each are too few for a rate.
func openStrataNetwork(t *testing.T, counts courseCounts, route string) (*testCoordinator, *tab) {
	replies := scenario{siteCount: 10, regionCount: 2, hasStrata: true}
	replies.countCourses = func(role profile.Role, therapy string) (successCount, courseCount int32) {
		if role == profile.RoleBorrowed {
			return counts[therapy][2], counts[therapy][3]
		}
		return counts[therapy][0], counts[therapy][1]
	}
	c := startNetwork(t, replies, definition.DefaultDefinition(), config.Network{ConsultationLevel: profile.LevelRegimen})
	return c, c.openSignedIn(auth.RoleClinician, route)
}

func (b *tab) askLinkedProfile() {
	b.t.Helper()
	b.waitForText(".criteria", "LUAD")
	b.submitForm()
}

// printPages saves the printed document, and returns its page count.
func (b *tab) printPages(name string) int {
	document := require.Value(chromedp.Run(b.ctx, chromedp.PrintToPDF(chromedp.PDFPaper(chromedp.PaperA4))))
	b.saveArtifact(name+".pdf", document)
	return len(regexp.MustCompile(`/Type\s*/Page\b`).FindAll(document, -1))
}

func TestSuggestionHasItsOptionsAndCurvesBeforeAnyDetail(t *testing.T) {
	c, b := openStrataNetwork(t, leaderCounts, leaderRoute)
	b.askLinkedProfile()
	b.waitForText(".verdict.suggestion", "Osimertinib is suggested", "better than the usual alternatives")
	b.waitForText(".option-figures thead", "With this finding", "In this line", "with or without EGFR")
	b.waitForText(".other-endpoints", "Alive at 12 months", "Osimertinib")
	b.waitForText(".option-figures .leading", "Osimertinib suggested", "≈80 patients", "median")
	b.waitForText("#answer", "Patients matched on: Non-Small Cell Lung Cancer", "differ in: brain metastases")
	b.waitUntil(`document.querySelectorAll(".curves figure").length === 2`)
	b.waitUntil(`/^Osimertinib: \d+%% at 3 months/.test(document.querySelector(".curves [role=img]").ariaLabel)`)
	b.waitUntil(`!/Patient coverage|Privacy rules|broader/i.test(document.querySelector("#answer").innerText)`)
	b.waitUntil(`(document.querySelector(".key-caveats")?.innerText ?? "").split(/\s+/).length <= %d`, answertext.MaxCaveatWordCount)
	b.checkWidths("strata-suggestion")
	require.Equal(t, b.printPages("strata-suggestion"), 1)

	for selector, expected := range map[string]string{".answer-coverage": "Patient coverage", ".method": "Privacy rules"} {
		b.evaluate(`document.querySelector("#answer h1").focus()`)
		b.pressTabUntil(selector + " > summary")
		b.typeKeys(kb.Enter)
		b.waitForText(selector, expected)
	}
	c.expectNoRequestWith("POST /v1/queries")
	c.update(func() {
		if count := strings.Count(c.requestLog.String(), "POST /v1/consultations"); len(c.records) != 1 || count == 0 {
			t.Errorf("%d requests have saved %d answers, expected one answer", count, len(c.records))
		}
	})
}

func TestFormAndListShowWhatTheConsultationWillMatch(t *testing.T) {
	const findings = "EGFR L747_A755delinsSKG; TP53 R273H"
	_, b := openStrataNetwork(t, leaderCounts, "cancer_type=LUAD"+outcomeParameter)
	b.waitForText(".criteria", "LUAD")
	b.fillInput("#finding", findings)
	b.waitForText("#finding-items", "L747_A755delinsSKG Matched as exon19del", "TP53 R273H Context")
	b.waitUntil(`!document.querySelector("#finding-items [type=checkbox]")`)
	expected := []string{"(LUAD) · EGFR exon19del · stage IV · line 1", "Compared within: Non-Small Cell Lung Cancer"}
	b.waitForText("#interpretation", expected...)
	b.submitForm()
	b.waitForText("#answer .matched", "(NSCLC) · EGFR exon19del · stage IV · line 1")
	b.checkWidths("strata-form")
	b.click(`nav a[href="#board"]`)
	b.readListText("Dx,Findings,Stage,Line\nLUAD," + findings + ",IV,1")
	b.waitForText(".board-editor", expected...)
}

func TestOptionsWithoutALeaderAreNoEscalation(t *testing.T) {
	_, b := openStrataNetwork(t, equalCounts, equalRoute)
	b.askLinkedProfile()
	b.waitForText(".verdict.options", "No therapy is shown to be better", "the options are")
	b.waitUntil(`[...document.querySelectorAll(".option-figures [data-column=with_finding]")]
		.some((cell) => cell.innerText === "≈15 patients, too few for a rate")`)
	b.waitUntil(`!/escalate|expert review|What to try next|Gemcitabine/.test(document.querySelector("#answer").innerText)`)
	b.click(".other-therapies summary")
	b.waitForText(".other-therapies", "Gemcitabine")
	b.checkWidths("strata-options")
}

func TestBoardListHasTheOptionsInItsTablePackAndExport(t *testing.T) {
	const patientCount = 3
	_, b := openStrataNetwork(t, equalCounts, "board")
	b.askList("Label,Dx,Findings,Stage,Line,Endpoint\n" + strings.Repeat("A,LUAD,KRAS G12D,IV,1,no_next_treatment_6m\n", patientCount))
	b.waitForText("#board-status", "3 of 3 patients answered")
	b.waitForText(".board-results tbody tr", "No therapy is shown to be better", "Platinum + taxane: ", "patients in this line")
	b.checkWidths("strata-board")
	require.Equal(t, b.printPages("strata-pack"), 1+patientCount)
	records := b.exportList()
	options := records[1][slices.Index(records[0], "options")]
	if !strings.Contains(options, "taxane: with this finding ~15 patients, and in this line ") {
		t.Errorf("the exported options are %q", options)
	}
}

func TestBoardRowHasTheWholeVerdictAndSaysWhomTheLineCounts(t *testing.T) {
	_, b := openStrataNetwork(t, equalCounts, "board")
	b.askList("Label,Dx,Findings,Stage,Line,Endpoint\nA,LUAD,KRAS G12D,IV,1,no_next_treatment_6m\n")
	b.waitForText(".board-results tbody tr", "No therapy is shown to be better", "with or without KRAS")
	rowVerdict := b.evaluate(`document.querySelector(".board-results a.options").parentElement.innerText`)
	b.click(".board-results a.options")
	b.waitForText(".verdict", "the options are")
	require.Equal(t, rowVerdict+".", b.evaluate(`document.querySelector(".verdict h2").innerText`))
}

func TestBoardRowAdoptsItsChangedFollowUp(t *testing.T) {
	c, b := openStrataNetwork(t, leaderCounts, "board")
	c.update(func() { c.scenario.offlineCount = 5 })
	b.askList("Label,Dx,Findings,Stage,Line,Endpoint\nA,LUAD,EGFR L858R,IV,1,no_next_treatment_6m\n")
	b.waitForText(".board", "too few sites were heard", "Follow-up pending", "Ask again")
	c.completeFollowUps()
	for range 2 {
		b.waitForText(".board-results", "Osimertinib is suggested", "≈80 patients", "Open the first answer")
		b.waitUntil(`/Osimertinib/.test(document.querySelector(".pack .option-figures")?.textContent)`)
		b.waitUntil(`document.querySelectorAll(".pack").length === 1 && !document.querySelector("#board-retry")`)
		records := b.exportList()
		for column, expected := range map[string]string{"leader": "~80 patients", "follow_up": "follow-up changed"} {
			if cell := records[1][slices.Index(records[0], column)]; !strings.Contains(cell, expected) {
				t.Errorf("the exported %s is %q, expected %q in it", column, cell, expected)
			}
		}
		b.run(chromedp.Reload())
	}
}

func TestAuditorSeesThePacketsOfEachStratum(t *testing.T) {
	c, b := openStrataNetwork(t, leaderCounts, leaderRoute)
	b.askLinkedProfile()
	b = c.openSignedIn(auth.RoleAuditor, "query="+c.listQueries()[0].ID)
	b.click("#verify")
	b.waitForText("#verification", "Verified")
	b.click("#show-packets")
	b.waitForText("#packets", "own: NSCLC · EGFR L858R", "9 / 10", "borrowed: NSCLC · stage IV", "10 / 25")
}

// By class, the courses of alectinib would suggest an ALK inhibitor, although the variant resists that drug.
func TestFollowUpHasTheVerdictOfANewConsultation(t *testing.T) {
	counts := courseCounts{"alectinib": {9, 10, 9, 10}, "alk_inhibitor": {9, 10, 9, 10}, "platinum": {2, 10, 4, 20}}
	c, b := openStrataNetwork(t, counts, "cancer_type=LUAD&biomarker=ALK:fusion&biomarker=ALK:I1171N"+outcomeParameter)
	c.update(func() { c.scenario.offlineCount = 5 })
	b.askLinkedProfile()
	b.waitForText(".verdict.escalation", "Insufficient evidence, escalate", "too few sites were heard")
	b.waitForText(".answer-coverage", "5 of 10 sites heard", "Offline")
	b.checkWidths("strata-escalation")

	c.completeFollowUps()
	b.click(".follow-up a")
	b.waitForText("#answer", "Open the first answer", "No therapy is suggested")
	const verdict = `document.querySelector(".verdict").innerText`
	followUpVerdict := b.evaluate(verdict)
	c.askAgain(b)
	require.Equal(t, b.evaluate(verdict), followUpVerdict)
	for _, query := range c.listQueries() {
		if !query.IsConsultation || !query.Profile.IsRegimenLevel() {
			t.Errorf("the query %s of %s is no consultation by regimen", query.ID, query.Profile)
		}
	}
}
