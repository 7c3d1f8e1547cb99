package history

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
)

const (
	// readsPerCore hides the network delay of the reads.
	readsPerCore = 16
	// finalReadTimeout is how long the cluster may stay unavailable for a read of the check.
	finalReadTimeout = 30 * time.Second
)

// Outage is a period, on the recorder's clock, in which a site was down.
// End is 0 while it lasts.
type Outage struct {
	Site       string
	Start, End time.Duration
}

// CheckOptions describes the cluster that a history was recorded on.
type CheckOptions struct {
	Definition *definition.Definition
	// NextDefinition is nil, or has the other therapies under which each site built its evidence version 2 during the history.
	NextDefinition *definition.Definition
	// CaseFiles may be nil, which skips the comparison with the case files and
	// counts every escalation that a live site could have changed as needless.
	CaseFiles CaseFiles
	// PrunedImports is keyed by the path of the import's case file.
	PrunedImports map[string]PrunedImport
	// Policies describes, by site, the evidence versions that were built from its one case
	// file. A site without an entry has the default floor and no withdrawn patient.
	Policies map[string]SitePolicy
	// SampleShare is the share of the answers whose packets are checked, up to 1.
	// Every answer is re-read, and every possibly needless escalation is examined.
	SampleShare float64
	// EstimatedSites names the sites whose guard is not rebuilt, which saves most of the check's time. Their
	// replies are not compared with the case files, and a missing one is estimated by the unguarded counts.
	EstimatedSites map[string]bool
	// An escalation is not needless if only the replies of these sites would have prevented it:
	// those in DownNodes, and those with a period in Downtimes that overlaps the query.
	DownNodes []string
	Downtimes []Outage
	// Outages are the periods in which a site certainly could not answer.
	Outages []Outage
	// RosterChanges names the only sites that an answer may omit, before they join or after they leave.
	RosterChanges RosterChanges
	// IsOtherRelease is set if the sites run a release whose guard omits other patients. The case files
	// then only estimate the replies of missing sites, and no reply or bound is compared with them.
	IsOtherRelease bool
	// MayLackSections is set if the network version rose during the history. A site sends the sections only after its rebuild.
	MayLackSections bool
}

// Verdict is what the check found out about one saved answer.
type Verdict struct {
	ClosedBy     string
	IsSuggestion bool
	// HasNextDefinition is set for an answer under CheckOptions.NextDefinition.
	HasNextDefinition bool
	// IsSettled is set when the answer says that its missing sites cannot change it.
	IsSettled bool
	// IsRefused is set when a site refused for its budget.
	IsRefused bool
	// IsNeedless is set for an escalation that the replies of live sites would have prevented.
	IsNeedless bool
	// Missing, with the largest site first, and Reasons are set for a needless escalation.
	Missing []MissingSite
	Reasons []string
	// IsPacketChecked is set when the packets were read and checked.
	IsPacketChecked bool
	// HasFigures is set when the answer shows a therapy, and IsFlagged when it has missing_could_change_top.
	HasFigures, IsFlagged bool
	// HasWithheld is set when a site withheld its packet.
	HasWithheld bool

	// The remaining fields need case files. HasPatients is set when any site has a packet for the profile.
	HasPatients bool
	// LatePatientShare is the share of those packets' patients who are at missing sites outside DownNodes.
	LatePatientShare float64
	// WithheldPatientShare is the share of those who are at abstaining sites.
	WithheldPatientShare float64
	// IsCompared is set for a sampled answer that was compared with the answer of all sites.
	IsCompared bool
	// IsDifferent is set for figures with another status than that answer has, or that do not suggest its leader.
	IsDifferent bool
	// HasLostFigures is set when only that answer has figures.
	HasLostFigures bool
}

// Result is the outcome of a check.
type Result struct {
	Violations *Violations
	// Verdicts holds the saved answers by query id.
	Verdicts map[string]Verdict
	// OmittedShare is Truth.getOmittedShare, or 0 without case files.
	OmittedShare float64
	// HeardShares holds, for each site outside DownNodes, the share of the answers that do not list it as missing.
	HeardShares  map[string]float64
	HasCaseFiles bool
	Elapsed      time.Duration
}

type checker struct {
	options  CheckOptions
	recorder *Recorder
	// estimate is nil without case files. truth is the same, or nil for another release.
	estimate, truth *Truth
	// next checks the answers under CheckOptions.NextDefinition.
	next          *checker
	participation *participation
	changes       *changeChecker
	violations    *Violations
}

