package decision

import (
	"strconv"
	"sync"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/hazard"
)

// MethodVersion is the version of this package's answers.
const MethodVersion = 6

// Constants on which saved answers depend. journal/method-6-decision.md has the measurements behind them.
const (
	// minContributingSites is needed in all strata for figures, and in those with the findings for a suggestion.
	minContributingSites = evidence.MinContributingSites
	// A column needs minRowCourses courses at minRowSites sites, and shows only its count below minRateCourses.
	minRowCourses  = 5
	minRowSites    = 2
	minRateCourses = 20

	// The prior standard deviations of log hazard ratios. wideEffectSD is that of a targeted therapy,
	// and of every therapy in the test of the findings alone.
	effectSD             = 0.4
	wideEffectSD         = 2
	interactionSD        = 0.1
	anyLineInteractionSD = 0.35
	// biasSD stands for unrecorded confounding, which no number of patients averages out.
	biasSD = 0.1

	// A therapy is common from minUsageShare of the usage, which gives usagePriorCourses to the patient's line.
	minUsageShare     = 0.1
	usagePriorCourses = 20
	// minComparatorCourses is the least support of the alternatives to a leader.
	minComparatorCourses = 2
	// alpha is the one-sided error rate of a test. Below sparseCourses with the findings, sparseAlpha replaces it.
	alpha         = 0.05
	sparseAlpha   = 0.08
	sparseCourses = 15
	// maxFindingTestCourses is the most courses with the findings at which they are first tested alone.
	maxFindingTestCourses = 150
	// minFindingCourses is what a leader that is not targeted needs with the findings, if it fails that test.
	minFindingCourses = 20
	// maxHazardRatio limits that of a leader against its comparator, and clearHazardRatio that of a clear one.
	maxHazardRatio   = 0.75
	clearHazardRatio = 0.6
	// A clear leader, and an uncommon option, need ampleCourses. The first also needs ampleSites.
	ampleCourses = 100
	ampleSites   = 10
	// A therapy joins the leading set unless the leader beats it by tieZ. An uncommon one needs minMemberCourses.
	tieZ             = 1.28
	minMemberCourses = 20
	// An option precedes or follows the others if the patients with the findings put it ahead or behind by orderZ.
	orderZ = 1.96
	// A therapy reaches a line if its share there is minReachRatio of that in all possible lines. A leader that is not
	// targeted must reach minLineReach of the courses, and minStageReach of those
	// in a profile without a cancer type or stage.
	minReachRatio = 0.2
	minLineReach  = 0.9
	minStageReach = 0.75
	// A therapy with at most rareShare of a packet's courses is too rare for its confinement to lower its overlap.
	rareShare = 1.0 / 32

	// maxObjectedShare is the largest share of a therapy's courses that can be of barred regimens without an objection.
	maxObjectedShare = 0.1
	// A target is mostly altered if sites with minAlteredShare of the patients report so, and they hold
	// minAlteredAgreement of the patients of the sites that left out courses for it.
	minAlteredShare     = 0.25
	minAlteredAgreement = 0.75
	// minRivalShare is the share of the patients above which a therapy with an unstated target can veto a suggestion.
	minRivalShare = 0.2

	// missingZ is the number of standard deviations by which unsent evidence may move a count or a contrast.
	missingZ = 4
	// practiceVariance is the squared coefficient of variation of a therapy's share between sites.
	practiceVariance = 0.25
	// Below rareSiteCount sites with the findings, any unsent holder could change the result.
	rareSiteCount = 10

	// offsetZ is the deviation of a rate's offset in sampling deviations,
	// which are limited to maxOffsetCourses outcomes.
	offsetZ          = 1.25
	maxOffsetCourses = 10
	// countOnlyOffsetZ replaces offsetZ below minRateCourses, where one outcome
	// weighs most and no display shows the rate.
	countOnlyOffsetZ = 2.5
	// curveOffsetRatio scales the further offset of the points at 3 and 12 months.
	curveOffsetRatio = 0.7
	intervalZ        = 1.96
	// noiseZ is the number of standard deviations of noise that a count must exceed to show any course.
	noiseZ = 2
)

// MethodJSON returns the "method" member of an answer. The caller must not modify it.
func MethodJSON() []byte { return getMethodJSON() }

var getMethodJSON = sync.OnceValue(func() []byte {
	buffer := strconv.AppendInt([]byte(`{"version":`), MethodVersion, 10)
	for _, constant := range [...]struct {
		name  string
		value float64
	}{
		{"site_variance", hazard.SiteVariance}, {"pooling_courses", hazard.PoolingCourses},
		{"iteration_count", hazard.IterationCount}, {"min_contributing_sites", minContributingSites},
		{"min_row_courses", minRowCourses}, {"min_row_sites", minRowSites}, {"min_rate_courses", minRateCourses},
		{"effect_sd", effectSD}, {"wide_effect_sd", wideEffectSD}, {"interaction_sd", interactionSD},
		{"any_line_interaction_sd", anyLineInteractionSD}, {"bias_sd", biasSD}, {"min_usage_share", minUsageShare},
		{"usage_prior_courses", usagePriorCourses}, {"min_comparator_courses", minComparatorCourses},
		{"alpha", alpha}, {"sparse_alpha", sparseAlpha}, {"sparse_courses", sparseCourses},
		{"max_finding_test_courses", maxFindingTestCourses}, {"min_finding_courses", minFindingCourses},
		{"max_hazard_ratio", maxHazardRatio}, {"clear_hazard_ratio", clearHazardRatio}, {"ample_courses", ampleCourses},
		{"ample_sites", ampleSites}, {"tie_z", tieZ}, {"min_member_courses", minMemberCourses}, {"order_z", orderZ},
		{"min_reach_ratio", minReachRatio}, {"min_line_reach", minLineReach}, {"min_stage_reach", minStageReach},
		{"rare_share", rareShare}, {"max_objected_share", maxObjectedShare}, {"min_altered_share", minAlteredShare},
		{"min_altered_agreement", minAlteredAgreement}, {"min_rival_share", minRivalShare}, {"missing_z", missingZ},
		{"practice_variance", practiceVariance}, {"rare_site_count", rareSiteCount}, {"offset_z", offsetZ},
		{"max_offset_courses", maxOffsetCourses}, {"count_only_offset_z", countOnlyOffsetZ},
		{"curve_offset_ratio", curveOffsetRatio},
		{"interval_z", intervalZ}, {"noise_z", noiseZ},
	} {
		buffer = strconv.AppendFloat(append(buffer, `,"`+constant.name+`":`...), constant.value, 'f', -1, 64)
	}
	return append(buffer, '}')
})
