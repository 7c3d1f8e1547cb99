package disclosure

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// GetCoarseBound returns the bound of p in the coarse catalog of BuildBounds, without building that.
func (v *Version) GetCoarseBound(p profile.Profile) int32 {
	_, patientCount := v.index.Resolve(profile.Profile{CancerType: p.CancerType, Biomarkers: p.Biomarkers, Endpoint: p.Endpoint})
	if patientCount < v.stored.Policy.Floor {
		return 0
	}
	if v.noise != nil {
		patientCount += v.noise.getMaxMagnitude()
	}
	return evidence.RoundUpToBound(patientCount)
}

// GetTotalBound returns the number of the site's patients, in the steps of the keyed table.
func (v *Version) GetTotalBound() int32 {
	return evidence.RoundUpToStep(v.index.CountIndexedPatients())
}
