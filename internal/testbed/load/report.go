package load

import (
	"net/http"
	"slices"
	"strconv"
	"time"

	"tolvera.example/oncopool/internal/testbed/history"
)

// Keys of Report.Misses.
const (
	MissError              = "error"
	MissBudgetRefusal      = "budget_refusal"
	MissNeedlessEscalation = "needless_escalation"
)

// Report is the result of a run and of its check.
type Report struct {
	Rate            float64 `json:"rate"`
	DurationSeconds float64 `json:"duration_s"`
	Seed            uint64  `json:"seed"`
	FirstSeenShare  float64 `json:"first_seen_share"`
	BurstShare      float64 `json:"burst_share"`
	PauseShare      float64 `json:"pause_share"`
	TokenCount      int     `json:"token_count"`
	// AnsweredRate is the queries that got a saved answer, per second from the start to the end of the schedule or the last answer.
	AnsweredRate float64 `json:"answered_rate"`

	Overall Latency `json:"overall"`
	// Settled covers the answers that their missing sites cannot change, the errors and the needless escalations.
	Settled    Latency            `json:"settled"`
	ByClass    map[string]Latency `json:"by_class"`
	ByClosedBy map[string]Latency `json:"by_closed_by"`
	// ByHome is empty unless coordinators are singled out.
	ByHome  map[string]Latency `json:"by_home"`
	Windows []Window           `json:"windows"`
	// Breakdowns is empty if the coordinators send no Server-Timing header.
	Breakdowns []Breakdown `json:"breakdowns"`
	// WaitingShare is that of the queries with such a header that waited for a late site after the first round.
	WaitingShare float64 `json:"waiting_share"`

	SuggestionCount int            `json:"suggestion_count"`
	EscalationCount int            `json:"escalation_count"`
	Misses          map[string]int `json:"misses"`
	// Errors counts the failed queries by HTTP status; "0" is no response.
	Errors     map[string]int `json:"errors"`
	FirstError string         `json:"first_error,omitempty"`
	// NeedlessExamples describes the first needless escalations.
	NeedlessExamples []string `json:"needless_examples,omitempty"`
	// MaxSendLagMillis is the longest time by which the generator was late. Latencies include it.
	MaxSendLagMillis float64 `json:"max_send_lag_ms"`

	// CPUMillisPerQuery sums Usage over the cluster's roles, without the generator.
	CPUMillisPerQuery float64              `json:"cpu_ms_per_query"`
	Usage             map[string]RoleUsage `json:"usage"`
	SiteAskCount      float64              `json:"site_ask_count"`
	RepeatedAskCount  float64              `json:"repeated_ask_count"`
	SecondRoundCount  float64              `json:"second_round_count"`
	DownNodes         []string             `json:"down_nodes"`

	Cost  Cost         `json:"cost"`
	Check CheckSummary `json:"check"`
}

// Window covers the queries scheduled from StartSeconds until the next window.
type Window struct {
	StartSeconds float64 `json:"start_s"`
	Overall      Latency `json:"overall"`
	Settled      Latency `json:"settled"`
	// SingledOut covers the queries whose home coordinator is singled out. The other two fields then omit them.
	SingledOut Latency `json:"singled_out,omitzero"`
}

// CheckSummary says how much was checked and what was found.
type CheckSummary struct {
	RereadCount int `json:"reread_count"`
	// VerifiedCount answers were recomputed from their packets, which were also
	// compared with the case files if HasCaseFiles is set and IsOtherRelease is not.
	VerifiedCount  int                 `json:"verified_count"`
	HasCaseFiles   bool                `json:"has_case_files"`
	IsOtherRelease bool                `json:"is_other_release,omitempty"`
	OmittedShare   float64             `json:"guard_omitted_share"`
	Seconds        float64             `json:"seconds"`
	Violations     *history.Violations `json:"violations"`
	// Notes names the sites that do not have the default policy or their first evidence version.
	Notes []string `json:"notes,omitempty"`
}

// latencyGroups accumulates one Latency per key.
type latencyGroups[Key comparable] map[Key]*latencyGroup

func (groups latencyGroups[Key]) getGroup(key Key) *latencyGroup {
	if groups[key] == nil {
		groups[key] = &latencyGroup{}
	}
	return groups[key]
}

func (groups latencyGroups[Key]) summarize() map[Key]Latency {
	summaries := map[Key]Latency{}
	for key, group := range groups {
		summaries[key] = group.summarize()
	}
	return summaries
}

