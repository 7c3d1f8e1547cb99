// Package backend is the contract between a coordinator's HTTP API and the entry that answers its queries.
package backend

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/timing"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/definitions"
)

// Errors of a Backend.
var (
	// ErrNotFound means that the query id is certainly not saved.
	ErrNotFound = errors.New("no answer is saved under this query id")
	// ErrUnavailable wraps a temporary failure, after which the client retries with the same query id.
	ErrUnavailable = errors.New("temporarily unavailable")
	// ErrOverloaded is the ErrUnavailable of a query for which the backend had no capacity.
	ErrOverloaded = fmt.Errorf("%w", ErrUnavailable)
	// ErrDiscarded means that Query.PrepareSave has rejected the answer, which is therefore not saved.
	ErrDiscarded = errors.New("the answer was discarded")
)

// Query is an authorized request with a canonical profile.
type Query struct {
	ID        string
	Principal auth.Principal
	Profile   profile.Profile
	// RequestDigest identifies the profile as the request wrote it. The record keeps it.
	RequestDigest string
	// Definition is the one under which Profile is canonical. Every packet of the answer uses it.
	Definition *definitions.Loaded
	// Timeout is the time that remains to gather and save.
	Timeout time.Duration
	// Phases is nil, or holds the durations before PhaseAdmission. Submit sets the others before it returns.
	Phases *timing.Phases
	// IsConsultation asks for the strata of Profile, and so for an answer of method 6. It needs network version 6.
	// The answer's profile is the one that definition.PlanConsultation returns, and is by class if the sites lack regimens.
	IsConsultation bool
	// IsFurtherQuery marks a broader query or another endpoint of a consultation whose exact answer is of an earlier method.
	IsFurtherQuery bool
	// PrepareSave is nil, or returns the arguments of kv.Write.SetIndexNames for a new answer. Its only error is ErrDiscarded.
	PrepareSave func(*answer.Record) (indexNames []string, err error)
	// MinGatherTime is 0, or the shortest gather after which a silent site counts as late and not as shed.
	MinGatherTime time.Duration
	// IsBackground marks a query that no user waits for. It is refused, and never queued, unless the backend has capacity to spare.
	IsBackground bool
}

// Backend computes, saves and reads answers.
type Backend interface {
	// CheckCapacity returns ErrUnavailable if Submit would refuse a query at once.
	CheckCapacity() error
	// Submit returns the record that is saved under query.ID, which can be an earlier query's. The caller may release it.
	Submit(ctx context.Context, query Query) (*answer.Record, error)
	// Get returns the saved record of queryID, or ErrNotFound.
	Get(ctx context.Context, queryID string) (*answer.Record, error)
	// IsKnownGene reports whether some site's catalog holds gene. It returns
	// ErrUnavailable until the catalogs are loaded.
	IsKnownGene(ctx context.Context, gene string) (bool, error)
	GetStatus() client.NetworkStatus
}

// coverageReasons are the reasons of an escalation that missing or refusing sites caused.
var coverageReasons = []string{answer.ReasonSiteCoverage, answer.ReasonEvidenceCoverage, answer.ReasonBudgetExhausted, answer.ReasonDecisiveSiteMissing}

// ListCoverageReasons returns those among the reasons of record.
func ListCoverageReasons(record *answer.Record) []string {
	return slices.DeleteFunc(slices.Clone(record.Decision.Reasons), func(reason string) bool { return !slices.Contains(coverageReasons, reason) })
}

// LacksCoverage reports whether record escalates because sites were missing or refused.
func LacksCoverage(record *answer.Record) bool { return len(ListCoverageReasons(record)) > 0 }

// GatherError is the cause of a query that failed for lack of its sites. Another profile
// or timeout may succeed, so it says nothing about the coordinator.
type GatherError struct{ Cause error }

func (e GatherError) Error() string { return e.Cause.Error() }

// Unwrap returns Cause.
func (e GatherError) Unwrap() error { return e.Cause }
