// Package load sends open-loop query traffic to a cluster and reports latency,
// misses and resource use after checking every answer.
package load

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// MaxQueryCount bounds Rate times Duration, because the history is held in memory.
const MaxQueryCount = 10_000_000

// Options describes the traffic.
type Options struct {
	Rate     float64 // queries per second
	Duration time.Duration
	Seed     uint64
	// Nodes lists the processes to measure. It may be empty.
	Nodes []manifest.Node
	// Stop, if it is closed, ends the schedule early.
	Stop <-chan struct{}
}

// Query is one scheduled query and its outcome.
type Query struct {
	Class synth.Class
	// Scheduled is the send time on the recorder's clock.
	Scheduled time.Duration
	Operation *history.Operation
}

// Run is a finished timed phase.
type Run struct {
	Options Options
	// Start is the beginning of the schedule on the recorder's clock.
	Start   time.Duration
	Queries []Query
	// DownNodes names the nodes that were seen stopped or absent.
	DownNodes []string

	usage map[string]RoleUsage
	asks  askCounts
}

// Send submits Rate times Duration queries at the times of a Poisson process,
// whether or not earlier ones have returned, and waits for them all.
func Send(ctx context.Context, recorder *history.Recorder, options Options) (*Run, error) {
	queryCount := options.Rate * options.Duration.Seconds()
	if !(options.Rate > 0 && queryCount >= 1 && queryCount <= MaxQueryCount) {
		return nil, fmt.Errorf("rate %v for duration %v gives %.0f queries; expected 1 to %d", options.Rate, options.Duration, queryCount, MaxQueryCount)
	}
	queries, offsets := buildSchedule(int(queryCount), options)
	asksBefore := scrapeAskCounts(ctx, options.Nodes)
	stopMonitor := startMonitor(options.Nodes)

	run := &Run{Options: options, Start: recorder.GetTime(), Queries: queries}
	var group sync.WaitGroup
	for index := range queries {
		query := &queries[index]
		query.Scheduled = run.Start + offsets[index]
		if !waitForSendTime(ctx, query.Scheduled-recorder.GetTime(), options.Stop) {
			run.Queries, run.Options.Duration = queries[:index], offsets[index]
			break
		}
		group.Go(func() { recorder.Record(ctx, query.Operation) })
	}
	group.Wait()

	monitor := stopMonitor()
	run.DownNodes, run.usage = monitor.listDownNodes(), monitor.summarizeUsage(max(len(run.Queries), 1))
	run.asks = subtractAskCounts(scrapeAskCounts(ctx, options.Nodes), asksBefore)
	return run, ctx.Err()
}

// SelectPeriod returns the part of the run that was scheduled from start until end, without resource use.
func (r *Run) SelectPeriod(start, end time.Duration) *Run {
	period := &Run{Options: r.Options, Start: start}
	period.Options.Duration = end - start
	for _, query := range r.Queries {
		if start <= query.Scheduled && query.Scheduled < end {
			period.Queries = append(period.Queries, query)
		}
	}
	return period
}

// waitForSendTime returns false if the run has been stopped.
func waitForSendTime(ctx context.Context, delay time.Duration, stop <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-stop:
	case <-time.After(delay):
		return true
	}
	return false
}

// buildSchedule draws everything in advance, so that the timed phase only sends.
// Query ids are new on every run, since a saved id is answered without a gather.
func buildSchedule(queryCount int, options Options) (queries []Query, offsets []time.Duration) {
	const runIDLength = 10
	runID := rand.Text()[:runIDLength]
	traffic, random := synth.NewTraffic(options.Seed), mathrand.New(mathrand.NewPCG(options.Seed, 0))
	for index := range queryCount {
		drawn := traffic.DrawQuery()
		operation := &history.Operation{Kind: history.Submit, QueryID: fmt.Sprintf("load-%s-%d", runID, index), Profile: drawn.Profile}
		queries = append(queries, Query{Class: drawn.Class, Operation: operation})
		offsets = append(offsets, time.Duration(random.Int64N(int64(options.Duration))))
	}
	slices.Sort(offsets)
	return queries, offsets
}
