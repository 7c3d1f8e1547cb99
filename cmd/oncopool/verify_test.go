package main

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// No site signs rules_version, so a forger can name a definition that the auditor does not have.
func TestVerifyFailsUnderAnotherDefinitionThanTheAuditorsFiles(t *testing.T) {
	directory, therapies := t.TempDir(), []byte("platinum\ntaxane\n")
	network := require.Value(definition.Parse(definition.Files{therapies}, definition.Paths{}, ""))
	p := profile.Profile{CancerType: "LUAD", Endpoint: profile.EndpointResponse}
	inputs := &answer.Inputs{
		QueryID: "query", Profile: p, Therapies: network.Therapies, PatientBlock: network.Vocabulary.FindPatientBlock(p),
		Sites: []evidence.SiteResult{{Name: "site", Reply: evidence.Reply{State: evidence.Abstained}}},
	}
	record := answer.NewRecord(inputs, answer.Decide(inputs), "complete")
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	documentArguments := []string{"--answer", writeFile("answer.json", record.AnswerJSON()), "--packets", writeFile("packets.json", record.PacketsJSON())}
	runVerify := func(arguments ...string) error {
		command := newVerifyCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(append(arguments, documentArguments...))
		return command.ExecuteContext(t.Context())
	}
	require.NoError(t, runVerify()) // The two documents suffice to recompute an honest answer.
	require.Equal(t, errors.Is(runVerify("--therapies", writeFile("other.txt", bytes.ToUpper(therapies))), answer.ErrOtherDefinition), true)
	require.NoError(t, runVerify("--therapies", writeFile("therapies.txt", therapies)))
}
