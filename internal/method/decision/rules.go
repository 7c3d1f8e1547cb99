package decision

import (
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
)

// rules holds what the clinical rules and the course counts allow. Nothing in it depends on an outcome.
type rules struct {
	// eligible holds the therapies that suit the patient, and rankable those of them whose regimens do too.
	eligible, rankable therapySet
	// targeted holds those that are given for a finding, and specific those of
	// them whose finding the borrowed strata lack.
	targeted, specific therapySet
	// objected holds the rankable therapies whose Objection holds, and conditional those with an UnconfirmedFinding.
	objected, conditional therapySet
	// mostlyAltered holds the therapies whose unstated target most matching patients have.
	mostlyAltered therapySet
	// rivals holds the frequent therapies that are barred only because their target is unstated.
	rivals therapySet
	// companions holds, for each therapy, those from whose results its own cannot be separated.
	// companionOf is its inverse.
	companions, companionOf [evidence.MaxTherapyCount]therapySet
}

// getBlocked returns the therapies that are compared, and cannot be suggested.
func (r *rules) getBlocked() therapySet { return r.objected | r.conditional }

// newRules applies the clinical rules to the counts of p, with each share moved by shift.
func newRules(inputs *Inputs, p *pool, shift *shift) *rules {
	r := &rules{}
	var backbones therapySet
	for index := range inputs.Therapies {
		therapy := &inputs.Therapies[index]
		courseCount := p.finding[index].courseCount
		isOffTarget := therapy.Standing == standingOffTarget
		isMajority := isOffTarget && therapy.IsMajoritySufficient && shift.exceeds(courseCount, p.patientCount, 0.5)
		r.targeted.addIf(index, therapy.Standing == standingTargeted)
		r.specific.addIf(index, r.targeted.contains(index) && !therapy.IsTargetShared)
		r.eligible.addIf(index, therapy.Standing == standingEligible || r.targeted.contains(index) || isMajority)
		backbones.addIf(index, therapy.IsBackbone)
		r.companions[index] = findCompanions(p.getPractice(index), therapy.IsAddOn, shift)
		for companion := range r.companions[index].all() {
			r.companionOf[companion].addIf(index, true)
		}
		if therapy.UnstatedFinding != "" {
			alteredCount := p.alteredPatientCounts[index]
			sitesAgree := shift.exceeds(alteredCount, p.excludingPatientCounts[index], minAlteredAgreement)
			r.mostlyAltered.addIf(index, sitesAgree && shift.exceeds(alteredCount, p.patientCount, minAlteredShare))
			isFrequent := shift.exceeds(courseCount, p.patientCount, minRivalShare)
			r.rivals.addIf(index, isOffTarget && !isMajority && isFrequent)
		}
	}
	// Barring one therapy can bar those that were given with it.
	r.rankable = r.eligible
	for previous := ^r.rankable; r.rankable != previous; {
		previous = r.rankable
		r.rankable = 0
		for index := range previous.all() {
			usable := previous | backbones | inputs.findTherapies(inputs.Therapies[index].ContinuedPartners)
			isLoneAddOn := inputs.Therapies[index].IsAddOn && r.companions[index] == 0
			hasUsableRegimen := r.companions[index]&^usable == 0 &&
				!hasMostPartners(p.getPractice(index), ^usable, shift)
			r.rankable.addIf(index, !isLoneAddOn && hasUsableRegimen)
		}
	}
	for index := range r.rankable.all() {
		r.objected.addIf(index, hasObjection(&inputs.Therapies[index], p.getPractice(index), shift))
		r.conditional.addIf(index, inputs.Therapies[index].UnconfirmedFinding != "")
	}
	return r
}

// getPractice returns the counts that say how therapy is combined: those with the findings, if they suffice.
func (p *pool) getPractice(therapy int) *therapyCounts {
	finding := &p.finding[therapy]
	if line := &p.line[therapy]; finding.courseCount < minFindingCourses && line.courseCount > finding.courseCount {
		return line
	}
	return finding
}

// findCompanions returns the therapies that over half of the courses of counts included. A combination counts in full
// for each of its classes. For an add-on without any, it returns the most frequent partner.
func findCompanions(counts *therapyCounts, isAddOn bool, shift *shift) (companions therapySet) {
	if counts.combinationCount == 0 {
		return 0
	}
	for partner, count := range counts.partnerCounts {
		companions.addIf(partner, count > 0 && shift.exceeds(count, counts.exactCount, 0.5))
	}
	if companions == 0 && isAddOn && sum(counts.partnerCounts) > 0 {
		return 1 << slices.Index(counts.partnerCounts, slices.Max(counts.partnerCounts))
	}
	return companions
}

// hasMostPartners reports whether over half of the courses of counts can have had one of partners.
func hasMostPartners(counts *therapyCounts, partners therapySet, shift *shift) bool {
	var partnerCount int64
	for partner, count := range counts.partnerCounts {
		if partners.contains(partner) {
			partnerCount += count
		}
	}
	return partnerCount > 0 && shift.exceeds(min(partnerCount, counts.combinationCount), counts.exactCount, 0.5)
}

// hasObjection reports whether the Objection of therapy holds. One with ObjectionPartners
// holds only if over maxObjectedShare of the courses can have had one of them.
func hasObjection(therapy *Therapy, counts *therapyCounts, shift *shift) bool {
	if therapy.Objection == "" || len(therapy.ObjectionPartners) == 0 {
		return therapy.Objection != ""
	}
	noisyCount := max(counts.courseCount-counts.exactCount, 0)
	return shift.exceeds(counts.objectedCount+noisyCount, counts.exactCount+noisyCount, maxObjectedShare)
}

// boundPartnerCourses returns an upper bound of the courses of therapy with one of partners, in a packet without noise.
// If partners contains therapy, every other drug is a partner.
func boundPartnerCourses(packet *evidence.Packet, therapy int, partners therapySet) int64 {
	var partnerCount int64
	// Without any combination, the site may record one row for each class.
	// A regimen is then two courses of one patient.
	if !slices.ContainsFunc(packet.CombinationCourses, func(count int32) bool { return count > 0 }) {
		surplusCount := -int64(packet.PatientCount)
		for other := range packet.Responders {
			surplusCount += countCourses(packet, other)
			if partners.contains(other) {
				partnerCount += countCourses(packet, other)
			}
		}
		return min(countCourses(packet, therapy), partnerCount, surplusCount)
	}
	combinationCount := int64(packet.CombinationCourses[therapy])
	if len(packet.Partners) == 0 || partners.contains(therapy) {
		return combinationCount
	}
	for _, pair := range packet.Partners {
		if int(pair.Therapy) == therapy && partners.contains(int(pair.Partner)) {
			partnerCount += int64(pair.CourseCount)
		}
	}
	return min(combinationCount, partnerCount)
}
