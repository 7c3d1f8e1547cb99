package faultrun

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/history"
)

func TestCheckAvailabilityExcusesOnlyUntoleratedFaults(t *testing.T) {
	faults := []FaultResult{
		{Fault: Fault{Name: "tolerated", IsTolerated: true}, Start: 10 * time.Second, End: 20 * time.Second},
		{Fault: Fault{Name: "outage"}, Start: 20 * time.Second, End: 30 * time.Second},
	}
	for name, test := range map[string]struct {
		start, end  int // seconds
		statusCode  int
		isViolation bool
	}{
		"answered in time":          {11, 14, 200, false},
		"answered late":             {11, 15, 200, true},
		"failed without any fault":  {1, 2, 503, true},
		"failed in tolerated fault": {11, 12, 503, true},
		"reached into the outage":   {19, 22, 0, false},
		"server error in an outage": {21, 22, 500, true},
	} {
		violations := history.NewViolations()
		operation := &history.Operation{Start: time.Duration(test.start) * time.Second, End: time.Duration(test.end) * time.Second, StatusCode: test.statusCode}
		checkAvailability([]*history.Operation{operation}, faults, violations)
		if err := violations.Err(); (err != nil) != test.isViolation {
			t.Errorf("%s: the violations are %v", name, err)
		}
	}
}
