// Package faultrun injects a schedule of faults into a local cluster under load,
// and checks the recorded history against the system's promises.
package faultrun

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/load"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/synth"
)

const (
	// maxFaultDuration sizes the query schedule, which is drawn in advance.
	maxFaultDuration = 30 * time.Second
	minScheduleTime  = 20 * time.Minute
	// probeShare is the rate of the repeated requests, relative to Options.Rate.
	probeShare = 0.5
)

// Options describes a run.
type Options struct {
	Faults []Fault
	// Rate is the steady number of new queries per second, and OverloadRate is added by the fault "overload".
	Rate, OverloadRate float64
	// HoldDuration is how long a fault lasts, and SettleDuration the time between a recovery and the next fault.
	HoldDuration, SettleDuration time.Duration
	Seed                         uint64
	// SampleShare is history.CheckOptions.SampleShare.
	SampleShare float64
	// ScratchDirectory is an absolute path for snapshots and later exports.
	ScratchDirectory string
	Logf             func(format string, arguments ...any)
}

type runner struct {
	ctx      context.Context //nolint:containedctx // A runner lives for one call of Run.
	options  Options
	cluster  *localcluster.Cluster
	recorder *history.Recorder
	random   *rand.Rand
	traffic  *synth.Traffic

	err            error
	check          history.CheckOptions
	budgets        budgetReadings
	isDiskReplaced map[string]bool
	affectedSites  []string // by the current fault
	overloads      []*load.Run
	scratchCount   int
}

// Run injects options.Faults one after the other. The cluster must have been started with
// TraceReleases. An error means that the run could not finish, as when a node does not
// recover; broken promises are in the result.
func Run(ctx context.Context, cluster *localcluster.Cluster, options Options) (*Result, error) {
	target := &load.Target{Manifest: cluster.Manifest}
	r := &runner{
		ctx: ctx, options: options, cluster: cluster, random: rand.New(rand.NewPCG(options.Seed, 1)), traffic: synth.NewTraffic(options.Seed + 1),
		budgets: budgetReadings{}, isDiskReplaced: map[string]bool{},
	}
	var err error
	if r.check, err = target.NewCheckOptions(); err != nil {
		return nil, err
	}
	if r.recorder, err = target.NewRecorder(); err != nil {
		return nil, err
	}
	defer r.recorder.CloseIdleConnections()

	stop := make(chan struct{})
	var steady *load.Run
	var group sync.WaitGroup
	group.Go(func() {
		duration := min(max(time.Duration(len(options.Faults))*(maxFaultDuration+2*options.HoldDuration), minScheduleTime),
			time.Duration(load.MaxQueryCount/options.Rate)*time.Second)
		traffic := load.NewOptions(options.Rate, duration, options.Seed)
		traffic.Stop = stop
		steady, err = load.Send(ctx, r.recorder, traffic)
	})
	group.Go(func() { r.repeatRequests(stop) })
	result := &Result{Faults: r.injectFaults()}
	close(stop)
	group.Wait()
	if err = errors.Join(r.err, err); err != nil {
		return nil, err
	}
	return result, r.checkRun(steady, result)
}

func (r *runner) injectFaults() (results []FaultResult) {
	for len(r.recorder.ListOperations()) == 0 && r.err == nil {
		r.sleep(pollInterval)
	}
	r.sleep(r.options.SettleDuration)
	for index, fault := range r.options.Faults {
		result := FaultResult{Fault: fault, Start: r.recorder.GetTime()}
		r.affectedSites = nil
		fault.inject(r)
		result.Undone = r.recorder.GetTime()
		r.waitUntilReady(r.cluster.Manifest.Nodes...)
		result.Ready = r.recorder.GetTime()
		r.sleep(r.options.SettleDuration)
		if r.err != nil {
			r.err = fmt.Errorf("fault %d (%s): %w", index+1, fault.Name, r.err)
			return nil
		}
		result.End = r.recorder.GetTime()
		// Otherwise the next fault would be blamed for, or would excuse, a failure of this one.
		r.recorder.WaitForInFlight()
		for _, site := range r.affectedSites {
			r.check.Downtimes = append(r.check.Downtimes, history.Outage{Site: site, Start: result.Start, End: result.End})
		}
		r.options.Logf("%7.1fs fault %d of %d: %s", result.Start.Seconds(), index+1, len(r.options.Faults), fault.Name)
		results = append(results, result)
	}
	return results
}

// repeatRequests reads or submits again earlier query ids, mostly recent ones, until stop is closed.
func (r *runner) repeatRequests(stop <-chan struct{}) {
	const resubmitShare, maxAge = 0.2, 10_000
	random := rand.New(rand.NewPCG(r.options.Seed, 2))
	ticker := time.NewTicker(time.Duration(float64(time.Second) / (probeShare * r.options.Rate)))
	defer ticker.Stop()
	var group sync.WaitGroup
	defer group.Wait()
	for {
		select {
		case <-stop:
			return
		case <-ticker.C:
		}
		earlier := r.recorder.GetRecentOperation(int(math.Pow(maxAge, random.Float64())) - 1)
		if earlier == nil {
			continue
		}
		operation := &history.Operation{Kind: history.Read, QueryID: earlier.QueryID}
		if earlier.Kind == history.Submit && random.Float64() < resubmitShare {
			operation.Kind, operation.Profile = history.Submit, earlier.Profile
		}
		group.Go(func() { r.recorder.Record(r.ctx, operation) })
	}
}

func (r *runner) checkRun(steady *load.Run, result *Result) error {
	if last := len(result.Faults) - 1; last >= 0 && steady.Start+steady.Options.Duration < result.Faults[last].Ready {
		return fmt.Errorf("the query schedule of %v ended before the last fault", steady.Options.Duration)
	}
	r.check.SampleShare = r.options.SampleShare
	for _, target := range r.cluster.Manifest.Nodes {
		if target.Offline {
			r.check.DownNodes = append(r.check.DownNodes, target.Name)
		}
	}
	checked, err := history.Check(r.ctx, r.recorder, r.check)
	if err != nil {
		return err
	}
	if result.PacketCount, err = r.checkBudgets(checked.Violations); err != nil {
		return err
	}
	operations := r.recorder.ListOperations()
	checkAvailability(operations, result.Faults, checked.Violations)
	result.OperationCount, result.Violations = len(operations), checked.Violations
	for index := range result.Faults {
		fault := &result.Faults[index]
		fault.Report = load.NewReport(steady.SelectPeriod(fault.Start, fault.End), checked, time.Second)
	}
	for _, run := range r.overloads {
		result.Overloads = append(result.Overloads, load.NewReport(run, checked, time.Second))
	}
	for _, report := range slices.Concat(result.Overloads, result.listReports(overloadName)) {
		if count := report.Misses[load.MissNeedlessEscalation]; count > 0 {
			checked.Violations.Addf(history.PromiseAvailable, overloadName, "%d needless escalations were saved: %q", count, report.NeedlessExamples)
		}
	}
	return nil
}
