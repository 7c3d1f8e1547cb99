package main

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestEntryAfterATruncatedOneHasItsOwnLine(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, administrationLogFileName)
	require.NoError(t, os.WriteFile(path, []byte(`{"version":1,"ti`), 0o600))
	for range 2 {
		require.NoError(t, (&administrationEntry{Command: "token issue"}).appendTo(directory))
	}
	lines := strings.Split(string(require.Value(os.ReadFile(path))), "\n")
	if len(lines) != 4 || !json.Valid([]byte(lines[1])) || !json.Valid([]byte(lines[2])) {
		t.Errorf("the lines are %q, expected the truncated one and two entries", lines)
	}
}

func TestUnloggedBlockOrRevocationFails(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{authority.OperatorDirName, administrationLogFileName} { // every write to the log fails
		require.NoError(t, os.Mkdir(filepath.Join(directory, name), 0o700))
	}
	for name, isErrorExpected := range map[string]bool{"block": true, "revoke": true, "unblock": false, "issue": false} {
		isApplied := false
		command := &cobra.Command{Use: name, RunE: func(*cobra.Command, []string) error { isApplied = true; return nil }}
		command.Flags().String("dir", directory, "")
		command.SetErr(io.Discard)
		root, group := &cobra.Command{Use: rootCommand.Use}, &cobra.Command{Use: "token"}
		root.AddCommand(group)
		group.AddCommand(logAdministration(command)...)
		if err := command.RunE(command, []string{"north/a"}); !isApplied || (err != nil) != isErrorExpected {
			t.Errorf("token %s: isApplied is %t and the error %v, expected an error: %t", name, isApplied, err, isErrorExpected)
		}
	}
}
