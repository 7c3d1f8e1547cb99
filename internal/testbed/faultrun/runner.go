// Package faultrun injects a schedule of faults into a local cluster under load,
// and checks the recorded history against the system's promises.
//
// TestFaultSchedule in package endtoend runs it, and `-args -help` lists that test's flags. The faults are:
//
//   - Tolerated: kill- or pause- with site, coordinator, region, store, store-minority or one-of-each; wipe- or restore- with
//     store or site; restore-site-to-old-version, clone-site, import-version, duplicate-id and rolling-restart.
//   - Queries may fail: kill- or pause- with store-majority or all-stores; kill-all-sites, wipe-store-in-cold-start,
//     restore-store-in-cold-start and overload. The default -overload-rate exceeds the capacity of 2 cores only.
package faultrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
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
	// ScratchDirectory is an absolute path for snapshots, later exports and the history file.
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
	r := &runner{
		ctx: ctx, options: options, cluster: cluster, random: rand.New(rand.NewPCG(options.Seed, 1)), traffic: synth.NewTraffic(options.Seed + 1),
		budgets: budgetReadings{}, isDiskReplaced: map[string]bool{},
	}
	result := &Result{HistoryFile: filepath.Join(options.ScratchDirectory, "history.gz")}
	if err := os.MkdirAll(options.ScratchDirectory, 0o700); err != nil {
		return nil, err
	}
	var steady *load.Run
	err := WithWorkload(cluster.Manifest, result.HistoryFile, func(workload *Workload) (err error) {
		steady, result.Faults, err = r.recordRun(workload)
		return err
	})
	if err != nil {
		return nil, err
	}
	calls, err := history.ReadCalls(result.HistoryFile)
	if err != nil {
		return nil, err
	}
	return result, WithWorkload(cluster.Manifest, result.HistoryFile, func(workload *Workload) error { return r.checkRun(workload, calls, steady, result) })
}

// recordRun injects the faults under workload, and logs their periods.
func (r *runner) recordRun(workload *Workload) (steady *load.Run, faults []FaultResult, err error) {
	r.recorder = workload.Recorder
	if r.check, err = workload.Target.NewCheckOptions(); err != nil {
		return nil, nil, err
	}
	r.check.PrunedImports = map[string]history.PrunedImport{}
	options, stop := r.options, make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		duration := min(max(time.Duration(len(options.Faults))*(maxFaultDuration+2*options.HoldDuration), minScheduleTime),
			time.Duration(load.MaxQueryCount/options.Rate)*time.Second)
		traffic := load.NewOptions(options.Rate, duration, options.Seed)
		traffic.Stop = stop
		steady, err = workload.Send(r.ctx, traffic)
	})
	faults = r.injectFaults()
	close(stop)
	group.Wait()
	logPeriod := func(period history.FaultPeriod, start, end time.Duration) {
		period.Start, period.End = history.ToUnixMillis(start), history.ToUnixMillis(end)
		workload.Target.Log.WriteEvent(history.Event{Fault: &period})
	}
	for _, fault := range faults {
		logPeriod(history.FaultPeriod{Name: fault.Name, MayFail: !fault.IsTolerated}, fault.Start, fault.End)
	}
	for _, outage := range r.check.Outages {
		// The log truncates times to milliseconds, so the start is rounded up.
		logPeriod(history.FaultPeriod{Down: outage.Site}, outage.Start+time.Millisecond, cmp.Or(outage.End, r.recorder.GetTime()))
	}
	return steady, faults, errors.Join(r.err, err)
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

func (r *runner) checkRun(workload *Workload, calls history.Calls, steady *load.Run, result *Result) error {
	if last := len(result.Faults) - 1; last >= 0 && steady.Start+steady.Options.Duration < result.Faults[last].Ready {
		return fmt.Errorf("the query schedule of %v ended before the last fault", steady.Options.Duration)
	}
	r.check.SampleShare = r.options.SampleShare
	for _, target := range r.cluster.Manifest.Nodes {
		if target.Offline {
			r.check.DownNodes = append(r.check.DownNodes, target.Name)
		}
	}
	checked, err := workload.Check(r.ctx, calls, r.check)
	if err != nil {
		return err
	}
	if result.PacketCount, err = r.checkBudgets(checked.Violations); err != nil {
		return err
	}
	operations := r.recorder.ListOperations()
	result.OperationCount, result.Violations = len(operations), checked.Violations
	checkAvailability(operations, result.Faults, checked.Violations)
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
