package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected %q", err, expected)
	}
}

func TestMistypedSubcommandFails(t *testing.T) {
	for arguments, expected := range map[string]string{
		"site":                          "",
		"site pause":                    "",
		"site pasue":                    "did you mean pause?",
		"site pasue --config node.toml": "did you mean pause?",
		"site halt":                     "see `oncopool site --help`",
	} {
		root, group := &cobra.Command{Use: "oncopool"}, &cobra.Command{Use: "site"}
		group.AddCommand(&cobra.Command{Use: "pause", Run: func(*cobra.Command, []string) {}})
		root.AddCommand(group)
		rejectUnknownSubcommands(root)
		_, err := runClientCommand(root, strings.Fields(arguments)...)
		requireErrorText(t, err, expected)
	}
}

func TestRootIsRefusedAnotherUsersDirectory(t *testing.T) {
	directory := t.TempDir()
	requireErrorText(t, node.CheckOwner(directory), "")
	requireErrorText(t, node.CheckOwner(filepath.Join(directory, "absent")), "")
	if os.Geteuid() == 0 && os.Chown(directory, 1000, 1000) == nil {
		_, err := openAuthority(directory)
		requireErrorText(t, err, "belongs to user id 1000")
	}
}

func TestEnrolmentTokenIsNotTakenForAnAPIToken(t *testing.T) {
	t.Setenv(tokenVariable, "-----BEGIN ONCOPOOL ENROLMENT TOKEN-----\nAAAA\n-----END ONCOPOOL ENROLMENT TOKEN-----")
	_, err := runClientCommand(newGetCommand(), "--url", "http://127.0.0.1:1", "q")
	requireErrorText(t, err, "oncopool token issue")
}

func writeSiteConfig(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "node.toml")
	if err := config.WriteFile(path, &config.Site{Floor: config.MinFloor, SecretFile: "secret", Node: config.Node{
		Version: config.FormatVersion, Name: "s", Region: "r", NetworkFile: "n", CredentialsDir: "c", DataDir: "d", AdminAddress: "127.0.0.1:0",
	}}); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAuditWarnsWhenOnlyGapRowsMatch(t *testing.T) {
	path := writeSiteConfig(t)
	require.NoError(t, require.Value(config.LoadSite(path)).CreateSecret())
	var warnings strings.Builder
	siteCommand.SetErr(&warnings)
	output := require.Value(runClientCommand(siteCommand, "audit", "--config", path, "--since=", "--until=", "--requester", "misspelled"))
	if !strings.Contains(output, ",gap,") || !strings.Contains(warnings.String(), "no row matches") {
		t.Errorf("got the rows %q and the warnings %q, expected a gap row and a warning", output, &warnings)
	}
}

func TestAuditRefusesAnEmptyPeriod(t *testing.T) {
	_, err := runClientCommand(siteCommand, "audit", "--config", writeSiteConfig(t), "--since", "2026-03-02", "--until", "2026-03-01")
	requireErrorText(t, err, "is empty")
}

func TestCDSHooksOverTLSNeedsABaseURL(t *testing.T) {
	_, err := runClientCommand(rootCommand, strings.Fields("cds-hooks --issuer i --jwks j --mapping m --tls-certificate c --tls-key k")...)
	requireErrorText(t, err, "needs --base-url")
}
