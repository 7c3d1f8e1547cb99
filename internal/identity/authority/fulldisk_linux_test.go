package authority

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

// runWithFileSizeLimit returns the result of run, during which no file of the process can grow beyond maxBytes.
func runWithFileSizeLimit(t *testing.T, maxBytes int, run func() error) error {
	var previous syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &previous))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: uint64(maxBytes), Max: previous.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &previous)) }()
	return run()
}

func TestCommandThatDoesNotFitOnTheDiskChangesNoFile(t *testing.T) {
	// The limit would also apply to the files that `go test` has this process write.
	const childVariable = "ONCOPOOL_TEST_FILE_SIZE_LIMIT"
	if os.Getenv(childVariable) == "" {
		t.Setenv(childVariable, "1")
		if output, err := exec.Command(require.Value(os.Executable()), "-test.run", "^"+t.Name()+"$").CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	f := newFixture(t)
	f.addCoordinator("north-c1", "north")
	const maxBytes = 4096
	for index := range 30 { // The registry then exceeds maxBytes, and the network file does not.
		require.Value(f.addSite(fmt.Sprint("site-", index), "north"))
	}
	changed := config.Network{TherapiesFile: filepath.Join(t.TempDir(), "therapies"), GeneAliasesFile: filepath.Join(t.TempDir(), "aliases")}
	require.NoError(t, os.WriteFile(changed.TherapiesFile, []byte("platinum\n"), 0o600))
	require.NoError(t, os.WriteFile(changed.GeneAliasesFile, append([]byte("symbol,aliases\nEGFR,ERBB1\n"), bytes.Repeat([]byte("\n"), maxBytes)...), 0o600))
	readFiles := func() string {
		return string(require.Value(os.ReadFile(f.GetNetworkFile()))) + string(require.Value(os.ReadFile(filepath.Join(f.path, "therapies.txt"))))
	}
	expected := readFiles()
	for name, command := range map[string]func() error{
		"add-store": func() error {
			_, err := f.AddMember(NewMember{Identity: transport.Identity{Role: transport.RoleStore, Name: "store-3", Region: "north"}, Address: "store-3.invalid:7200"}, time.Hour)
			return err
		},
		"remove": func() error { return f.Remove("north-c1", nil, nil) },
		"define": func() error { return changed.CopyDefinitionFiles(f.path) },
	} {
		require.ErrorContains(t, runWithFileSizeLimit(t, maxBytes, command), "file too large")
		if actual := readFiles(); actual != expected {
			t.Fatalf("after the failed %s the files hold:\n%s\nexpected:\n%s", name, actual, expected)
		}
	}

	// A failed write of the registry can have taken effect, so the token files stay. A repeat replaces the void ones.
	tokenDirectory := t.TempDir()
	addSites := func() error {
		_, err := f.AddSites(listSites("late", "north"), tokenDirectory, time.Hour)
		return err
	}
	require.ErrorContains(t, runWithFileSizeLimit(t, maxBytes, addSites), "file too large")
	require.Value(os.Stat(getTokenPath(tokenDirectory, "late")))
	require.NoError(t, addSites())
	require.Value(f.enrol(require.Value(os.ReadFile(getTokenPath(tokenDirectory, "late"))), t.TempDir()))
}
