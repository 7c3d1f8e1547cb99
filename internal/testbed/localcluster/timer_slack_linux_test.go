package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestNodeHasTheTimerSlackOfItsSystemdUnit(t *testing.T) {
	for _, role := range []string{manifest.RoleSite, manifest.RoleCoordinator, manifest.RoleStore} {
		var output strings.Builder
		command, slack := exec.Command("cat", "/proc/self/timerslack_ns"), getTimerSlack(role)
		command.Stdout = &output
		require.NoError(t, startChild(command, nil, slack))
		require.NoError(t, command.Wait())
		require.Equal(t, output.String(), fmt.Sprintln(slack.Nanoseconds()))
		unit := require.Value(os.ReadFile("../../../deploy/systemd/oncopool-" + role + ".service"))
		if setting := fmt.Sprintf("TimerSlackNSec=%v\n", slack); !strings.Contains(string(unit), setting) {
			t.Errorf("the unit of a %s lacks %q", role, setting)
		}
	}
}
