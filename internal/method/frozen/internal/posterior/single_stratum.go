package posterior

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
)

// If all c courses of a therapy are in one stratum of N courses with R successes, its overlap is c·(N−c)/N and its excess r − c·R/N.
// Both then have a solution in integers N and R, which the sums over several strata have only by chance. Unlike the size of an overlap,
// that tells "never given elsewhere" from "seldom given elsewhere". journal/single-stratum-therapies.md has the measurements.

// computeSingleStratumLogRatio returns the log likelihood ratio of the block for arm being given in one stratum,
// against minOutsideShare of its courses being in others. total is the number of courses of all therapies.
func computeSingleStratumLogRatio(block *evidence.Packet, arm armCounts, total float64) float64 {
	if arm.overlap == 0 || maxStratumRatio*(arm.courses-arm.overlap) <= arm.courses {
		return 0
	}
	ratio := arm.courses / (arm.courses - arm.overlap)
	switch solveStratumSize(block, arm, float64(arm.courses*ratio), total) {
	case 0:
		return unsolvedLogRatio
	case total: // a block of one stratum says nothing about other strata
		return 0
	}
	chanceProbability := float64(ratio * ratio * ratio / (evidence.StratumScale * evidence.StratumScale))
	unsolvedProbability := float64((1 - chanceProbability) * (1 - ComputeExp(-minOutsideShare*(arm.courses-1))))
	return ComputeLog((1 - float64(unsolvedProbability/2)) / (1 - unsolvedProbability))
}

// solveStratumSize returns the largest size near estimate, up to total, of one stratum that gives the overlap and the excess of arm, or 0.
func solveStratumSize(block *evidence.Packet, arm armCounts, estimate, total float64) float64 {
	const tolerance = 0.501 / evidence.StratumScale
	expectedSuccesses := float64(block.Responders[arm.therapy]) - float64(float64(evidence.GetCount(block.Excess, arm.therapy))/evidence.StratumScale)
	nearest := math.Floor(estimate + 0.5)
	for size := min(nearest+1, total); size >= max(nearest-1, arm.courses); size-- {
		if math.Abs(arm.courses*(size-arm.courses)/size-arm.overlap) > tolerance {
			continue
		}
		if successes := math.Floor(expectedSuccesses*size/arm.courses + 0.5); math.Abs(arm.courses*successes/size-expectedSuccesses) <= tolerance {
			return size
		}
	}
	return 0
}

// computeSingleStratumReach returns the reach of a therapy that may be given in only one stratum at each site, and 1 for any other.
// Its overlap then has no sampling error other than that of unknownShare, the share of the courses without a stratum.
func (c *strataCell) computeSingleStratumReach(unknownShare float64) float64 {
	logRatio := convertToFloat(c.singleStratumLogRatio)
	if logRatio <= severalStrataLogRatio || convertToFloat(c.fullOverlap+c.evenPairs) < minSingleStratumCourses {
		return 1
	}
	if logRatio > singleStratumLogRatio { // a course without a stratum would leave its block without a solution
		unknownShare = 0
	}
	return c.computePooledReach(unknownShare, math.Sqrt(float64(unknownShare*convertToFloat(c.fullOverlap))+minLossVariance))
}
