package cdshooks

import (
	"slices"
	"strings"
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
)

func newPastOrder(ageDayCount int, drug, status string) fhir.Object {
	return fhir.NewOrder(formatDate(ageDayCount), drug).With("id", drug+status).With("status", status)
}

func newCycles(drug string, firstAgeDayCount, lastAgeDayCount int) (doses []fhir.Object) {
	for ageDayCount := firstAgeDayCount; ageDayCount >= lastAgeDayCount; ageDayCount -= 14 {
		doses = append(doses, fhir.NewAdministration(formatDate(ageDayCount), drug))
	}
	return doses
}

func withReason(resource fhir.Object, reason string) fhir.Object {
	return resource.With("reasonCode", []fhir.Object{{"text": reason}})
}

func TestPriorTherapiesFollowTheRegimens(t *testing.T) {
	folfox := slices.Concat(newCycles("fluorouracil", 200, 30), newCycles("oxaliplatin", 200, 30))
	failed := newPastOrder(201, "oxaliplatin", "stopped").With("statusReason", fhir.Object{"text": "no response"})
	adjuvant := append(newCycles("cisplatin", 648, 500), withReason(newPastOrder(650, "cisplatin", "completed"), "adjuvant"))
	for name, test := range map[string]struct {
		selected, expected string
		resources          []fhir.Object
	}{
		"same regimen":         {"FOLFOX", "", folfox},
		"one of its drugs":     {"fluorouracil", "", folfox},
		"replaced partner":     {"FOLFIRI", "platinum", folfox},
		"failed partner":       {"fluorouracil", "platinum", append(slices.Clone(folfox), failed)},
		"open infusion order":  {"carboplatin", "platinum taxane", slices.Concat(newCycles("carboplatin", 650, 580), newCycles("docetaxel", 100, 10), []fhir.Object{newPastOrder(650, "carboplatin", "active")})},
		"replaced open order":  {"erlotinib", "egfr_inhibitor taxane", append(newCycles("docetaxel", 200, 10), newPastOrder(650, "erlotinib", "active"))},
		"renewed open order":   {"erlotinib", "", []fhir.Object{newPastOrder(650, "erlotinib", "active"), fhir.NewAdministration(formatDate(300), "erlotinib")}},
		"adjuvant order":       {"docetaxel", "", adjuvant},
		"reuse after adjuvant": {"docetaxel", "platinum", append(newCycles("cisplatin", 200, 100), adjuvant...)},
		"neoadjuvant":          {"docetaxel", "", []fhir.Object{withReason(newPastOrder(650, "cisplatin", "completed"), "neoadjuvant")}},
		"undated":              {"docetaxel", "platinum", []fhir.Object{newPastOrder(0, "cisplatin", "stopped").With("authoredOn", nil)}},
	} {
		f := newFixture(t)
		text, sent := f.submitCall(f.newTemplateCall(test.selected, append(slices.Clone(test.resources), lungCancer)...))
		if sent == nil {
			t.Fatalf("%s: got the card %s, expected a query", name, text)
		}
		therapies := slices.DeleteFunc(sent.PriorTherapies, func(name string) bool {
			return !slices.Contains([]string{"egfr_inhibitor", "fluoropyrimidine", "platinum", "taxane"}, name)
		})
		if strings.Join(therapies, " ") != test.expected || strings.Contains(text, unreadWarning) {
			t.Errorf("%s: got the prior therapies %q and the card %s, expected %q and no warning", name, therapies, text, test.expected)
		}
	}
}

