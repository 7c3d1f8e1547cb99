package entry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/timing"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	answerKeyPrefix = "answer/"
	// minTimeout is the least timeout with which the sites are asked at all.
	minTimeout  = 134 * time.Millisecond
	readTimeout = 2500 * time.Millisecond
)

// CheckCapacity returns the error with which Submit would refuse a query at once, or nil.
func (e *Entry) CheckCapacity() error {
	if err := e.checkAvailability(); err != nil {
		return e.failQuery(resultUnavailable, err)
	}
	if err := callMachine(e, e.machine.CheckCapacity); err != nil {
		return e.failQuery(resultOverloaded, err)
	}
	return nil
}

// IsOverloaded reports whether queries are queueing, or one was refused within the last deadline.
func (e *Entry) IsOverloaded() bool { return callMachine(e, e.machine.isOverloaded) }

func (e *Entry) failQuery(result string, cause error) error {
	e.metrics.countResult(result)
	if result == resultOverloaded {
		return fmt.Errorf("%w: %w", backend.ErrOverloaded, cause)
	}
	return fmt.Errorf("%w: %w", backend.ErrUnavailable, cause)
}

// Submit returns the answer that is saved under the query's id, and computes and saves one if there is none.
func (e *Entry) Submit(clientContext context.Context, submitted backend.Query) (record *answer.Record, err error) {
	ctx, finish := e.startRequest(clientContext, submitted.Timeout)
	defer func() { err = finish(err) }()
	// Asking the sites would spend their budget on packets that cannot be saved.
	if e.savedIDs.contains(submitted.ID) {
		if record, err := e.Get(ctx, submitted.ID); !errors.Is(err, backend.ErrNotFound) {
			return record, err
		}
	}
	notified := make(chan struct{}, 1)
	q := &Query{Query: submitted, CreatedAt: time.Now(), Notify: func() {
		select {
		case notified <- struct{}{}:
		default:
		}
	}}
	e.startTrace(q)
	if err := callMachine(e, func(now time.Duration) error { return e.machine.Admit(q, now) }); err != nil {
		return nil, e.failQuery(resultOverloaded, err)
	}
	defer func() {
		isCanceled := errors.Is(clientContext.Err(), context.Canceled) || errors.Is(err, backend.ErrDiscarded)
		e.finishQuery(q, record, isCanceled)
	}()
	select {
	case <-notified:
	case <-ctx.Done():
	case <-time.After(min(MaxAdmissionWait, submitted.Timeout/4)):
		return nil, e.failQuery(resultOverloaded, errNoCredit)
	}
	q.startPhase(timing.PhaseStoreRead)
	record, err = e.answerQuery(ctx, q, notified)
	if errors.Is(err, backend.ErrDiscarded) {
		return nil, err
	}
	if err != nil {
		return nil, e.failQuery(resultUnavailable, err)
	}
	e.savedIDs.add(submitted.ID)
	e.metrics.countResult(record.Decision.Status)
	e.metrics.queryDuration.Observe(time.Since(q.CreatedAt).Seconds())
	return record, nil
}

func (e *Entry) answerQuery(ctx context.Context, q *Query, notified <-chan struct{}) (*answer.Record, error) {
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("wait for admission: %w", err)
	}
	// The prepare of the write, the read of the roster and the requests to the sites overlap.
	write := e.Store.Begin(ctx, answerKeyPrefix+q.ID)
	sites := e.Mirror.GetRoster()
	q.Plan(sites, e.Catalogs.GetEstimator(sites))
	write.PrefetchBases(answer.ListChunkFamilies(q.Profile, q.Strata, len(sites.Sites)))
	var startError error
	if q.Timeout < minTimeout {
		startError = fmt.Errorf("timeout_ms %d is too short to ask the sites, which takes at least %d", q.Timeout.Milliseconds(), minTimeout.Milliseconds())
	} else {
		e.runStep(func(now time.Duration) { e.machine.Start(q, e.Mirror.GetRoster(), now) })
		startError = e.confirmRoster(ctx, q)
	}
	switch existing, err := write.AwaitExisting(ctx); {
	case err == nil:
		return answer.DecodeRecord(existing.Body, existing.Chunks)
	case startError != nil:
		return nil, startError
	case !errors.Is(err, kv.ErrNotFound):
		return nil, fmt.Errorf("read the store: %w", err)
	}
	q.startPhase(timing.PhaseGather)
	closedBy, err := e.awaitClose(ctx, q, notified)
	if err != nil {
		return nil, err
	}
	q.startPhase(timing.PhaseCompute)
	record := q.NewRecord(closedBy)
	q.startPhase(timing.PhaseSave)
	if q.PrepareSave != nil {
		indexNames, err := q.PrepareSave(record)
		if err != nil {
			return nil, err
		}
		write.SetIndexNames(indexNames...)
	}
	defer prometheus.NewTimer(e.metrics.saveDuration).ObserveDuration()
	return SaveRecord(ctx, write, record)
}

