package client_test

import (
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/version4"
	"tolvera.example/oncopool/internal/testbed/require"
)

// The client repeats the codes, so that a program that imports it does not link the method.
func TestWarningCodesAreThoseOfTheMethod(t *testing.T) {
	for actual, expected := range map[string]string{
		client.WarningEndpointNotRecorded:    version4.WarningEndpointNotRecorded,
		client.WarningEndpointPartlyRecorded: version4.WarningEndpointPartlyRecorded,
		client.WarningDimensionNotRecorded:   version4.WarningDimensionNotRecorded,
		client.WarningTherapyNeedsPatients:   version4.WarningTherapyNeedsPatients,
		client.WarningFindingNeeded:          version4.WarningFindingNeeded,
		client.WarningSharedPatients:         version4.WarningSharedPatients,
		client.WarningSingleSiteTherapy:      version4.WarningSingleSiteTherapy,
	} {
		require.Equal(t, actual, expected)
	}
}
