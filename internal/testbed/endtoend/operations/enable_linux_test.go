package operations

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// runAtTerminal runs commandLine with a pseudoterminal as its standard input and error. It returns what the terminal showed.
func runAtTerminal(s *harness.Shell, commandLine, input string) (string, error) {
	controller := require.Value(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))
	defer controller.Close()
	require.NoError(s.T, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number := require.Value(unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN))
	terminal := require.Value(os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0))
	require.Value(controller.WriteString(input))
	command := s.NewCommand(commandLine)
	command.Stdin, command.Stderr = terminal, terminal
	err := command.Run()
	terminal.Close()
	var output strings.Builder
	_, _ = controller.WriteTo(&output) // the read after the last byte fails with EIO
	return output.String(), err
}

func TestEnableAsksOnceAtATerminalAndNeverInAScript(t *testing.T) {
	s := harness.NewShell(t)
	configFlag := " --config " + harness.StartCluster(t, harness.NewSmallOptions()).Manifest.ListNodes(manifest.RoleSite)[0].ConfigFile
	expectOutput := func(arguments, expected string) {
		t.Helper()
		if output := s.Run("site " + arguments + configFlag); !strings.Contains(output, expected) {
			t.Fatalf("site %s: expected %q in:\n%s", arguments, expected, output)
		}
	}
	expectOutput("enable", "25 points for each patient that an import adds (not confirmed")
	for _, step := range []struct {
		input, expectedMode string
		isAsked             bool
	}{{"\n", "paused", true}, {"Y\n", "enabled", true}, {"n\n", "enabled", false}} {
		expectOutput("pause", "paused")
		output, err := runAtTerminal(s, "site enable"+configFlag, step.input)
		if (err == nil) != (step.expectedMode == "enabled") || strings.Contains(output, "rises by 25 points") != step.isAsked {
			t.Fatalf("%+v: got %v and:\n%s", step, err, output)
		}
		expectOutput("status --json", fmt.Sprintf(`"mode":%q`, step.expectedMode))
	}
	expectOutput("audit", "mode enabled; growth of the limit confirmed")
	expectOutput("enable --limit 5000 --yearly-allowance 700", "of 5700 points")
	expectOutput("budget", "700 points a year, next in 365 days")
	expectOutput("deny North/Ada", "north/ada")
}
