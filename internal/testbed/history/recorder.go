// Package history records what clients send to a cluster and get back, and
// checks the record against the system's promises.
//
//   - saved: the calls on each id are linearizable for a write-once register. The packets have the answer's digest.
//   - counted_once: each packet equals a naive count of its case file. Equal sites count once. Verification reproduces the answer.
//   - coverage: every site is listed. Stated coverage never exceeds that of the case files. Figures meet both coverages.
//   - disclosure: nothing is under the floors, and no two packets of an evidence version differ by 1 or 2 patients. In fault runs, a site that was down throughout is missing.
//   - budget: in fault runs, every packet that reached a coordinator is charged and logged, within the limit.
//   - available: in fault runs, calls end within 3 s under tolerated faults. Overload saves no needless escalation.
//
// The check rebuilds the patients that the guard omits from the case files and the ledger, with the site's code. A load test opens
// the stored version instead beyond --check-sites, or after a migration, a definition change or an import that dropped unsent releases.
package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/profile"
)

// Kind is the request of an Operation.
type Kind string

// The requests of the HTTP API, as a history file names them. Record takes Submit and Read, and SendProbe the exported others.
const (
	Submit                 Kind = "submit"
	Read                   Kind = "read"
	ReadPackets            Kind = "packets"
	Verify                 Kind = "verify"
	ReadPacketsAsClinician Kind = "clinician-packets"
	ReadWithIssuedToken    Kind = "issued-token-read"
	readAsAuditor          Kind = "final-read"
)

// Operation is one call of the client, with all of its retries and hedges.
type Operation struct {
	Kind    Kind
	QueryID string
	// Profile is set for Submit, in canonical form.
	Profile profile.Profile
	// Submitter replaces the recorder's own client for Submit, and for Read if it is a *client.Client.
	Submitter Submitter
	// IsRacing marks a call that competes with others on its id. It goes to the next coordinator, and not to its requester's usual one.
	IsRacing bool
	// IsConsultation is set if Submitter submits consultations.
	IsConsultation bool

	// Start and End are on the recorder's clock.
	Start, End time.Duration
	// StatusCode is that of the last response, or 0 without one.
	StatusCode int
	// Digest is the hash of the body of a 200 response. The body itself is not kept.
	Digest uint64
	Err    error
	// AttemptCount and ServerTiming are those of client.Response.
	AttemptCount int
	ServerTiming string
}

func (o *Operation) String() string {
	return fmt.Sprintf("(%s from %v to %v: status %d, digest %x)", o.Kind, o.Start, o.End, o.StatusCode, o.Digest)
}

// Recorder sends operations, each to the next coordinator first, and keeps them.
// It is safe for concurrent use.
type Recorder struct {
	clinician, auditor *client.Client
	requestCount       atomic.Int64
	// log and transport are nil for a history that is only in memory.
	log       *Log
	transport http.RoundTripper

	mutex      sync.Mutex
	operations []*Operation
	// inFlight counts the operations that began since the last WaitForInFlight.
	inFlight *sync.WaitGroup
}

// NewRecorder returns a recorder that also writes to log, unless that is nil. options.Token must be a clinician's.
func NewRecorder(options client.Options, auditorToken string, log *Log) (r *Recorder, err error) {
	r = &Recorder{log: log, inFlight: &sync.WaitGroup{}}
	if log != nil {
		r.transport = r.WrapTransport(client.NewTransport(options.RootCAs))
		options.HTTPClient = &http.Client{Transport: r.transport}
	}
	if r.clinician, err = client.New(options); err != nil {
		return nil, err
	}
	options.Token = auditorToken
	r.auditor, err = client.New(options)
	return r, err
}

// clockOrigin is the zero of the monotonic clock that all recorders of the process share.
var clockOrigin = time.Now()

// GetTime reads the recorder's clock.
func (*Recorder) GetTime() time.Duration { return time.Since(clockOrigin) }

// ToUnixMillis converts a reading of the recorder's clock to the time of a history file.
func ToUnixMillis(reading time.Duration) int64 { return clockOrigin.Add(reading).UnixMilli() }