func TestCardNamesEachMedicationThatIsNoPriorTherapy(t *testing.T) {
	const reviewSummary, omittedLabel = "Review the tumor profile", "Not counted as prior therapies"
	order := newPastOrder(400, "erlotinib", "stopped").With("meta", nil)
	withName := func(name string) fhir.Object {
		return order.With("medicationCodeableConcept", fhir.Object{"text": name})
	}
	for description, test := range map[string]struct {
		resources          []fhir.Object
		name, expectedText string
	}{
		"unknown word":      {[]fhir.Object{withName("erlotinib specialty pharmacy")}, "specialty", reviewSummary},
		"abbreviation":      {[]fhir.Object{withName("OSIMERT 80MG TAB")}, "OSIMERT", unreadWarning},
		"code":              {[]fhir.Object{order.With("medicationCodeableConcept", fhir.NewConcept("1721560", ""))}, "1721560", unreadWarning},
		"absent reason":     {[]fhir.Object{order.With("reasonReference", fhir.NewReferences("Condition/visit"))}, "erlotinib", unreadWarning},
		"complication":      {[]fhir.Object{order.With("reasonCode", []fhir.Object{{"text": "Pneumonia"}})}, "erlotinib", unreadWarning},
		"other indication":  {[]fhir.Object{withReason(withName("rituximab"), "Rheumatoid arthritis")}, "rituximab", omittedLabel},
		"second cancer":     {[]fhir.Object{order, fhir.NewCancer("skin", "Melanoma")}, "erlotinib", unreadWarning},
		"undated and open":  {[]fhir.Object{order.With("authoredOn", nil).With("status", "active")}, "erlotinib", unreadWarning},
		"recent adjuvant":   {[]fhir.Object{withReason(newPastOrder(100, "cisplatin", "completed"), "adjuvant")}, "cisplatin", unreadWarning},
		"earlier adjuvant":  {[]fhir.Object{withReason(order, "adjuvant")}, "erlotinib", omittedLabel},
		"other drug":        {[]fhir.Object{withName("examplerol")}, "examplerol", omittedLabel},
		"canceled order":    {[]fhir.Object{order.With("status", "cancelled")}, "erlotinib", omittedLabel},
		"ended plan":        {[]fhir.Object{order.With("intent", "plan")}, "erlotinib", unreadWarning},
		"reported plan":     {[]fhir.Object{order.With("intent", "plan").With("reportedBoolean", true)}, "egfr", "Prior therapies"},
		"current treatment": {newCycles("cisplatin", 3, 3), "cisplatin", omittedLabel},
	} {
		text, _ := newFixture(t).submitCall(newCall("pemetrexed", append(test.resources, lungCancer)...))
		if !strings.Contains(text, test.name) || !strings.Contains(text, test.expectedText) || test.expectedText == omittedLabel && strings.Contains(text, unreadWarning) {
			t.Errorf("%s: got the card %s, expected %q and %q", description, text, test.name, test.expectedText)
		}
	}
}

