package evaluation

import (
	"flag"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

var shouldRunOutage = flag.Bool("outage", false, "run TestOutageWaits, which takes minutes of CPU time")

const (
	outageRegionCount, outageProfileCount, outageDrawCount = 30, 4000, 100_000
	// A query stays within 300 ms if it waits for at most briefWait, and can wait for at most longestWait.
	briefWait, longestWait = 140 * time.Millisecond, 1900 * time.Millisecond
)

// outagePolicy is a way to bound the missing sites and to wait for the paused ones.
type outagePolicy struct {
	name    string
	roundUp func(patientCount int) int32
	// maxPauseAge is how long a site can have been paused and still be awaited.
	maxPauseAge time.Duration
}

func roundUpToFineStep(patientCount int) int32 {
	step := 1 << max(2, bits.Len(uint(patientCount))-5)
	return int32((patientCount + step - 1) / step * step)
}

var outagePolicies = []outagePolicy{
	{"the product", evidence.RoundUpToStep, maxPauseDuration},
	{"exact bounds", func(patientCount int) int32 { return int32(patientCount) }, maxPauseDuration},
	{"16 steps per doubling", roundUpToFineStep, maxPauseDuration},
	{"no wait after 3 s of a pause", evidence.RoundUpToStep, 3 * time.Second},
	{"no wait after 1 s of a pause", evidence.RoundUpToStep, time.Second},
	{"no wait", evidence.RoundUpToStep, 0},
}

// countSitePatients returns the patients of the site's packet for each of profiles, before the differencing guard.
func countSitePatients(site synth.Site, network *definition.Definition, profiles []profile.Profile) []int {
	key := make([]byte, 32)
	source := require.Value(cohort.NewSource(synth.KeepClassLevel(site.ListCourses(0)), network, cohort.NewHasher(key), nil))
	table, _, err := cohort.Build(source, network, key, nil)
	index, counts := cohort.NewIndex(require.Value(table, err)), make([]int, len(profiles))
	var rows []cohort.Row
	for position, p := range profiles {
		if query, maxCount := index.Resolve(p); maxCount > 0 {
			rows = index.Match(rows[:0], query)
			if count := cohort.CountPatients(rows); count >= evidence.MinPatientCount {
				counts[position] = count
			}
		}
	}
	return counts
}

// outageScore holds shares of the queries, which concern only the evidence coverage.
type outageScore struct{ slow, needless, missed average }

// scoreOutage draws queries and pauses while the sites at downIndexes are down. counts is indexed by site and profile.
func scoreOutage(policy outagePolicy, counts [][]int, downIndexes []int) (score outageScore) {
	random, totals := newRandom(1, "outage"), make([]int, outageProfileCount)
	for _, siteCounts := range counts {
		for position, count := range siteCounts {
			totals[position] += count
		}
	}
	for draw := range outageDrawCount {
		position := draw % outageProfileCount
		// missingEarly and missingLate are missing after briefWait and longestWait. No wait would get the replies of unreachable.
		unawaited, missingEarly, missingLate, unreachable := slices.Clip(downIndexes), slices.Clip(downIndexes), slices.Clip(downIndexes), slices.Clip(downIndexes)
		for index := range counts {
			if random.Float64() >= 0.01 || slices.Contains(downIndexes, index) {
				continue
			}
			duration := minPauseDuration + time.Duration(random.Float64()*float64(maxPauseDuration-minPauseDuration))
			age := time.Duration(random.Float64() * float64(duration))
			addIf := func(indexes *[]int, isAdded bool) {
				if isAdded {
					*indexes = append(*indexes, index)
				}
			}
			isAwaited := age < policy.maxPauseAge
			addIf(&unawaited, !isAwaited)
			addIf(&missingEarly, !isAwaited || duration-age > briefWait)
			addIf(&missingLate, !isAwaited || duration-age > longestWait)
			addIf(&unreachable, duration-age > longestWait)
		}
		hasCoverage := func(missingIndexes []int, roundUp func(int) int32) bool {
			heardCount, bound := totals[position], 0
			for _, index := range missingIndexes {
				heardCount, bound = heardCount-counts[index][position], bound+int(roundUp(counts[index][position]))
			}
			return float64(heardCount) >= answer.RequiredEvidenceCoverage*float64(heardCount+bound)
		}
		isSlow := !hasCoverage(missingEarly, policy.roundUp) && hasCoverage(unawaited, policy.roundUp)
		isNeedless := !hasCoverage(missingLate, policy.roundUp) && hasCoverage(unreachable, outagePolicies[1].roundUp)
		score.slow.addEvent(isSlow)
		score.needless.addEvent(isNeedless)
		score.missed.addEvent(isSlow || isNeedless)
	}
	return score
}

// It prints, for the benchmark's network and traffic, how often the evidence coverage depends on a paused site while regions are down.
// Even exact bounds leave over 1% of such queries for most regions. See journal/outage-waits.md.
func TestOutageWaits(t *testing.T) {
	if !*shouldRunOutage {
		t.Skip("needs -outage")
	}
	sites := require.Value(synth.NewNetwork(synth.Options{SiteCount: 400, RegionCount: outageRegionCount, Seed: 1})).Sites
	traffic, profiles := synth.NewTraffic(7), make([]profile.Profile, outageProfileCount)
	traffic.FirstSeenShare = firstSeenShare
	network := definition.DefaultDefinition()
	for index := range profiles {
		profiles[index] = require.Value(network.NormalizeProfile(traffic.DrawQuery().Profile, nil))
	}
	counts := mapInParallel(len(sites), func(index int) []int { return countSitePatients(sites[index], network, profiles) })
	// listDown adds the sites of regionCount consecutive regions to those that `cluster up --offline-share 0.02` stops.
	listDown := func(firstRegionIndex, regionCount int) []int {
		isDown := map[int]bool{}
		for _, index := range rand.New(rand.NewPCG(1, 0)).Perm(len(sites))[:len(sites)/50] {
			isDown[index] = true
		}
		for offset := range regionCount {
			for index, site := range sites {
				if site.Region == fmt.Sprintf("r%02d", (firstRegionIndex+offset)%outageRegionCount+1) {
					isDown[index] = true
				}
			}
		}
		return slices.Sorted(maps.Keys(isDown))
	}
	for _, policy := range outagePolicies {
		for regionCount := range 3 {
			scores := mapInParallel(outageRegionCount, func(index int) outageScore { return scoreOutage(policy, counts, listDown(index, regionCount)) })
			var slow, needless, missed []float64
			for _, score := range scores {
				slow, needless, missed = append(slow, score.slow.computePercent()), append(needless, score.needless.computePercent()), append(missed, score.missed.computePercent())
			}
			getMedian := func(percents []float64) float64 { return slices.Sorted(slices.Values(percents))[len(percents)/2] }
			t.Logf("%s, %d regions down: median %.1f%% slow, %.1f%% needless, %.1f%% either; slow by first region: %.1f",
				policy.name, regionCount, getMedian(slow), getMedian(needless), getMedian(missed), slow)
			if regionCount > 0 {
				requireWithin(t, "median share of misses with "+policy.name, getMedian(missed), 1, 100)
			}
		}
	}
}
