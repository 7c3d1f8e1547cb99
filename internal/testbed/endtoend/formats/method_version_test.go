package formats

import (
	"fmt"
	"testing"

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
