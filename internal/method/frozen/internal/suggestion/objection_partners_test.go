package suggestion

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
)

func TestObjectionToPartnersNeedsTheirCourses(t *testing.T) {
	const escalation, cause = "no_clear_benefit", "a leads, but it can include b"
	objectTo := func(partner string) assessmentsByName {
		return assessmentsByName{"a": {Standing: standingEligible, Objection: "it can include b", ObjectionPartners: []string{partner}}}
	}
	newAltered := func(cohorts string, alter func(*evidence.Packet)) []evidence.SiteResult {
		sites := newIncluded(6, cohorts)
		for index := range sites {
			alter(&sites[index].Packet)
		}
		return sites
	}
	omitPartners := func(packet *evidence.Packet) { packet.Partners = nil }
	omitRegimens := func(packet *evidence.Packet) { packet.Partners, packet.CombinationCourses = nil, nil }
	const alone, withB, withD = "a 36/40, b 2/20, c 4/40", "a 31/35, a+b 5/5, b 2/20, c 4/40", "a 27/30, a+d 9/10, d 2/20, c 4/40"
	noisy := newIncluded(1, alone)
	noisy[0].Packet.NoiseVariance = 1
	runDecisionTests(t, "response", []decisionTest{
		{"given alone", objectTo("b"), newIncluded(6, alone), "a", ""},
		{"a tenth of the courses", objectTo("b"), newIncluded(6, "a 32/36, a+b 4/4, b 2/20, c 4/40"), "a", ""},
		{"an eighth of the courses", objectTo("b"), newIncluded(6, withB), escalation, cause},
		{"another partner", objectTo("b"), newIncluded(6, withD), "a", ""},
		{"any partner", objectTo("a"), newIncluded(6, withD), escalation, cause},
		{"any partner, given alone", objectTo("a"), newIncluded(6, alone), "a", ""},
		{"unreported partners", objectTo("b"), newAltered(withD, omitPartners), escalation, cause},
		{"one row per class", objectTo("b"), newAltered(withB, omitRegimens), escalation, cause},
		{"one row per class, another partner", objectTo("b"), newAltered(withD, omitRegimens), "a", ""},
		{"a sixth of the courses with noise", objectTo("b"), slices.Concat(newIncluded(5, alone), noisy), escalation, cause},
	})
}
