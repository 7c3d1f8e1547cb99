package disclosure

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// HasNamedDimensions reports whether the version can answer by regimen, and with "after" or "ecog".
func (v *Version) HasNamedDimensions() bool { return v.stored.Table.HasNamedDimensions() }

// getFloor returns the fewest patients in a release of query, or in a part of it.
func (v *Version) getFloor(query cohort.Query) int {
	return max(v.stored.Policy.Floor, v.stored.Table.GetMinFloor(query))
}

// getEmptyReply returns the state and reason of the reply for p if the version has no packet for it.
// Evidence that needs an import may hold matching patients, so the site then counts as missing.
func (v *Version) getEmptyReply(p *profile.Profile) (evidence.State, evidence.Reason) {
	first, isNamed := p.FindNamedDimension()
	if isNamed && !v.HasNamedDimensions() {
		return evidence.Missing, evidence.ReasonDimensionNeedsImport
	}
	reason := v.abstentionReasons[p.Endpoint.Index()]
	if !isNamed || reason != evidence.ReasonNone {
		return evidence.Abstained, reason
	}
	for dimension := first; dimension < profile.DimensionCount; dimension++ {
		if p.GetValue(dimension) != "" && v.stored.Table.RecordedPatientCounts[dimension] < v.stored.Policy.Floor {
			return evidence.Abstained, evidence.ReasonDimensionNotRecorded
		}
	}
	return evidence.Abstained, evidence.ReasonNone
}