// AddCalls adds the operations of a history file to the history.
func (r *Recorder) AddCalls(calls Calls) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, call := range calls {
		r.operations = append(r.operations, &Operation{
			Kind: call.Kind, QueryID: call.QueryID, Profile: call.Profile, IsRacing: call.IsRacing, StatusCode: call.Status, Digest: call.Digest,
			Start: time.UnixMilli(call.Start).Sub(clockOrigin), End: time.UnixMilli(call.End).Sub(clockOrigin),
		})
	}
}

// Record sends operation, fills in its result, adds it to the history and returns the response's body.
func (r *Recorder) Record(ctx context.Context, operation *Operation) []byte {
	body := r.send(ctx, operation)
	if r.log != nil {
		r.log.WriteEvent(Event{Call: &loggedCall{
			exchange{operation.Kind, operation.QueryID, operation.Profile, ToUnixMillis(operation.Start), ToUnixMillis(operation.End), operation.StatusCode},
			operation.Digest, operation.IsRacing,
		}})
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
	return body
}

// WaitForInFlight returns when the operations that have begun have their results. Calls must not overlap.
func (r *Recorder) WaitForInFlight() {
	r.mutex.Lock()
	earlier := r.inFlight
	r.inFlight = &sync.WaitGroup{}
	r.mutex.Unlock()
	earlier.Wait()
}

// ListOperations returns the finished operations.
func (r *Recorder) ListOperations() []*Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.operations)
}

// GetRecentOperation returns the operation that finished age operations before the latest, or nil.
func (r *Recorder) GetRecentOperation(age int) *Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if age >= len(r.operations) {
		return nil
	}
	return r.operations[len(r.operations)-1-age]
}

// GetRandomOperation returns one of the finished operations, or nil.
func (r *Recorder) GetRandomOperation(random *rand.Rand) *Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.operations) == 0 {
		return nil
	}
	return r.operations[random.IntN(len(r.operations))]
}

// CloseIdleConnections releases the recorder's sockets.
func (r *Recorder) CloseIdleConnections() {
	r.clinician.CloseIdleConnections()
	r.auditor.CloseIdleConnections()
}

func (r *Recorder) send(ctx context.Context, operation *Operation) []byte {
	r.mutex.Lock()
	firstIndex, inFlight := int(r.requestCount.Add(1)), r.inFlight
	inFlight.Add(1)
	r.mutex.Unlock()
	defer inFlight.Done()

	if r.log != nil {
		ctx = context.WithValue(ctx, operationKey{}, operation)
	}
	clinician, isGoClient := cmp.Or[Submitter](operation.Submitter, r.clinician).(*client.Client)
	if !isGoClient {
		clinician = r.clinician
	}
	var response *client.Response
	operation.Start = r.GetTime()
	switch operation.Kind {
	case Submit:
		submitter := operation.Submitter
		if submitter == nil || operation.IsRacing {
			submitter = clinician.StartAt(firstIndex)
		}
		response, operation.Err = submitter.Submit(ctx, client.Query{ID: operation.QueryID, Profile: operation.Profile})
	case Read:
		response, operation.Err = clinician.StartAt(firstIndex).GetAnswer(ctx, operation.QueryID)
	case readAsAuditor:
		response, operation.Err = r.auditor.StartAt(firstIndex).GetAnswer(ctx, operation.QueryID)
	case ReadPackets:
		response, operation.Err = r.auditor.StartAt(firstIndex).GetPackets(ctx, operation.QueryID)
	}
	operation.End = r.GetTime()
	if operation.Err == nil {
		operation.StatusCode, operation.Digest = http.StatusOK, xxhash.Sum64(response.Body)
		operation.AttemptCount, operation.ServerTiming = response.AttemptCount, response.ServerTiming
		return response.Body
	}
	if problem, isProblem := errors.AsType[*client.Problem](operation.Err); isProblem {
		operation.StatusCode = problem.Status
	}
	return nil
}
