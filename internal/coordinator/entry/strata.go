package entry

import (
	"crypto/sha256"
	"slices"

	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/decision"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/platform/wire"
)

// This file turns a query or a consultation into the parts of its request.

// Plan sets the Strata of a consultation and its recorded Profile, and the Demands of either kind of query.
// It reads only the roster and the catalogs, and nothing of an earlier query. It does not use the machine.
func (q *Query) Plan(sites *roster.Roster, estimator *coverage.Estimator) {
	stateDemand := func(p profile.Profile) withholding.Demand {
		return estimator.StateDemand(coverage.NewLookup(p, q.Definition))
	}
	if !q.IsConsultation {
		demand := stateDemand(q.Profile)
		demand.Sections = withholding.ListNeededSections(q.Profile.Endpoint, q.Definition.Vocabulary.FindPatientBlock(q.Profile))
		q.Demands = []withholding.Demand{demand}
		return
	}
	q.Profile, q.Strata = q.Definition.PlanConsultation(q.chooseLevel(sites))
	q.Strata = definition.AddOtherEndpoints(q.Strata, listRecordedEndpoints(sites))
	// The gather reviews the strata with the findings as one profile, so they share the estimate of the first.
	findingsDemand := stateDemand(q.Strata[0].Profile)
	q.Demands = make([]withholding.Demand, len(q.Strata))
	for index, stratum := range q.Strata {
		demand := findingsDemand
		if stratum.Role == profile.RoleBorrowed {
			demand = stateDemand(stratum.Profile)
		}
		demand.OmitsSections = true
		// A life table is a column of the release of alive_12m, so both endpoints then cost one charge.
		demand.NeedsLifeTable = decision.UsesLifeTables(stratum.Profile)
		q.Demands[index] = demand
	}
}

// chooseLevel returns the profile of q, by class if most patients are at sites that record no regimens.
func (q *Query) chooseLevel(sites *roster.Roster) profile.Profile {
	bounds := sites.RegimenBounds
	if !q.Profile.IsRegimenLevel() || bounds.NotRecorded <= bounds.Recorded+bounds.Unknown {
		return q.Profile
	}
	byClass := q.Profile
	byClass.TherapyLevel = ""
	canonical, err := q.Definition.NormalizeProfile(byClass, func(string) bool { return true })
	if err != nil { // The sites then abstain, and the answer says that they lack regimens.
		return q.Profile
	}
	return canonical
}

// listRecordedEndpoints returns the endpoints that some site may record.
func listRecordedEndpoints(sites *roster.Roster) []profile.Endpoint {
	return slices.DeleteFunc(slices.Clone(profile.Endpoints[:]), func(endpoint profile.Endpoint) bool {
		bounds := sites.EndpointBounds[endpoint.Index()]
		return bounds.Recorded+bounds.Unknown == 0
	})
}

// getPartCount returns the number of strata, which is 1 for a query.
func (q *Query) getPartCount() int { return max(len(q.Strata), 1) }

// encodeBody takes a demand for each part.
func (q *Query) encodeBody(demands []withholding.Demand) []byte {
	parts := make([]wire.Part, q.getPartCount())
	var findingParts wire.PartMask
	for index := range parts {
		stratum := profile.Stratum{Role: profile.RoleOwn, Profile: q.Profile}
		if len(q.Strata) > 0 {
			stratum = q.Strata[index]
		}
		parts[index] = wire.Part{ProfileKey: stratum.Profile.AppendKey(nil), Demand: demands[index]}
		if stratum.Role == profile.RoleAnyLine {
			parts[index].FallbackFor = findingParts
		} else if stratum.Role.HasFindings() {
			findingParts |= 1 << index
		}
	}
	digest := sha256.Sum256([]byte(q.ID))
	return wire.AppendRequestBody(nil, &wire.Request{
		QueryHash: wire.QueryHash(digest[:]), Definition: q.Definition.ID, IsUnlimited: q.Principal.Unlimited,
		Requester: []byte(q.Principal.Requester()), Parts: parts,
	})
}
