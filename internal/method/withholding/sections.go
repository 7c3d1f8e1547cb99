package withholding

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// ListNeededSections returns the Demand.Sections of a query. It needs the counts of patientBlock, unless that is empty, and those that can bar a leader by survival.
func ListNeededSections(endpoint profile.Endpoint, patientBlock string) (sections evidence.SectionSet) {
	sections = evidence.SectionOptionalBlocks
	if patientBlock != "" {
		sections = evidence.SectionBlocks
	}
	if endpoint == profile.EndpointAlive {
		sections |= evidence.SectionEarlier
	}
	return sections
}

// A site pays for a section that the query does not need only up to these shares of its limit and of the requester's, and keeps the rest for totals.
// The earlier endpoint prevents wrong suggestions, whereas blocks only refine the rates. See journal/packet-sections.md.
const (
	earlierLimitPercent = 90
	// BlocksLimitPercent is below NearLimitPercent, so it holds under every demand.
	BlocksLimitPercent = 50
)

// GetEarlierLimitPercent returns the share for the packet of the earlier endpoint, in a request of method version 4.
func (d Demand) GetEarlierLimitPercent() uint64 {
	if d.AllowsWithholding() {
		return NearLimitPercent
	}
	return earlierLimitPercent
}
