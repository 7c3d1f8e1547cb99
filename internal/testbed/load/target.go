package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// sendGCPercent trades the generator's memory for CPU that the cluster can use.
const sendGCPercent = 400

// Target is a cluster to load. A manifest supplies every field that is empty.
type Target struct {
	// Manifest is nil for a cluster that `cluster up` did not start.
	Manifest    *manifest.Manifest
	URLs        []string
	Tokens      manifest.Tokens
	CAFile      string
	NetworkFile string // empty selects the default therapies and vocabulary
	CasesDir    string // empty skips the comparison with case files
	DownSites   []string
	// ChangingSites may each join or leave the roster once during the load.
	ChangingSites []string
	// IsOtherRelease is history.CheckOptions.IsOtherRelease.
	IsOtherRelease bool
	// MaxRebuiltSiteCount is the limit of selectEstimatedSites. Zero means no limit.
	MaxRebuiltSiteCount int
	// Progress, if set, gets the latencies before the check begins.
	Progress io.Writer
	// Log may be nil. It gets the requests of the recorder and of the requesters.
	Log     *history.Log
	Clients Clients
}

func (t *Target) getManifest() *manifest.Manifest { return cmp.Or(t.Manifest, &manifest.Manifest{}) }

func (t *Target) buildClientOptions() (options client.Options, err error) {
	cluster := t.getManifest()
	options = client.Options{URLs: slices.Clone(t.URLs), Token: cmp.Or(t.Tokens.Clinician, cluster.Tokens.Clinician)}
	if len(options.URLs) == 0 {
		options.URLs = cluster.ListAPIURLs()
	}
	excludedURLs, err := findCoordinatorURLs(cluster, t.Clients.Excluded)
	options.URLs = slices.DeleteFunc(options.URLs, func(url string) bool { return slices.Contains(excludedURLs, url) })
	if path := cmp.Or(t.CAFile, cluster.CAFile); path != "" && err == nil {
		options.RootCAs, err = pki.LoadPool(path)
	}
	return options, err
}

// NewRecorder returns a recorder that spreads its requests over the target's coordinators.
func (t *Target) NewRecorder() (*history.Recorder, error) {
	options, err := t.buildClientOptions()
	if err != nil {
		return nil, err
	}
	return history.NewRecorder(options, cmp.Or(t.Tokens.Auditor, t.getManifest().Tokens.Auditor), t.Log)
}

