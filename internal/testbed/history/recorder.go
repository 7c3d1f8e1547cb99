// Package history records what clients send to a cluster and get back, and
// checks the record against the system's promises.
package history

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/profile"
)

// Kind is the request of an Operation.
type Kind uint8

// The requests of the HTTP API. Only the check sends those of the auditor.
const (
	Submit Kind = iota
	Read
	readAsAuditor
	readPackets
)

// Operation is one call of the client, with all of its retries and hedges.
type Operation struct {
	Kind    Kind
	QueryID string
	// Profile is set for Submit, in canonical form.
	Profile profile.Profile
	// Submitter replaces the recorder's own client for Submit.
	Submitter Submitter

	// Start and End are on the recorder's clock.
	Start, End time.Duration
	// StatusCode is that of the last response, or 0 without one.
	StatusCode int
	// Digest is the hash of the body of a 200 response. The body itself is not kept.
	Digest uint64
	Err    error
}

func (o *Operation) String() string {
	name := [...]string{Submit: "submit", Read: "read", readAsAuditor: "final read", readPackets: "read packets"}[o.Kind]
	return fmt.Sprintf("(%s from %v to %v: status %d, digest %x)", name, o.Start, o.End, o.StatusCode, o.Digest)
}

// Recorder sends operations, each to the next coordinator first, and keeps them.
// It is safe for concurrent use.
type Recorder struct {
	clinician, auditor *client.Client
	origin             time.Time

	mutex        sync.Mutex
	requestCount int
	operations   []*Operation
	// inFlight counts the operations that began since the last WaitForInFlight.
	inFlight *sync.WaitGroup
}

// NewRecorder starts the recorder's clock. options.Token must be a clinician's.
func NewRecorder(options client.Options, auditorToken string) (*Recorder, error) {
	clinician, err := client.New(options)
	if err != nil {
		return nil, err
	}
	options.Token = auditorToken
	auditor, err := client.New(options)
	return &Recorder{clinician: clinician, auditor: auditor, origin: time.Now(), inFlight: &sync.WaitGroup{}}, err
}

// GetTime reads the recorder's clock.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.origin) }

// Record sends operation, fills in its result, adds it to the history and returns the response's body.
func (r *Recorder) Record(ctx context.Context, operation *Operation) []byte {
	body := r.send(ctx, operation)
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

// CloseIdleConnections releases the recorder's sockets.
func (r *Recorder) CloseIdleConnections() {
	r.clinician.CloseIdleConnections()
	r.auditor.CloseIdleConnections()
}

func (r *Recorder) send(ctx context.Context, operation *Operation) []byte {
	r.mutex.Lock()
	r.requestCount++
	firstIndex, inFlight := r.requestCount, r.inFlight
	inFlight.Add(1)
	r.mutex.Unlock()
	defer inFlight.Done()

	var response *client.Response
	operation.Start = r.GetTime()
	switch operation.Kind {
	case Submit:
		submitter := operation.Submitter
		if submitter == nil {
			submitter = r.clinician.StartAt(firstIndex)
		}
		response, operation.Err = submitter.Submit(ctx, client.Query{ID: operation.QueryID, Profile: operation.Profile})
	case Read:
		response, operation.Err = r.clinician.StartAt(firstIndex).GetAnswer(ctx, operation.QueryID)
	case readAsAuditor:
		response, operation.Err = r.auditor.StartAt(firstIndex).GetAnswer(ctx, operation.QueryID)
	case readPackets:
		response, operation.Err = r.auditor.StartAt(firstIndex).GetPackets(ctx, operation.QueryID)
	}
	operation.End = r.GetTime()
	if operation.Err == nil {
		operation.StatusCode, operation.Digest = http.StatusOK, xxhash.Sum64(response.Body)
		return response.Body
	}
	if problem, isProblem := errors.AsType[*client.Problem](operation.Err); isProblem {
		operation.StatusCode = problem.Status
	}
	return nil
}
