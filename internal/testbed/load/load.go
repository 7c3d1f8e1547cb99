// Package load sends open-loop query traffic to a cluster and reports latency,
// misses and resource use after checking every answer.
package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// MaxQueryCount bounds Rate times Duration, because the history is held in memory.
const MaxQueryCount = 10_000_000

// Options describes the traffic.
type Options struct {
	Timing
	Rate float64 // mean queries per second
	// BurstShare of the queries arrive in bursts.
	BurstShare float64
	// ScarceShare of the queries have a profile that few sites hold. FirstSeenShare of the others have a new one.
	ScarceShare, FirstSeenShare float64
	// NamedShares applies to the queries outside ScarceShare.
	NamedShares synth.NamedShares
	// Nodes lists the processes to measure. It may be empty.
	Nodes []manifest.Node
	// Stop, if it is closed, ends the schedule early.
	Stop <-chan struct{}
	// SendQuery, if set, replaces the plain recording of the query with this index in the schedule.
	SendQuery func(index int, operation *history.Operation)

	// Target.Benchmark sets these. Without requesters the recorder's own client sends every query.
	requesters     []requester
	scarceProfiles []profile.Profile
}

// NewOptions returns Poisson traffic with the first-seen share of package synth, and no pauses.
func NewOptions(rate float64, duration time.Duration, seed uint64) Options {
	return Options{Timing: Timing{Duration: duration, Seed: seed}, Rate: rate, FirstSeenShare: synth.FirstSeenShare}
}

// CountQueries validates the options and returns the length of the schedule.
func (o *Options) CountQueries() (int, error) {
	for flag, share := range map[string]float64{"burst": o.BurstShare, "scarce": o.ScarceShare, "first-seen": o.FirstSeenShare} {
		if !(share >= 0 && share <= 1) {
			return 0, fmt.Errorf("--%s-share %v must be between 0 and 1", flag, share)
		}
	}
	if err := o.NamedShares.Validate(); err != nil {
		return 0, err
	}
	queryCount := o.Rate * o.Duration.Seconds()
	if !(o.Rate > 0 && queryCount >= 1 && queryCount <= MaxQueryCount) {
		return 0, fmt.Errorf("rate %v for duration %v gives %.0f queries; expected 1 to %d", o.Rate, o.Duration, queryCount, MaxQueryCount)
	}
	return int(queryCount), nil
}

// Query is one scheduled query and its outcome.
type Query struct {
	Class synth.Class
	// Home is the URL of the requester's coordinator.
	Home string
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

	usage          map[string]RoleUsage
	asks           askCounts
	tokenCount     int
	singledOutURLs []string
}

// Send submits Rate times Duration queries at random times,
// whether or not earlier ones have returned, and waits for them all.
func Send(ctx context.Context, recorder *history.Recorder, options Options) (*Run, error) {
	queryCount, err := options.CountQueries()
	if err != nil {
		return nil, err
	}
	if options.SendQuery == nil {
		options.SendQuery = func(_ int, operation *history.Operation) { recorder.Record(ctx, operation) }
	}
	queries := buildSchedule(queryCount, options)
	start, err := options.chooseStartTime()
	if err != nil {
		return nil, err
	}
	// The scrape precedes the pauses, because a paused site does not respond.
	waitForDelay(ctx, time.Until(start)-pauseLeadTime, nil)
	metricsBefore := scrapeNodes(ctx, options.Nodes)
	stopPauses := options.startPauses(ctx, options.Nodes, start)
	waitForDelay(ctx, time.Until(start)-monitorInterval, nil)
	stopMonitor := startMonitor(options.Nodes, options.PauseShare > 0)

	run := &Run{Options: options, Start: recorder.GetTime() + max(time.Until(start), 0), Queries: queries}
	var group sync.WaitGroup
	for index := range queries {
		query := &queries[index]
		query.Scheduled += run.Start
		if !waitForDelay(ctx, query.Scheduled-recorder.GetTime(), options.Stop) {
			run.Queries, run.Options.Duration = queries[:index], query.Scheduled-run.Start
			break
		}
		group.Go(func() { options.SendQuery(index, query.Operation) })
	}
	group.Wait()

	monitor := stopMonitor()
	stopPauses()
	asks, remoteUsage := compareScrapes(options.Nodes, metricsBefore, scrapeNodes(ctx, options.Nodes))
	run.asks, run.DownNodes, run.usage = asks, monitor.listDownNodes(), monitor.summarizeUsage(max(len(run.Queries), 1), remoteUsage...)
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

// waitForDelay returns false if the run has been stopped.
func waitForDelay(ctx context.Context, delay time.Duration, stop <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-stop:
	case <-time.After(delay):
		return true
	}
	return false
}
