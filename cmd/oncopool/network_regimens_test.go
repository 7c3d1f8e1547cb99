package main

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/regimen"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestRegisteredRegimensCommandPrintsTheLists(t *testing.T) {
	command, _, err := rootCommand.Find([]string{"network", "regimens"})
	require.NoError(t, err)
	var output strings.Builder
	command.SetOut(&output)
	defer command.SetOut(nil)
	require.NoError(t, command.RunE(command, nil))
	require.Equal(t, output.String(), regimen.BuiltinText)
}
