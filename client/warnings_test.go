package client_test

import (
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/suggestion"
	"tolvera.example/oncopool/internal/testbed/require"
)

// The client repeats the codes, so that a program that imports it does not link the method.
func TestWarningCodesAreThoseOfTheMethod(t *testing.T) {
	for actual, expected := range map[string]string{
		client.WarningEndpointNotRecorded:    suggestion.WarningEndpointNotRecorded,
		client.WarningEndpointPartlyRecorded: suggestion.WarningEndpointPartlyRecorded,
		client.WarningDimensionNotRecorded:   suggestion.WarningDimensionNotRecorded,
		client.WarningTherapyNeedsPatients:   suggestion.WarningTherapyNeedsPatients,
		client.WarningFindingNeeded:          suggestion.WarningFindingNeeded,
		client.WarningSharedPatients:         suggestion.WarningSharedPatients,
		client.WarningSingleSiteTherapy:      suggestion.WarningSingleSiteTherapy,
	} {
		require.Equal(t, actual, expected)
	}
}
