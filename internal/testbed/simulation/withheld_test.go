package simulation

import (
	"io"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
)

// Every site withholds every small packet, and every profile is rare, so the faults meet the second requests.
func TestWrongDemandSchedules(t *testing.T) {
	run := func(seed uint64, log io.Writer) Result {
		s := &schedule{cluster: newCluster(seed, 3+int(seed%5/4), 6+int(seed%7), log)}
		s.forcedDemand = withholding.Demand{IsCommon: true, Floor: evidence.MaxWithheldBound + 1, MaxTotalBound: evidence.MaxPatientCount}
		result := s.run(seed)
		for _, node := range s.coordinators {
			result.Counts["second round trip"] += int(node.current.entry.SecondRequestQueryCount)
		}
		return result
	}
	runSchedules(t, run, (*scheduleCount+1)/2, nil, []string{"second round trip", "site budget_exhausted", "site late"})
}
