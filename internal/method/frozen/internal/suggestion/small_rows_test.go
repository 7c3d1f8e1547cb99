package suggestion

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
)

// newSitesWithSmallRow returns siteCount sites with largeRows, of which courseCount also have one course of therapy.
func newSitesWithSmallRow(siteCount int, largeRows, therapy string, successCount, courseCount int) []evidence.SiteResult {
	return slices.Concat(
		newIncluded(successCount, fmt.Sprintf("%s, %s 1/1", largeRows, therapy)),
		newIncluded(courseCount-successCount, fmt.Sprintf("%s, %s 0/1", largeRows, therapy)),
		newIncluded(siteCount-courseCount, largeRows))
}

func decideByVersion(methodVersion int, endpoint string, assessments assessmentsByName, sites []evidence.SiteResult) testDecision {
	inputs := newInputs(endpoint, assessments, sites)
	inputs.MethodVersion = methodVersion
	return decideInputs(inputs)
}

func TestSmallRowsNeitherDisplaceNorVetoALargeOne(t *testing.T) {
	const largeRows = "a 16/30, b 9/30"
	objection := assessmentsByName{"c": {Standing: standingEligible, Objection: "it needs a result"}}
	for name, test := range map[string]struct {
		endpoint               string
		assessments            assessmentsByName
		sites                  []evidence.SiteResult
		expected, fromVersion4 string
	}{
		"two rows of 5 of 5 beside 12 of 30": {
			sites: slices.Concat(newIncluded(5, "a 1/1, b 1/1, c 2/5"), newIncluded(1, "c 2/5")), expected: "no_clear_benefit", fromVersion4: "a b",
		},
		"12 of 14 and 8 of 18": {
			sites: slices.Concat(newIncluded(8, largeRows+", c 1/1, d 1/1"), newIncluded(4, largeRows+", c 1/1, d 0/1"),
				newIncluded(2, largeRows+", c 0/1, d 0/1"), newIncluded(4, largeRows+", d 0/1")),
			expected: "c a", fromVersion4: "c",
		},
		"12 of 15": {sites: newSitesWithSmallRow(20, largeRows, "c", 12, 15), expected: "c a", fromVersion4: "c"},
		"12 of 15 with a required therapy": {
			assessments: assessmentsByName{"c": {Standing: standingEligible, RequiredFor: "GENE"}},
			sites:       newSitesWithSmallRow(20, largeRows, "c", 12, 15), expected: "c", fromVersion4: "c",
		},
		"18 of 19 leads alone":      {sites: newSitesWithSmallRow(20, largeRows, "c", 18, 19), expected: "c", fromVersion4: "c"},
		"7 of 11 with an objection": {assessments: objection, sites: newSitesWithSmallRow(20, largeRows, "c", 7, 11), expected: "a", fromVersion4: "no_clear_benefit"},
		"16 of 30 with an objection": {
			assessments: objection, sites: newSitesWithSmallRow(30, largeRows, "c", 16, 30), expected: "a", fromVersion4: "no_clear_benefit",
		},
		"10 of 11 with an objection": {
			assessments: objection, sites: newSitesWithSmallRow(20, largeRows, "c", 10, 11), expected: "no_clear_benefit", fromVersion4: "no_clear_benefit",
		},
		"7 of 11 that did worse at 6 months": {
			endpoint: survivalEndpoint, sites: setEarlier(newSitesWithSmallRow(20, largeRows, "c", 7, 11), largeRows+", c 0/1"),
			expected: "a", fromVersion4: "no_clear_benefit",
		},
		"4 of 7 at one site": {
			sites:    slices.Concat(newIncluded(19, largeRows), newIncluded(1, largeRows+", c 4/7")),
			expected: "a c:single_site_therapy", fromVersion4: "no_clear_benefit c:single_site_therapy",
		},
	} {
		for methodVersion, expected := range map[int]string{MethodVersion5: test.expected, MethodVersion4: test.fromVersion4} {
			if actual := summarize(decideByVersion(methodVersion, test.endpoint, test.assessments, test.sites)); actual != expected {
				t.Errorf("%s, method %d: decision = %q, expected %q", name, methodVersion, actual, expected)
			}
		}
	}
}

func TestVetoSaysThatOnlyTheFirstMemberLeads(t *testing.T) {
	objection := assessmentsByName{"c": {Standing: standingEligible, Objection: "it needs a result"}}
	headline := decide("", objection, newIncluded(10, "a 17/30, b 6/30, c 16/30")).headline
	if !strings.Contains(headline, "c is among the leading therapies, but it needs a result") {
		t.Errorf("headline = %q, expected it to name c as a later member", headline)
	}
}
