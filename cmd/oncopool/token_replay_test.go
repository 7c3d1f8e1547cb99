package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestReplayRepeatsUnprintableBlocksAndSkipsInvalidEntries(t *testing.T) {
	directory, store, command := t.TempDir(), kvmemory.New(), newTokenResumeCommand()
	require.NoError(t, os.WriteFile(filepath.Join(directory, administrationLogFileName), []byte(
		`{"command": "oncopool token revoke", "arguments": ["no-id"]}
		{"command": "oncopool token block", "arguments": ["north/leaver\r"]}
		{"command": "oncopool token block", "arguments": ["no-hospital"]}
		{"command": "oncopool token block", "arguments": ["north/other"]}`), 0o600))
	var messages strings.Builder
	command.SetErr(&messages)
	require.NoError(t, command.Flags().Set("dir", directory))
	require.NoError(t, replayRefusals(t.Context(), command, store))
	if blocked := require.Value(auth.ReadRegistry(t.Context(), store)).BlockedRequesters; !slices.Equal(blocked, []string{"north/leaver\r", "north/other"}) {
		t.Errorf("the blocked requesters are %q", blocked)
	}
	for _, expected := range []string{`"no-id" in administration.log`, `"no-hospital" in administration.log`} {
		if !strings.Contains(messages.String(), expected) {
			t.Errorf("the messages %q lack %s", messages.String(), expected)
		}
	}
}

func TestUnlimitedTokensOfAnEarlierReleaseAreRemembered(t *testing.T) {
	directory, store, command := t.TempDir(), kvmemory.New(), newTokenIssueCommand()
	require.NoError(t, os.WriteFile(filepath.Join(directory, administrationLogFileName), []byte(
		`{"command": "oncopool token issue", "flags": {"hospital": "north", "subject": "Former", "unlimited": "true"}}
		{"command": "oncopool token iss
		{"command": "oncopool token issue", "flags": {"hospital": "north", "subject": "service", "per-user": "true", "role": "clinician"}}
		{"command": "oncopool token issue", "flags": {"hospital": "north", "subject": "limited", "unlimited": "false"}}
		{"command": "oncopool token issue", "flags": {"hospital": "north", "subject": "auditor", "unlimited": "true", "role": "auditor"}}
		{"command": "oncopool token issue", "flags": {"hospital": "north", "subject": "refused", "unlimited": "true"}, "error": "refused"}`), 0o600))
	require.NoError(t, command.Flags().Set("dir", directory))
	require.NoError(t, replayUnlimitedRequesters(t.Context(), command, store))
	if actual := require.Value(auth.ReadRegistry(t.Context(), store)).UnlimitedRequesters; !slices.Equal(actual, []string{"north/former", "north/service"}) {
		t.Errorf("the unlimited requesters are %q, expected north/former and north/service", actual)
	}
}