// Check reads every query id of the history once more and checks all
// operations. No request may be in progress. An error means that the check
// could not finish; broken promises are in the result.
func Check(ctx context.Context, recorder *Recorder, options CheckOptions) (*Result, error) {
	start := time.Now()
	operationsByID := map[string][]*Operation{}
	var profiles []profile.Profile
	for _, operation := range recorder.ListOperations() {
		operationsByID[operation.QueryID] = append(operationsByID[operation.QueryID], operation)
		if operation.Kind == Submit {
			profiles = append(profiles, operation.Profile)
		}
	}
	result := &Result{Violations: NewViolations(), Verdicts: make(map[string]Verdict, len(operationsByID))}
	c := &checker{options: options, recorder: recorder, participation: &participation{}, changes: newChangeChecker(options.RosterChanges), violations: result.Violations}
	if options.CaseFiles != nil {
		strataProfiles, err := c.readStrataProfiles(ctx, operationsByID)
		if err != nil {
			return nil, err
		}
		if err := c.computeTruths(ctx, profiles, strataProfiles); err != nil {
			return nil, err
		}
		result.HasCaseFiles, result.OmittedShare = true, c.estimate.getOmittedShare()
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsPerCore * runtime.GOMAXPROCS(0))
	for _, id := range slices.Sorted(maps.Keys(operationsByID)) {
		group.Go(func() error {
			verdict, err := c.checkQuery(ctx, id, operationsByID[id])
			if verdict != nil {
				mutex.Lock()
				defer mutex.Unlock()
				result.Verdicts[id] = *verdict
			}
			return err
		})
	}
	err := group.Wait()
	c.changes.reportViolations(c.violations)
	result.HeardShares, result.Elapsed = c.participation.computeHeardShares(options.DownNodes), time.Since(start)
	return result, err
}

// readUntilCertain repeats a read until it returns 200 or 404.
func (c *checker) readUntilCertain(ctx context.Context, kind Kind, id string) (*Operation, []byte, error) {
	const retryDelay = 100 * time.Millisecond
	deadline := time.Now().Add(finalReadTimeout)
	for ctx.Err() == nil {
		operation := &Operation{Kind: kind, QueryID: id}
		body := c.recorder.send(ctx, operation)
		if operation.StatusCode == http.StatusOK || operation.StatusCode == http.StatusNotFound {
			return operation, body, nil
		}
		if time.Now().After(deadline) || operation.StatusCode == http.StatusUnauthorized || operation.StatusCode == http.StatusForbidden {
			return nil, nil, fmt.Errorf("read query %s: %w", id, operation.Err)
		}
		time.Sleep(retryDelay)
	}
	return nil, nil, ctx.Err()
}

// checkQuery returns nil for an id without a well-formed saved answer.
func (c *checker) checkQuery(ctx context.Context, id string, operations []*Operation) (*Verdict, error) {
	finalRead, answerJSON, err := c.readUntilCertain(ctx, readAsAuditor, id)
	if err != nil {
		return nil, err
	}
	operations = append(operations, finalRead)
	if !isLinearizable(operations) {
		c.violations.Addf(PromiseSaved, id, "no write-once register gives these results: %v", operations[max(0, len(operations)-10):])
	}
	if finalRead.StatusCode != http.StatusOK {
		return nil, nil
	}
	var saved Answer
	if err := json.Unmarshal(answerJSON, &saved); err != nil || saved.QueryID != id {
		c.violations.Addf(PromiseSaved, id, "the answer has query_id %q (parse error: %v)", saved.QueryID, err)
		return nil, nil
	}
	if !c.checkSubmissions(&saved, operations) {
		return nil, nil
	}
	if c, err = c.selectDefinition(ctx, id); err != nil {
		return nil, err
	}
	c.checkAnswer(&saved, operations)

	downSites := c.listDownSites(operations[:len(operations)-1])
	verdict := newVerdict(&saved, downSites)
	verdict.HasNextDefinition = c.options.NextDefinition != nil
	c.participation.addAnswer(&saved)
	if c.estimate != nil {
		c.estimate.measureOmission(verdict, &saved, c.options.DownNodes)
	}
	isSampled := float64(xxhash.Sum64String(id)) <= c.options.SampleShare*math.MaxUint64
	if !isSampled && !verdict.IsNeedless {
		return verdict, nil
	}
	packetsRead, packetsJSON, err := c.readUntilCertain(ctx, ReadPackets, id)
	if err != nil {
		return nil, err
	}
	var packets PacketsDocument
	if err := errors.Join(packetsRead.Err, json.Unmarshal(packetsJSON, &packets)); err != nil {
		c.violations.Addf(PromiseSaved, id, "the packets are unreadable: %v", err)
		return verdict, nil
	}
	verdict.IsPacketChecked = true
	checkPackets(&saved, &packets, packetsJSON, c.truth, c.violations)
	if err := answer.Verify(answerJSON, packetsJSON); err != nil {
		c.violations.Addf(PromiseCountedOnce, id, "%v", err)
	} else if c.estimate != nil {
		if err := c.estimate.compareWithAllSites(verdict, &saved, packetsJSON, downSites); err != nil {
			return nil, err
		}
		verdict.IsCompared = isSampled
	}
	if verdict.IsNeedless {
		verdict.Missing, verdict.Reasons = c.listMissingSites(&saved), saved.Reasons
	}
	return verdict, nil
}

