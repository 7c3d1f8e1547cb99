package suggestion

import (
	"slices"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
)

// A therapy that was given in only some stages or lines is no answer for the patients of the others. The packets do not say
// which strata those are, so it is suggested only beside the best therapies of the other patients.

const stratumAdvice = "State the stage and the line."

// findStratumBound returns the therapies whose lead need not hold in the patient's stage and line, and the reach of each.
// A finding carries its therapy across strata, as it does across cancer types.
func (r *rules) findStratumBound() (bound document.TherapySet, reaches [document.MaxTherapyCount]float64) {
	fit := r.heardFit
	if !r.SpansStrata {
		return 0, reaches
	}
	// No other therapy reaches the strata of an isolated one. A patient in whom it has failed is past them.
	sharedReach, remainingShare := 1.0, 1.0
	for therapy, share := range fit.IsolatedShares {
		if r.Assessments[therapy].Standing != standingFailed {
			sharedReach -= share
		} else {
			remainingShare -= share
		}
	}
	for therapy, reach := range fit.Reaches {
		if fit.IsolatedShares[therapy] == 0 {
			reach = min(reach, sharedReach)
		}
		isExempt := fit.StratumPeers[therapy] == 0 || r.targeted.Contains(therapy) || r.Assessments[therapy].RequiredFor != ""
		// A therapy of several strata can have a low reach through ordinary confounding. One of a single stratum cannot.
		isBound := reach < posterior.MinTransferableReach
		if singleStratumReach := fit.SingleStratumReaches[therapy]; singleStratumReach < minCoveredShare*remainingShare {
			reach, isBound = min(reach, singleStratumReach/remainingShare), true
		}
		reaches[therapy] = reach
		bound.AddIf(therapy, isBound && !isExempt)
	}
	return bound, reaches
}

// coverStrata extends the leading set of c until its members were given in the strata of minCoveredShare of the patients. It returns a veto if it cannot.
// omitted holds the therapies that the selection of c has left out.
func (r *rules) coverStrata(c choice, omitted document.TherapySet) choice {
	bound, reaches := r.findStratumBound()
	coveredShare := 0.0
	var redundant document.TherapySet
	for added := c.Therapies; slices.ContainsFunc(added, bound.Contains); {
		for _, therapy := range added {
			if (bound &^ omitted).Contains(therapy) {
				coveredShare += reaches[therapy]
				omitted |= r.heardFit.StratumPeers[therapy] & bound
				redundant |= r.findTherapiesWithinStratum(therapy)
			}
		}
		if coveredShare >= minCoveredShare || r.findGeneralMember(added, bound) >= 0 {
			break
		}
		next := r.chooseLeadingSet(omitted)
		members := slices.Concat(c.Therapies, slices.DeleteFunc(slices.Clone(next.Therapies), func(therapy int) bool { return slices.Contains(c.Therapies, therapy) }))
		coversMore := slices.ContainsFunc(next.Therapies, func(therapy int) bool { return !redundant.Contains(therapy) })
		if !coversMore || len(members) > posterior.MaxSetSize {
			leader := c.Therapies[slices.IndexFunc(c.Therapies, bound.Contains)]
			cause := r.Therapies[leader] + " " + r.describeRank(leader, c.Therapies) +
				", but was given in only some of these patients' stages or lines, and no therapy is shown to be best in the others"
			return choice{veto: &veto{cause: cause, explanation: stratumAdvice}}
		}
		c.Selection, added = posterior.Selection{Therapies: members, Probability: min(c.Probability, next.Probability)}, next.Therapies
	}
	for _, therapy := range c.Therapies {
		c.stratumBound.AddIf(therapy, bound.Contains(therapy))
	}
	if index := r.findGeneralMember(c.Therapies, bound); index > 0 && bound.Contains(c.Therapies[0]) && reaches[c.Therapies[0]] < minFirstReach {
		c.Therapies = slices.Concat(c.Therapies[index:index+1], c.Therapies[:index], c.Therapies[index+1:])
	}
	return c
}

// findTherapiesWithinStratum returns all therapies that are not isolated if the one stratum of
// therapy has all their courses, and otherwise 0. StratumPeers misses that for a lone pair.
func (r *rules) findTherapiesWithinStratum(therapy int) (within document.TherapySet) {
	fit, unisolatedShare := r.heardFit, 1.0
	for other, share := range fit.IsolatedShares {
		unisolatedShare -= share
		within.AddIf(other, share == 0 && fit.StratumPeers[other] != 0)
	}
	if reach := fit.SingleStratumReaches[therapy]; within.Contains(therapy) && unisolatedShare <= reach && reach < minCoveredShare {
		return within
	}
	return 0
}

// findGeneralMember returns the index of the first of members that can stand for the patients of every stratum, or -1.
// That excludes a small row, and a therapy that is a member only as the partner of a bound one.
func (r *rules) findGeneralMember(members []int, bound document.TherapySet) int {
	excluded := bound | r.foreign
	for _, therapy := range members {
		if bound.Contains(therapy) {
			excluded |= r.partners[therapy]
		}
	}
	return slices.IndexFunc(members, func(therapy int) bool {
		return !excluded.Contains(therapy) && r.fit.Estimates[therapy].CourseCount >= minLoneCourseCount
	})
}

// describeBoundMember returns the sentences of a member of stratumBound, or "".
func (d *Decision) describeBoundMember(therapy int) string {
	if !d.stratumBound.Contains(therapy) {
		return ""
	}
	return "It was given mainly or only in some of these patients' stages or lines, and is suggested only for those. " + stratumAdvice
}
