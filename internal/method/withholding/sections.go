package withholding

// A site pays for a section only up to these shares of its limit and of the requester's, and keeps the rest for totals.
// The earlier endpoint prevents wrong suggestions, whereas blocks only refine the rates. See journal/packet-sections.md.
const (
	earlierLimitPercent = 90
	// BlocksLimitPercent is below NearLimitPercent, so it holds under every demand.
	BlocksLimitPercent = 50
)

// GetEarlierLimitPercent returns the share for the packet of the earlier endpoint.
func (d Demand) GetEarlierLimitPercent() uint64 {
	if d.IsCommon {
		return NearLimitPercent
	}
	return earlierLimitPercent
}