func (e *Entry) confirmRoster(ctx context.Context, q *Query) error {
	current, err := e.Mirror.SyncRoster(ctx)
	if err == nil {
		e.runStep(func(now time.Duration) { e.machine.ConfirmRoster(q, current, now) })
	}
	return err
}

func (e *Entry) awaitClose(ctx context.Context, q *Query, notified <-chan struct{}) (closedBy string, err error) {
	timer := time.NewTimer(q.Timeout)
	defer timer.Stop()
	for {
		sinceOutage := e.Mirror.GetTimeSinceOutage()
		switch progress := callMachine(e, func(now time.Duration) Progress { return e.machine.Advance(q, now-sinceOutage, now) }); {
		case progress.NeedsDecision:
			q.PrepareDecision()
		case progress.NeedsRoster:
			if err := e.confirmRoster(ctx, q); err != nil {
				return "", err
			}
		case progress.Err != nil:
			return "", backend.GatherError{Cause: progress.Err}
		case progress.WakeAt == 0:
			return progress.ClosedBy, nil
		default:
			if q.isWaiting {
				q.startPhase(timing.PhaseWait)
			}
			timer.Reset(progress.WakeAt - time.Since(e.startedAt) - 1)
			endSleep := q.trace.startSleep()
			select {
			case <-notified:
			case <-timer.C:
			case <-ctx.Done():
				return "", backend.GatherError{Cause: fmt.Errorf("gather: %w", ctx.Err())}
			}
			endSleep()
		}
	}
}

// SaveRecord returns the record that the store keeps, which is another entry's if that one came first.
func SaveRecord(ctx context.Context, write kv.Write, record *answer.Record) (*answer.Record, error) {
	var proposed kv.Value
	proposed.Body, proposed.Chunks = record.EncodeWithBases(write.GetBase)
	saved, err := write.Commit(ctx, proposed)
	if err != nil {
		return nil, fmt.Errorf("save the answer: %w", err)
	}
	if saved.Equal(proposed) {
		return record, nil
	}
	return answer.DecodeRecord(saved.Body, saved.Chunks)
}

// Get returns the saved answer of queryID.
func (e *Entry) Get(ctx context.Context, queryID string) (*answer.Record, error) {
	return e.readAnswer(ctx, queryID, e.Store.Get)
}

// GetOrFence is Get with the guarantee of kv.Client.GetOrFence.
func (e *Entry) GetOrFence(ctx context.Context, queryID string) (*answer.Record, error) {
	return e.readAnswer(ctx, queryID, e.Store.GetOrFence)
}

func (e *Entry) readAnswer(ctx context.Context, queryID string, getValue func(context.Context, string) (kv.Value, error)) (_ *answer.Record, err error) {
	select {
	case e.readSlots <- struct{}{}:
		defer func() { <-e.readSlots }()
	default:
		return nil, fmt.Errorf("%w: %w", backend.ErrUnavailable, errRequestLimit)
	}
	ctx, finish := e.startRequest(ctx, readTimeout)
	defer func() { err = finish(err) }()
	saved, err := getValue(ctx, answerKeyPrefix+queryID)
	if errors.Is(err, kv.ErrNotFound) {
		return nil, backend.ErrNotFound
	}
	if err != nil {
		return nil, fmt.Errorf("%w: read the store: %w", backend.ErrUnavailable, err)
	}
	e.savedIDs.add(queryID)
	return answer.DecodeRecord(saved.Body, saved.Chunks)
}