func TestReplacedOrProgressingDrugIsNoCurrentRegimen(t *testing.T) {
	erlotinib := newPastOrder(300, "erlotinib", "active")
	ended := erlotinib.With("status", "stopped").With("dosageInstruction", []fhir.Object{{"timing": fhir.Object{"repeat": fhir.Object{
		"boundsPeriod": fhir.Object{"start": formatDate(300), "end": formatDate(35)}}}}})
	expired := erlotinib.With("status", "completed").With("dispenseRequest", fhir.Object{"numberOfRepeatsAllowed": 11,
		"expectedSupplyDuration": fhir.Object{"value": 30, "code": "d"}, "validityPeriod": fhir.Object{"end": formatDate(100)}})
	stopped := newPastOrder(40, "erlotinib", "stopped").With("statusReason", fhir.Object{"text": "Disease progression"})
	firstCycle, folfox := newCycles("carboplatin", 21, 21), slices.Concat(newCycles("fluorouracil", 196, 14), newCycles("oxaliplatin", 196, 28))
	for name, test := range map[string]struct {
		selected, drug      string
		resources           []fhir.Object
		isPrior, hasWarning bool
	}{
		"second cycle":            {"carboplatin", "egfr_inhibitor", append(firstCycle, ended), true, false},
		"second cycle of FOLFIRI": {"FOLFIRI", "platinum", append(newCycles("irinotecan", 14, 14), folfox...), true, false},
		"added drug":              {"bevacizumab", "platinum", append(newCycles("bevacizumab", 28, 14), folfox...), false, false},
		"open order":              {"carboplatin", "egfr_inhibitor", append(firstCycle, erlotinib), false, true},
		"expired prescription":    {"carboplatin", "egfr_inhibitor", append(newCycles("carboplatin", 63, 7), expired), true, false},
		"stop reason":             {"erlotinib", "egfr_inhibitor", []fhir.Object{stopped}, true, false},
		"progression":             {"erlotinib", "egfr_inhibitor", []fhir.Object{erlotinib, fhir.NewDiseaseStatus(formatDate(7), "Progressive disease")}, true, false},
		"baseline progression":    {"erlotinib", "egfr_inhibitor", []fhir.Object{erlotinib, fhir.NewDiseaseStatus(formatDate(295), "Progressive disease")}, false, false},
		"unread status":           {"erlotinib", "egfr_inhibitor", []fhir.Object{erlotinib, fhir.NewDiseaseStatus(formatDate(7), "Patient's condition worsened")}, false, true},
		"no disease":              {"erlotinib", "egfr_inhibitor", []fhir.Object{erlotinib, fhir.NewDiseaseStatus(formatDate(7), "No evidence of disease")}, false, false},
		"improvement":             {"erlotinib", "egfr_inhibitor", []fhir.Object{erlotinib, fhir.NewDiseaseStatus(formatDate(7), "Patient's condition improved")}, false, false},
	} {
		text, sent := newFixture(t).submitCall(newCall(test.selected, append(slices.Clone(test.resources), lungCancer)...))
		if sent == nil || slices.Contains(sent.PriorTherapies, test.drug) != test.isPrior || strings.Contains(text, unreadWarning) != test.hasWarning {
			t.Errorf("%s: got the profile %#v and the card %s, expected %+v", name, sent, text, []bool{test.isPrior, test.hasWarning})
		}
	}
}

func TestUnselectedDraftOrderBelongsToTheRegimen(t *testing.T) {
	call := newCall("fluorouracil", slices.Concat(newCycles("fluorouracil", 196, 14), newCycles("oxaliplatin", 196, 14), []fhir.Object{lungCancer})...)
	call["context"].(fhir.Object)["draftOrders"] = fhir.NewBundle(newPastOrder(0, "irinotecan", "draft"), newPastOrder(0, "fluorouracil", "draft").With("id", "order"))
	if text, sent := newFixture(t).submitCall(call); sent == nil || !slices.Contains(sent.PriorTherapies, "platinum") {
		t.Errorf("got the profile %#v and the card %s, expected platinum as a prior therapy", sent, text)
	}
}

func TestDraftOrderWithAnotherUseReplacesNoPartner(t *testing.T) {
	call := newCall("pemetrexed", slices.Concat(newCycles("pemetrexed", 70, 14), newCycles("carboplatin", 70, 14), []fhir.Object{lungCancer})...)
	call["context"].(fhir.Object)["draftOrders"] = fhir.NewBundle(newPastOrder(0, "megestrol", "draft"), newPastOrder(0, "pemetrexed", "draft").With("id", "order"))
	if text, sent := newFixture(t).submitCall(call); sent == nil || len(sent.PriorTherapies) > 0 {
		t.Errorf("got the profile %#v and the card %s, expected no prior therapy", sent, text)
	}
}

