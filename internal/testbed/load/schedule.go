package load

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/synth"
)

const (
	// A burst stands for the case list of a tumor board, or a batch job.
	burstQueryCount = 50
	burstDuration   = 100 * time.Millisecond

	minScarceSiteCount = 3
	maxScarceSiteCount = 39
)

// classScarce labels the profiles for which minScarceSiteCount to maxScarceSiteCount sites send a packet.
const classScarce synth.Class = "scarce"

// buildSchedule draws everything in advance, so that the timed phase only sends. Query.Scheduled is relative to the start.
// Query ids are new on every run, since a saved id is answered without a gather.
func buildSchedule(queryCount int, options Options) []Query {
	const runIDLength = 10
	runID := rand.Text()[:runIDLength]
	traffic, random := synth.NewTraffic(options.Seed), mathrand.New(mathrand.NewPCG(options.Seed, 0))
	traffic.FirstSeenShare, traffic.NamedShares = options.FirstSeenShare, options.NamedShares
	queries := make([]Query, queryCount)
	for index, offset := range drawSendTimes(queryCount, options, random) {
		drawn := traffic.DrawQuery()
		if random.Float64() < options.ScarceShare {
			drawn = synth.Query{Class: classScarce, Profile: options.scarceProfiles[random.IntN(len(options.scarceProfiles))]}
		}
		operation := &history.Operation{Kind: history.Submit, QueryID: fmt.Sprintf("load-%s-%d", runID, index), Profile: drawn.Profile}
		queries[index] = Query{Class: drawn.Class, Scheduled: offset, Operation: operation}
		if len(options.requesters) > 0 {
			sender := &options.requesters[random.IntN(len(options.requesters))]
			operation.Submitter, queries[index].Home = sender.submitter, sender.home
			_, operation.IsConsultation = sender.submitter.(*consultationSubmitter)
		}
	}
	return queries
}

// drawSendTimes returns sorted offsets. Both the bursts and the single queries arrive as Poisson processes.
func drawSendTimes(queryCount int, options Options, random *mathrand.Rand) []time.Duration {
	drawOffset := func(limit time.Duration) time.Duration { return time.Duration(random.Float64() * float64(limit)) }
	offsets, length := make([]time.Duration, 0, queryCount), min(burstDuration, options.Duration)
	for range int(options.BurstShare*float64(queryCount)) / burstQueryCount {
		start := drawOffset(options.Duration - length)
		for range burstQueryCount {
			offsets = append(offsets, start+drawOffset(length))
		}
	}
	for len(offsets) < queryCount {
		offsets = append(offsets, drawOffset(options.Duration))
	}
	slices.Sort(offsets)
	return offsets
}

// findScarceProfiles returns the profiles of classScarce among distinct profiles of the traffic model.
func findScarceProfiles(ctx context.Context, checkOptions *history.CheckOptions, seed uint64) ([]profile.Profile, error) {
	const candidateCount = 20_000
	if checkOptions.CaseFiles == nil {
		return nil, errors.New("--scarce-share needs --cluster or --cases")
	}
	// Another seed keeps the candidates apart from the first-seen profiles of the run.
	traffic, candidates := synth.NewTraffic(^seed), make([]profile.Profile, candidateCount)
	traffic.FirstSeenShare = 1
	for index := range candidates {
		candidates[index] = traffic.DrawQuery().Profile
	}
	holderCounts, err := history.CountHolders(ctx, checkOptions, candidates)
	var scarce []profile.Profile
	for index, holderCount := range holderCounts {
		if holderCount >= minScarceSiteCount && holderCount <= maxScarceSiteCount {
			scarce = append(scarce, candidates[index])
		}
	}
	if err == nil && len(scarce) == 0 {
		err = fmt.Errorf("--scarce-share: none of %d profiles is held by %d to %d sites", candidateCount, minScarceSiteCount, maxScarceSiteCount)
	}
	return scarce, err
}