// MissingSite is a site that an answer lacks. PatientCount is that of its packet, or 0 without case files.
type MissingSite struct {
	AbsentSite
	PatientCount int
}

func (c *checker) listMissingSites(saved *Answer) []MissingSite {
	sites := make([]MissingSite, len(saved.Missing))
	for index, absent := range saved.Missing {
		sites[index].AbsentSite = absent
		if c.estimate != nil {
			sites[index].PatientCount = c.estimate.countLatestWithFindings(saved, absent.Site)
		}
	}
	slices.SortStableFunc(sites, func(a, b MissingSite) int { return cmp.Compare(b.PatientCount, a.PatientCount) })
	return sites
}

func (c *checker) listDownSites(operations []*Operation) []string {
	sites := slices.Clip(c.options.DownNodes)
	first := slices.MinFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	for _, downtime := range c.options.Downtimes {
		if downtime.Start <= first.End && first.Start <= downtime.End {
			sites = append(sites, downtime.Site)
		}
	}
	return sites
}

// newVerdict sets IsNeedless for every escalation that misses a live site that could matter.
func newVerdict(saved *Answer, downSites []string) *Verdict {
	isSiteCoverageLow := saved.Coverage.Site < requiredSiteCoverage
	couldMatter := func(site AbsentSite) bool { return site.MayHoldCases || isSiteCoverageLow }
	verdict := &Verdict{ClosedBy: saved.ClosedBy, IsSuggestion: saved.IsSuggestion(), IsSettled: !saved.MissingCouldChangeTop}
	verdict.HasFigures, verdict.IsFlagged = saved.HasFigures(), saved.MissingCouldChangeTop
	verdict.HasWithheld = saved.WithheldSiteCount > 0
	verdict.IsRefused = slices.ContainsFunc(saved.Refused, func(site AbsentSite) bool { return site.Reason != "paused" && site.Reason != reasonDuplicate })
	if !verdict.IsSuggestion {
		verdict.IsSettled = !slices.ContainsFunc(saved.Missing, couldMatter)
		verdict.IsNeedless = slices.ContainsFunc(saved.Missing, func(site AbsentSite) bool {
			return couldMatter(site) && !slices.Contains(downSites, site.Site)
		}) || verdict.HasWithheld && !saved.HasFigures()
	}
	return verdict
}

// isSubmissionOf allows for a consultation that has a stated line in place of "after", or classes in place of regimens.
func (c *checker) isSubmissionOf(saved *Answer, operation *Operation) bool {
	submitted := operation.Profile
	if len(saved.Strata) > 0 && c.options.Definition != nil {
		submitted, _ = c.options.Definition.PlanConsultation(submitted)
		if !saved.Profile.IsRegimenLevel() {
			submitted.TherapyLevel = ""
		}
	}
	return submitted.Key() == saved.Profile.Key() && (operation.IsConsultation || len(saved.Strata) == 0)
}

// checkSubmissions reports whether the answer's profile was submitted under its id. It also
// checks that no site contributed that was down from the first submission until the answer was seen.
func (c *checker) checkSubmissions(saved *Answer, operations []*Operation) bool {
	firstSubmitted, firstSeen := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64)
	for _, operation := range operations {
		if operation.Kind == Submit && c.isSubmissionOf(saved, operation) {
			firstSubmitted = min(firstSubmitted, operation.Start)
		}
		if operation.StatusCode == http.StatusOK {
			firstSeen = min(firstSeen, operation.End)
		}
	}
	if firstSubmitted > firstSeen {
		c.violations.Addf(PromiseSaved, saved.QueryID, "the answer has profile %s, which had not been submitted under this id", saved.Profile.Key())
		return false
	}
	for _, outage := range c.options.Outages {
		if outage.Start < firstSubmitted && firstSeen < cmp.Or(outage.End, math.MaxInt64) &&
			!slices.ContainsFunc(saved.Missing, func(site AbsentSite) bool { return site.Site == outage.Site }) &&
			!slices.Contains(saved.Refused, AbsentSite{Site: outage.Site, Reason: reasonDuplicate}) {
			c.violations.Addf(PromiseDisclosure, saved.QueryID, "site %s is not missing, but it was down from %v to %v", outage.Site, outage.Start, outage.End)
		}
	}
	return true
}