func TestUnrelatedDraftOrderReplacesNoPartner(t *testing.T) {
	arthritis, draft := fhir.NewProblem("M06.9", "").With("id", "arthritis"), newPastOrder(0, "cyclophosphamide", "draft")
	for name, test := range map[string]struct {
		draft           fhir.Object
		replacesPartner bool
	}{
		"cancer as the reason": {withReason(draft, "Lung adenocarcinoma"), true},
		"unknown reason":       {withReason(draft, "protocol zq"), true},
		"complication":         {withReason(newPastOrder(0, "docetaxel", "draft"), "Pneumonia"), true},
		"topical route":        {draft.With("dosageInstruction", []fhir.Object{{"route": fhir.Object{"text": "topical"}}}), false},
		"another disease":      {withReason(draft, "Rheumatoid arthritis"), false},
		"another Condition":    {draft.With("reasonReference", []fhir.Object{{"reference": "Condition/arthritis"}}), false},
		"canceled":             {withReason(draft, "Adjuvant").With("status", "cancelled"), false},
	} {
		call := newCall("pemetrexed", slices.Concat(newCycles("pemetrexed", 70, 14), newCycles("carboplatin", 70, 14), []fhir.Object{lungCancer, arthritis})...)
		call["context"].(fhir.Object)["draftOrders"] = fhir.NewBundle(test.draft, newPastOrder(0, "pemetrexed", "draft").With("id", "order"))
		if text, sent := newFixture(t).submitCall(call); sent == nil || (len(sent.PriorTherapies) > 0) != test.replacesPartner || slices.Contains(sent.Qualifiers, "adjuvant") {
			t.Errorf("%s: got the profile %#v and the card %s", name, sent, text)
		}
	}
}

func TestContinuedRegimenIsNoPriorTherapy(t *testing.T) {
	osimertinib := newPastOrder(400, "osimertinib", "active")
	depots := slices.Concat(newCycles("goserelin", 182, 182), newCycles("goserelin", 91, 91), []fhir.Object{newPastOrder(182, "letrozole", "active")})
	for name, test := range map[string]struct {
		selected, cancer string
		resources        []fhir.Object
		hasPrior         bool
	}{
		"partner for over a year": {"osimertinib", "Lung adenocarcinoma", append(newCycles("pemetrexed", 400, 14), osimertinib), false},
		"drug for the appetite":   {"osimertinib", "Lung adenocarcinoma", []fhir.Object{osimertinib, newPastOrder(200, "megestrol", "active")}, false},
		"six-week cycle": {"lenvatinib", "Lung adenocarcinoma", slices.Concat(newCycles("pembrolizumab", 77, 77), newCycles("pembrolizumab", 35, 35),
			[]fhir.Object{newPastOrder(77, "lenvatinib", "active")}), false},
		"successor": {"pemetrexed", "Lung adenocarcinoma", append(newCycles("pemetrexed", 200, 14), osimertinib), true},
		"depot":     {"goserelin", "Breast invasive ductal carcinoma", depots, false},
		"depot beside quarterly orders": {"leuprolide", "Prostate adenocarcinoma", slices.Concat(newCycles("leuprolide", 174, 174), newCycles("leuprolide", 84, 84),
			[]fhir.Object{newPastOrder(170, "abiraterone", "completed").With("id", "first"), newPastOrder(80, "abiraterone", "completed")}), false},
		"between two depots":      {"letrozole", "Breast invasive ductal carcinoma", depots, false},
		"new drug beside a depot": {"capecitabine", "Breast invasive ductal carcinoma", depots, true},
	} {
		text, sent := newFixture(t).submitCall(newCall(test.selected, append(slices.Clone(test.resources), fhir.NewCancer("cancer", test.cancer))...))
		if sent == nil || (len(sent.PriorTherapies) > 0) != test.hasPrior || strings.Contains(text, unreadWarning) {
			t.Errorf("%s: got the profile %#v and the card %s", name, sent, text)
		}
	}
}

func TestFailedPlatinumOutdatesPlatinumSensitivity(t *testing.T) {
	cancer, order := fhir.NewCancer("cancer", "Platinum-sensitive high-grade serous ovarian cancer"), newPastOrder(300, "carboplatin", "stopped")
	for isSensitive, resource := range map[bool]fhir.Object{true: order, false: order.With("statusReason", fhir.Object{"text": "Disease progression"})} {
		text, sent := newFixture(t).submitCall(newCall("gemcitabine", cancer, resource))
		if sent == nil || slices.Contains(sent.Qualifiers, platinumSensitivityTerm) != isSensitive || strings.Contains(text, unreadWarning) == isSensitive {
			t.Errorf("got the profile %#v and the card %s, expected isSensitive %t", sent, text, isSensitive)
		}
	}
}
