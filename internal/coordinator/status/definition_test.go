package status

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/client"
)

func TestSwitchWaitsForOnlineSitesAndMostPatients(t *testing.T) {
	prepared := slices.Repeat([]client.SiteStatus{{Online: true, Prepared: true, PatientBound: 100}}, 19)
	for name, test := range map[string]struct {
		others   []client.SiteStatus
		expected bool
	}{
		"a small offline site": {[]client.SiteStatus{{PatientBound: 100}}, true},
		"a large paused site":  {[]client.SiteStatus{{Online: true, Paused: true, PatientBound: 1000}}, true},
		"a small online site":  {[]client.SiteStatus{{Online: true, PatientBound: 4}}, false},
		"a large offline site": {[]client.SiteStatus{{PatientBound: 1000}}, false},
		"three offline sites":  {make([]client.SiteStatus, 3), false},
	} {
		if progress := MeasurePreparation(slices.Concat(prepared, test.others)); progress.IsSufficient() != test.expected {
			t.Errorf("%s: IsSufficient is not %v at %v", name, test.expected, progress)
		}
	}
}
