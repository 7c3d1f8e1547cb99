package formats

import (
	"fmt"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
)

// Coordinators of the previous release must be able to read every answer until the network's version is raised.
func TestUpgradedNetworkChangesItsMethodWithItsVersion(t *testing.T) {
	forEachEarlierFixture(t, func(s *harness.Shell, _ *expectedState) {
		s.StartClusterUp("")
		hasMethodVersion := func(expected int) bool {
			return fmt.Sprint(s.SubmitQuery("--cancer-type LUAD").Method["version"]) == fmt.Sprint(expected)
		}
		if !hasMethodVersion(answer.MethodVersion5) {
			s.T.Fatalf("an answer before raise-version does not have method version %d", answer.MethodVersion5)
		}
		s.WaitForOutput("network raise-version --dir cluster", "version is 6")
		if !harness.PollUntil(func() bool { return hasMethodVersion(answer.MethodVersion) }) {
			s.T.Errorf("no answer after raise-version has method version %d", answer.MethodVersion)
		}
	})
}

// A coordinator of the previous release cannot read a record of method 6, and no site of it can answer several strata.
func TestConsultationChangesItsMethodWithTheVersion(t *testing.T) {
	forEachFixture(t, func(s *harness.Shell, expected *expectedState) {
		if expected.NetworkVersion != 5 {
			s.T.Skip("the fixture has another network version than 5")
		}
		s.StartClusterUp("")
		const flags = "--cluster cluster --cancer-type LUAD --biomarker EGFR:L747_A755delinsSKG --line 2"
		const readEarlier = "get --cluster cluster --all --json earlier"
		s.RunConsultation("--query-id earlier " + flags)
		earlier := s.Run(readEarlier)
		if strings.Contains(earlier, `"strata"`) || !strings.Contains(earlier, `"earlier:`) {
			s.T.Fatalf("a consultation before raise-version is no series of queries:\n%s", earlier)
		}
		s.WaitForOutput("network raise-version --dir cluster", "version is 6")
		var later client.Answer
		if !harness.PollUntil(func() bool {
			later = s.RunConsultation(flags)
			return len(later.Strata) > 1
		}) {
			s.T.Fatalf("no consultation after raise-version has strata: %+v", later)
		}
		s.RequireEqual("the method version", fmt.Sprint(later.Method["version"]), "6")
		s.Run("verify --cluster cluster " + later.QueryID)
		s.RunConsultation("--query-id earlier " + flags)
		s.RequireEqual("the earlier consultation", s.Run(readEarlier), earlier)
	})
}