// SendAsRequesters is Send with the target's clients, after their sign-in.
func (t *Target) SendAsRequesters(ctx context.Context, recorder *history.Recorder, options Options) (*Run, error) {
	queryCount, countErr := options.CountQueries()
	clientOptions, clientErr := t.buildClientOptions()
	singledOutURLs, patternErr := findCoordinatorURLs(t.getManifest(), t.Clients.SingledOut)
	tokens, tokenErr := t.listTokens(clientOptions.Token, queryCount)
	err := errors.Join(countErr, clientErr, patternErr, tokenErr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if options.requesters, err = signInRequesters(ctx, recorder, clientOptions, t.Clients.Kind, tokens); err != nil {
		return nil, err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(sendGCPercent))
	run, err := Send(ctx, recorder, options)
	if err != nil {
		return run, err
	}
	run.tokenCount, run.singledOutURLs = len(slices.Compact(tokens)), singledOutURLs
	return run, run.readExactAnswers(ctx)
}

// NewCheckOptions loads the target's definition and lists its case files.
func (t *Target) NewCheckOptions() (options history.CheckOptions, err error) {
	cluster, network := t.getManifest(), &config.Network{}
	if path := cmp.Or(t.NetworkFile, cluster.NetworkFile); path != "" {
		if network, err = config.LoadDistributedNetwork(path); err != nil {
			return options, err
		}
	}
	options = history.CheckOptions{SampleShare: 1, DownNodes: t.DownSites, IsOtherRelease: t.IsOtherRelease}
	if options.Definition, err = network.Definition(); err != nil {
		return options, err
	}
	if directory := cmp.Or(t.CasesDir, cluster.CasesDir); directory != "" {
		if err := writeAbsentCases(cluster, directory); err != nil {
			return options, err
		}
		options.CaseFiles, err = history.FindCaseFiles(directory)
	}
	return options, err
}

// writeAbsentCases generates the case files of the synthetic sites that run on other hosts.
func writeAbsentCases(cluster *manifest.Manifest, directory string) error {
	if cluster.Synthetic == nil {
		return nil
	}
	network, err := synth.NewNetwork(synth.Options(*cluster.Synthetic))
	if err != nil {
		return err
	}
	return synth.WriteCaseFiles(directory, slices.DeleteFunc(network.Sites, func(site synth.Site) bool {
		_, err := os.Stat(site.GetCasePath(directory))
		return err == nil
	}), 0)
}

// Benchmark sends traffic to the target and checks the history. sampleShare is
// history.CheckOptions.SampleShare. The caller must look at the report's violations.
func (t *Target) Benchmark(ctx context.Context, options Options, sampleShare float64, windowLength time.Duration) (*Report, error) {
	if !(sampleShare >= 0 && sampleShare <= 1) || windowLength < time.Second {
		return nil, fmt.Errorf("the check's sample share %v must be between 0 and 1, and the window %v at least 1s", sampleShare, windowLength)
	}
	checkOptions, err := t.NewCheckOptions()
	if err != nil {
		return nil, err
	}
	recorder, err := t.NewRecorder()
	if err != nil {
		return nil, err
	}
	defer recorder.CloseIdleConnections()
	options.Nodes = t.getManifest().Nodes
	var localSites []localSite
	if !t.IsOtherRelease {
		if localSites, err = listLocalSites(t.getManifest()); err != nil {
			return nil, err
		}
	}
	if options.ScarceShare > 0 {
		checkOptions.Policies, _ = readPolicies(localSites, 0)
		if options.scarceProfiles, err = findScarceProfiles(ctx, &checkOptions, options.Seed); err != nil {
			return nil, err
		}
		debug.FreeOSMemory() // The search built every site's evidence, which must not be collected during the timed phase.
	}
	rosterBefore, err := recorder.ReadRoster(ctx)
	if err != nil {
		return nil, err
	}
	run, err := t.SendAsRequesters(ctx, recorder, options)
	if err != nil {
		return nil, err
	}
	if t.Progress != nil {
		fmt.Fprintln(t.Progress, run.describeUncheckedLatency())
	}
	if err := run.writeTrace(); err != nil {
		return nil, err
	}
	// An overloaded cluster still gets its report; every site is then expected in every answer.
	if rosterAfter, err := recorder.ReadRoster(ctx); err == nil {
		checkOptions.RosterChanges = history.CompareRosters(rosterBefore, rosterAfter, t.ChangingSites)
	}
	checkOptions.SampleShare, checkOptions.DownNodes = sampleShare, slices.Concat(checkOptions.DownNodes, run.DownNodes)
	checkOptions.Downtimes = run.listDowntimes()
	var notes []string
	maxRebuiltCount := cmp.Or(t.MaxRebuiltSiteCount, math.MaxInt)
	if current, err := t.NewCheckOptions(); err == nil && current.Definition.Digest() != checkOptions.Definition.Digest() {
		checkOptions.NextDefinition = current.Definition
	} else {
		checkOptions.Policies, notes = readPolicies(localSites, maxRebuiltCount)
	}
	checkOptions.EstimatedSites = selectEstimatedSites(&checkOptions, maxRebuiltCount)
	if len(checkOptions.EstimatedSites) > 0 {
		notes = append(notes, fmt.Sprintf("%d sites exceed --check-sites: their packets are not compared with the case files, and their missing ones are estimated", len(checkOptions.EstimatedSites)))
	}
	result, err := history.Check(ctx, recorder, checkOptions)
	if err != nil {
		return nil, fmt.Errorf("the check could not finish: %w", err)
	}
	if checkOptions.NextDefinition != nil {
		notes = append(notes, describeDefinitionChange(result))
	}
	report := NewReport(run, result, windowLength)
	report.Check.Notes, report.Check.IsOtherRelease = notes, t.IsOtherRelease
	return report, nil
}
