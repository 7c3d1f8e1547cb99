package history

import (
	"encoding/json"
	"fmt"
	"maps"
	"testing"

	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestCheckDuplicates(t *testing.T) {
	truth := &Truth{records: map[string]*recordSet{}}
	for site, cancerType := range map[string]string{"first": "LUAD", "copy": "LUAD", "other": "PAAD"} {
		patients := map[uint64][]cohort.Course{}
		for index := range minDuplicatePatientCount {
			patients[uint64(index)] = []cohort.Course{{CancerType: cancerType, Therapy: fmt.Sprint(index)}}
		}
		truth.records[site] = new(newRecordSet(maps.All(patients), truth.records))
	}
	for document, violation := range map[string]string{
		`{"included": [{"site": "first"}, {"site": "other"}], "refused": [{"site": "copy", "reason": "duplicate"}]}`: "",

		`{"included": [{"site": "first"}, {"site": "copy"}]}`:     "both are included",
		`{"refused": [{"site": "other", "reason": "duplicate"}]}`: "no other site has its records",
	} {
		c, answer := &checker{truth: truth, violations: NewViolations()}, &Answer{}
		require.NoError(t, json.Unmarshal([]byte(document), answer))
		c.checkDuplicates(answer)
		requireViolation(t, c.violations, violation)
	}
}
