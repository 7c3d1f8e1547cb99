package definition

import (
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// AddOtherEndpoints returns the strata of PlanConsultation, and for each of endpoints other than theirs the strata that
// give its figures. Those have the patients of the own strata: as one stratum without a line, if the own ones are all lines.
func AddOtherEndpoints(strata []profile.Stratum, endpoints []profile.Endpoint) []profile.Stratum {
	var ownProfiles []profile.Profile
	for _, stratum := range strata {
		if stratum.Role == profile.RoleOwn {
			ownProfiles = append(ownProfiles, stratum.Profile)
		}
	}
	if len(ownProfiles) == profile.MaxLine {
		ownProfiles = ownProfiles[1:2]
		ownProfiles[0].Line = 0
	}
	strata = slices.Clip(strata)
	for _, endpoint := range endpoints {
		for index := 0; index < len(ownProfiles) && endpoint != strata[0].Profile.Endpoint; index++ {
			other := ownProfiles[index]
			other.Endpoint = endpoint
			strata = append(strata, profile.Stratum{Role: profile.RoleOtherEndpoint, Profile: other})
		}
	}
	return strata
}
