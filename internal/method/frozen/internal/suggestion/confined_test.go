package suggestion

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// newStratified returns count sites with the given strata, each as for newDistinct or newPacket. A prefix like "LUNG: " also makes it a block.
func newStratified(count int, strata ...string) []evidence.SiteResult {
	sites := make([]evidence.SiteResult, count)
	for index := range sites {
		total := newPacket("a 0/1")
		total.PatientCount, total.NonResponders[0] = 0, 0
		for _, stratum := range strata {
			stratum = strings.ReplaceAll(stratum, "%d", fmt.Sprint(40+index))
			cancerType, cohorts, isBlock := strings.Cut(stratum, ": ")
			if !isBlock {
				cohorts = stratum
			}
			part := newPacket(cohorts)
			total.PatientCount += part.PatientCount
			for therapy := range testTherapies {
				total.Responders[therapy] += part.Responders[therapy]
				total.NonResponders[therapy] += part.NonResponders[therapy]
				total.Excess[therapy] += part.Excess[therapy]
				total.Overlap[therapy] += part.Overlap[therapy]
			}
			if isBlock {
				total.Blocks = append(total.Blocks, evidence.Block{CancerType: cancerType, Packet: part})
			}
		}
		sites[index].Reply = evidence.Reply{State: evidence.Included, Packet: total}
	}
	return sites
}

func TestTherapyOfFewStrataHasNoClearLead(t *testing.T) {
	const confinedText = "a was given in only some of the stages"
	for _, test := range []struct {
		name       string
		sites      []evidence.SiteResult
		isConfined bool
	}{
		{"a tenth of the patients", newStratified(24, "a 9/10, b 3/10", "b 40/130, c 12/%d"), true},
		{"a third of the patients", newStratified(24, "a 30/40, b 12/40", "b 36/120, c 12/%d"), true},
		{"one other therapy", newStratified(24, "a 18/20, b 6/20", "b 40/130", "b 14/%d"), true},
		{"no other therapy in its stratum", newStratified(24, "a 19/20", "b 20/130, c 6/%d"), true},
		{"small sites", newStratified(200, "a 3/3, b 0/1", "b 3/9, c 2/7"), true},
		{"every stratum", newStratified(24, "a 9/10, b 3/10", "a 27/30, b 40/130, c 12/%d"), false},
		{"few courses in every stratum", newStratified(24, "a 4/4, b 20/60, c 6/20", "a 5/6, b 30/90, c 12/%d"), false},
	} {
		d := decide("response", nil, test.sites)
		isUnqualified := len(d.Ranking) > 0 && !strings.Contains(d.headline, confinedText)
		if isClear := d.Separation == document.SeparationClear; isClear == test.isConfined || isUnqualified == test.isConfined && d.equalPacketCount == 0 {
			t.Errorf("%s: separation = %q with the headline %q; expected a confined therapy: %t", test.name, d.Separation, d.headline, test.isConfined)
		}
	}
}

func TestIntervalOfAConfinedTherapyAllowsForNoBenefitElsewhere(t *testing.T) {
	d := decide("response", nil, newStratified(24, "a 6/10, b 4/10", "b 52/130, c 10/%d"))
	if leading := d.ListLeadingSet(); !slices.Contains(leading, "b") {
		t.Fatalf("leading set = %v, expected it to hold b, the best therapy of 90%% of the patients", leading)
	}
	if row := d.Ranking[slices.Index(d.ListLeadingSet(), "a")]; row.Lower > 0.4 {
		t.Errorf("a has the lower limit %v, expected at most 0.4", row.Lower)
	}
}

func TestTherapyNeedsEvidenceInThePatientsCancerType(t *testing.T) {
	const lung = "LUNG: a 32/40, b 16/40, c 4/%d"
	withoutA := newStratified(12, lung, "OWN: b 8/20, c 2/20")
	withoutBlock := newStratified(12, lung, "b 1/2, c 0/2")
	for _, test := range []struct {
		name                   string
		spansTissues           bool
		assessments            assessmentsByName
		sites                  []evidence.SiteResult
		expected, expectedText string
	}{
		{"given in the own type", true, nil, newStratified(12, lung, "OWN: a 8/10, b 8/20, c 2/20"), "a", "estimated for OWN"},
		{"another tissue", true, nil, withoutA, "b a:other_cancer", ""},
		{"another subtype", false, nil, withoutA, "b a", ""},
		{"targeted in another tissue", true, assessmentsByName{"a": targeted}, withoutA, "a", ""},
		{"a missing site may give it", true, nil, slices.Concat(withoutA, newOffline(16)), "b a:other_cancer flagged", ""},
		{"a missing site is too small for a block", true, nil, slices.Concat(newStratified(130, lung, "OWN: b 8/20, c 2/20"), newOffline(8)), "b a:other_cancer", ""},
		{"rare subtype", false, nil, withoutBlock, "a", "too few of these patients have the cancer type OWN"},
		{"rare subtype, and a therapy of a small one", false, nil, newStratified(12, "LUAD: b 32/80, c 4/%d", "LUSC: a 8/10, b 4/10"), "b a", ""},
		{"rare tissue", true, nil, withoutBlock, "no_clear_benefit a:other_cancer b:other_cancer c:other_cancer", ""},
		{"rare tissue with a targeted therapy", true, assessmentsByName{"a": targeted}, withoutBlock, "a b:other_cancer c:other_cancer", "too few of these patients have the cancer type OWN"},
	} {
		inputs := newInputs("response", test.assessments, test.sites)
		inputs.PatientBlock, inputs.SpansTissues = "OWN", test.spansTissues
		d := decideInputs(inputs)
		if actual := summarize(d); actual != test.expected || !strings.Contains(d.headline, test.expectedText) {
			t.Errorf("%s: decision = %q with the headline %q, expected %q with %q", test.name, actual, d.headline, test.expected, test.expectedText)
		}
		if isBorrowed := test.expected[0] == 'a' && test.name != "given in the own type"; isBorrowed && d.Separation == document.SeparationClear {
			t.Errorf("%s: a has a clear lead without a course in the patient's cancer type", test.name)
		}
	}
}
