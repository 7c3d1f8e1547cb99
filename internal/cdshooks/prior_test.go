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
		"second cancer":     {[]fhir.Object{order, fhir.NewCancer("skin", "Melanoma")}, "erlotinib", unreadWarning},
		"undated and open":  {[]fhir.Object{order.With("authoredOn", nil).With("status", "active")}, "erlotinib", unreadWarning},
		"recent adjuvant":   {[]fhir.Object{withReason(newPastOrder(100, "cisplatin", "completed"), "adjuvant")}, "cisplatin", unreadWarning},
		"earlier adjuvant":  {[]fhir.Object{withReason(order, "adjuvant")}, "erlotinib", omittedLabel},
		"other drug":        {[]fhir.Object{withName("examplerol")}, "examplerol", omittedLabel},
		"current treatment": {newCycles("cisplatin", 3, 3), "cisplatin", omittedLabel},
	} {
		text, _ := newFixture(t).submitCall(newCall("pemetrexed", append(test.resources, lungCancer)...))
		if !strings.Contains(text, test.name) || !strings.Contains(text, test.expectedText) || test.expectedText == omittedLabel && strings.Contains(text, unreadWarning) {
			t.Errorf("%s: got the card %s, expected %q and %q", description, text, test.name, test.expectedText)
		}
	}
}
