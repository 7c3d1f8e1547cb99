package suggestion

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestCommonAndFarBetterTherapyAsksForItsTarget(t *testing.T) {
	const cause = "many matching patients did better with c, so enter the result for its target GENE"
	for _, test := range []struct {
		cohorts    string
		rival      Assessment
		isExpected bool
	}{
		{"a 20/%d, b 4/40, c 27/30", offTarget, true},
		{"a 20/%d, b 4/40, c 9/10", offTarget, false},
		{"a 20/%d, b 4/40, c 14/30", offTarget, false},
		{"a 20/%d, b 4/40, c 27/30", Assessment{Standing: standingOffTarget}, false},
	} {
		d := decide("response", assessmentsByName{"c": test.rival}, newDistinct(8, test.cohorts))
		if strings.Contains(d.headline, cause) != test.isExpected || (len(d.Ranking) == 0) != test.isExpected {
			t.Errorf("%+v: the headline is %q", test, d.headline)
		}
	}
}

func TestHeadlineRepeatsTheCautionOfAMember(t *testing.T) {
	sites := newDistinct(8, "a 30/%d, b 4/40")
	warnings := []document.Warning{{Code: warningCaution, Therapy: "a", Message: "Caution for a."}, {Code: warningCaution, Therapy: "b", Message: "Caution for b."}}
	headline := decide("response", nil, sites).formatHeadline(&document.Query{Sites: sites, Therapies: testTherapies, Warnings: warnings})
	require.Equal(t, strings.Contains(headline, "Caution for a.") && !strings.Contains(headline, "Caution for b."), true)
}