// NewReport summarizes run. windowLength must be positive.
func NewReport(run *Run, result *history.Result, windowLength time.Duration) *Report {
	report := &Report{
		Rate: run.Options.Rate, DurationSeconds: run.Options.Duration.Seconds(), Seed: run.Options.Seed,
		FirstSeenShare: run.Options.FirstSeenShare, BurstShare: run.Options.BurstShare, PauseShare: run.Options.PauseShare,
		TokenCount: run.tokenCount, Cost: newCost(result), Breakdowns: run.listBreakdowns(windowLength),
		WaitingShare: run.computeWaitingShare(),
		Misses:       map[string]int{MissError: 0, MissBudgetRefusal: 0, MissNeedlessEscalation: 0}, Errors: map[string]int{},
		Usage: run.usage, SiteAskCount: run.asks.total, RepeatedAskCount: run.asks.repeated, SecondRoundCount: run.asks.secondRound, DownNodes: run.DownNodes,
		Check: CheckSummary{
			RereadCount: len(result.Verdicts), HasCaseFiles: result.HasCaseFiles, OmittedShare: result.OmittedShare,
			Seconds: result.Elapsed.Seconds(), Violations: result.Violations,
		},
	}
	for role, usage := range run.usage {
		if role != roleLoad {
			report.CPUMillisPerQuery += usage.CPUMillisPerQuery
		}
	}
	for _, verdict := range result.Verdicts {
		if verdict.IsPacketChecked {
			report.Check.VerifiedCount++
		}
	}
	var overall, settled latencyGroup
	answeringDuration := run.Options.Duration
	byClass, byClosedBy, byHome := latencyGroups[string]{}, latencyGroups[string]{}, latencyGroups[string]{}
	windows, settledWindows, singledOutWindows := latencyGroups[time.Duration]{}, latencyGroups[time.Duration]{}, latencyGroups[time.Duration]{}
	for _, query := range run.Queries {
		verdict, isSaved := result.Verdicts[query.Operation.QueryID]
		// 409 is right if a racing submission won, and otherwise a violation.
		isAnswered := isSaved && (query.Operation.StatusCode == http.StatusOK || query.Operation.StatusCode == http.StatusConflict)
		isMiss := report.countOutcome(run, query, verdict, isAnswered)
		windowStart := (query.Scheduled - run.Start).Truncate(windowLength)
		groups := []*latencyGroup{&overall, byClass.getGroup(string(query.Class))}
		if isAnswered {
			groups = append(groups, byClosedBy.getGroup(verdict.ClosedBy))
			answeringDuration = max(answeringDuration, query.Operation.End-run.Start)
		}
		isSettled := !isAnswered || verdict.IsSettled || verdict.IsNeedless
		if isSettled {
			groups = append(groups, &settled)
		}
		if slices.Contains(run.singledOutURLs, query.Home) {
			groups = append(groups, byHome.getGroup("singled_out"), singledOutWindows.getGroup(windowStart))
		} else {
			groups = append(groups, windows.getGroup(windowStart))
			if isSettled {
				groups = append(groups, settledWindows.getGroup(windowStart))
			}
			if len(run.singledOutURLs) > 0 {
				groups = append(groups, byHome.getGroup("other"))
			}
		}
		for _, group := range groups {
			group.addQuery(query.getLatency(), isMiss)
		}
	}
	report.Overall, report.Settled = overall.summarize(), settled.summarize()
	report.ByClass, report.ByClosedBy, report.ByHome = byClass.summarize(), byClosedBy.summarize(), byHome.summarize()
	report.AnsweredRate = float64(report.SuggestionCount+report.EscalationCount) / answeringDuration.Seconds()
	for start := time.Duration(0); start < run.Options.Duration; start += windowLength {
		report.Windows = append(report.Windows, Window{
			start.Seconds(), windows.getGroup(start).summarize(), settledWindows.getGroup(start).summarize(), singledOutWindows.getGroup(start).summarize(),
		})
	}
	return report
}

func (r *Report) countOutcome(run *Run, query Query, verdict history.Verdict, isAnswered bool) (isMiss bool) {
	r.MaxSendLagMillis = max(r.MaxSendLagMillis, toMilliseconds(query.Operation.Start-query.Scheduled))
	if !isAnswered {
		r.Misses[MissError]++
		r.Errors[strconv.Itoa(query.Operation.StatusCode)]++
		if r.FirstError == "" && query.Operation.Err != nil {
			r.FirstError = query.Operation.Err.Error()
		}
		return true
	}
	if verdict.IsSuggestion {
		r.SuggestionCount++
	} else {
		r.EscalationCount++
	}
	switch {
	case verdict.IsRefused:
		r.Misses[MissBudgetRefusal]++
	case verdict.IsNeedless:
		const maxExampleCount = 10
		r.Misses[MissNeedlessEscalation]++
		if len(r.NeedlessExamples) < maxExampleCount {
			r.NeedlessExamples = append(r.NeedlessExamples, run.describeNeedlessEscalation(query, verdict))
		}
	}
	return verdict.IsRefused || verdict.IsNeedless
}
