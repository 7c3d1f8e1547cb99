package disclosure

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// RecordsRegimens is false if the version has no packet for any profile at regimen level.
func (v *Version) RecordsRegimens() bool {
	return v.HasNamedDimensions() &&
		v.stored.Table.RecordedPatientCounts[profile.DimensionTherapyLevel] >= v.stored.Policy.Floor
}

// RecordsEndpoint is false if the version abstains with evidence.ReasonEndpointNotRecorded for the endpoint
// with that profile.Endpoint.Index. isKnown is false for a version that never gives that reason.
func (v *Version) RecordsEndpoint(endpointIndex int) (isRecorded, isKnown bool) {
	return v.abstentionReasons[endpointIndex] == evidence.ReasonNone, v.HasSections()
}
