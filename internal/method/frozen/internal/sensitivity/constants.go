package sensitivity

import "tolvera.example/oncopool/internal/method/frozen/internal/document"

// Constants on which saved answers depend. journal/missing-sites.md has the measurements behind them.
const (
	// flagZ is the number of standard deviations by which a completion for the flag moves each therapy's outcomes.
	flagZ = 2.25
	// The less was heard, the more the unheard sites may differ. Unusual patients may have any therapies and outcomes. Their number is
	// the larger of unusualPacketScale over the packets and unusualPatientScale over the heard patients, or 0 below minUnusualCount.
	unusualPacketScale  = 480
	unusualPatientScale = 6000
	minUnusualCount     = 4
	// unrefinedZ replaces flagZ for the patients whose packets lack optional blocks. Their outcomes are known, and only their grouping is not.
	unrefinedZ = 1
	// refitVarianceRatio scales the covariance of a refit toward a change. It covers the packets that are near the tried ones.
	refitVarianceRatio = 1.5
	// maxChallengerCount limits the completions, whatever the number of therapies.
	maxChallengerCount = 3
	// A profile is rare below rarePacketCount packets. Its evidence is sparse below sparseCourseCount effective courses.
	rarePacketCount   = 10
	sparseCourseCount = 100
)

// No answer records the next constants. journal/unsent-evidence.md has their measurements.
const (
	// likelyZScale over the square root of the packet count replaces flagZ in the decisions to wait and to ask again.
	likelyZScale = 2
	// A suggestion waits with only suggestionZRatio of that value, because a wait seldom changes it, and it has the flag otherwise.
	suggestionZRatio = 0.5
	// From largeNetworkPatientBound on, so few results are close that an escalation can wait with at least minEscalationZ, and under 1% of the queries still wait.
	largeNetworkPatientBound = 12_000_000
	minEscalationZ           = 0.4
)

// Up to smallNetworkSiteCount enrolled sites, most queries have no late site. An escalation can then afford to wait for
// any possible change, and any answer to ask again for one.
const smallNetworkSiteCount = 50

// Constants lists the constants for the "method" member of an answer.
var Constants = []document.Constant{
	{Name: "missing_z", Value: flagZ},
	{Name: "unusual_packet_scale", Value: unusualPacketScale},
	{Name: "unusual_patient_scale", Value: unusualPatientScale},
	{Name: "min_unusual_count", Value: minUnusualCount},
	{Name: "refit_variance_ratio", Value: refitVarianceRatio},
	{Name: "max_challenger_count", Value: maxChallengerCount},
	{Name: "rare_packet_count", Value: rarePacketCount},
	{Name: "sparse_course_count", Value: sparseCourseCount},
}
