package client_test

import (
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/frozen/inspect"
	"tolvera.example/oncopool/internal/testbed/require"
)

// The client repeats the codes, so that a program that imports it does not link the method.
func TestWarningCodesAreThoseOfTheMethod(t *testing.T) {
	for actual, expected := range map[string]string{
		client.WarningEndpointNotRecorded:    inspect.WarningEndpointNotRecorded,
		client.WarningEndpointPartlyRecorded: inspect.WarningEndpointPartlyRecorded,
		client.WarningDimensionNotRecorded:   inspect.WarningDimensionNotRecorded,
		client.WarningTherapyNeedsPatients:   inspect.WarningTherapyNeedsPatients,
		client.WarningFindingNeeded:          inspect.WarningFindingNeeded,
		client.WarningSharedPatients:         inspect.WarningSharedPatients,
		client.WarningSingleSiteTherapy:      inspect.WarningSingleSiteTherapy,
	} {
		require.Equal(t, actual, expected)
	}
}
