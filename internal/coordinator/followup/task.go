package followup

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/recent"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
)

const (
	// settlingTime lets a site that has just connected open its other streams.
	settlingTime = 2 * time.Second
	// A site that looks available but is not heard is asked again after a quarter of the time for which that has lasted.
	minRetryDelay, maxRetryDelay = 5 * time.Second, time.Hour
	// figuresDelay is how long verdictFigures waits for the remaining sites, as those of a region that is returning.
	figuresDelay = 20 * time.Second
	// finalPeriod is the end of Lifetime, in which verdictPartial is better than no answer.
	finalPeriod    = 2 * time.Hour
	attemptTimeout = 10 * time.Second
)

// result is the outcome of an attempt, and the label of its metric.
type result string

const (
	resultSaved     result = "saved"
	resultDiscarded result = "discarded"
	resultFailed    result = "failed"
	// resultDeferred means that live queries need the capacity.
	resultDeferred result = "deferred"
	resultNotAsked result = ""
)

// task schedules the attempts of one pending follow-up. Losing it costs only a repeated query.
type task struct {
	firstID string
	// expiresAt is on the clock of Service.GetTime, and zero until the first answer is read. The other times are local.
	expiresAt time.Time
	// awaitedSites are those that the last attempt lacked.
	awaitedSites []string
	// returnedSites is nil, or holds the sites of the first answer's gap that an attempt has heard.
	returnedSites map[string]bool
	attemptedAt   time.Time
	// retryAt applies to an awaited site whose state has not changed since failingSince.
	failingSince, retryAt time.Time
	// forcedAt is zero, or when to ask again whatever the awaited sites do.
	forcedAt time.Time
	// figuresFoundAt is zero, or the time of the first verdictFigures.
	figuresFoundAt time.Time
	// haveSitesLeft is set after verdictDeparted.
	haveSitesLeft, isFinished bool
}

func (t *task) isLoaded() bool { return !t.expiresAt.IsZero() }

func (t *task) postponeRetry(now time.Time) {
	if t.failingSince.IsZero() {
		t.failingSince = now
	}
	t.retryAt = now.Add(min(max(now.Sub(t.failingSince)/4, minRetryDelay), maxRetryDelay))
}

// hasAvailableSite reports whether an awaited site is available, in a state that has settled after since.
func (t *task) hasAvailableSite(view siteView, since, now time.Time) bool {
	return slices.ContainsFunc(t.awaitedSites, func(siteName string) bool {
		site := view[siteName]
		settledAt := site.changedAt.Add(settlingTime)
		return !site.isUnavailable && settledAt.After(since) && !settledAt.After(now)
	})
}

func (t *task) isDue(view siteView, now time.Time) bool {
	switch {
	case now.Sub(t.attemptedAt) < minRetryDelay:
		return false
	case !t.forcedAt.IsZero() && !now.Before(t.forcedAt):
		return true
	case now.Before(t.retryAt):
		return t.hasAvailableSite(view, t.attemptedAt, now)
	}
	return t.hasAvailableSite(view, time.Time{}, now)
}

// attemptTask finishes t or schedules its next attempt.
func (w *worker) attemptTask(ctx context.Context, t *task, view siteView) result {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	previous, now := *t, time.Now()
	if t.hasAvailableSite(view, t.attemptedAt, now) {
		t.failingSince = now
	}
	t.attemptedAt, t.forcedAt = now, time.Time{}
	t.postponeRetry(now)
	query, err := w.prepareQuery(ctx, t, view)
	if query == nil && err == nil {
		return resultNotAsked
	}
	if err == nil {
		err = w.submitQuery(ctx, query)
	}
	switch {
	case err == nil:
		t.isFinished = true
		return resultSaved
	case errors.Is(err, backend.ErrDiscarded):
		return resultDiscarded
	case errors.Is(err, backend.ErrOverloaded):
		*t = previous
		return resultDeferred
	}
	w.Logger.Debug("a follow-up failed and is retried", "query_id", t.firstID, "error", err)
	t.forcedAt = t.retryAt
	return resultFailed
}

func (w *worker) submitQuery(ctx context.Context, query *backend.Query) error {
	saved, err := w.Backend.Submit(ctx, *query)
	if err != nil {
		return err
	}
	defer saved.Release()
	if saved.Inputs.RequestDigest != query.RequestDigest {
		return errors.New("a client has taken the id " + query.ID)
	}
	return nil
}

// prepareQuery returns nil if t has ended, or if the sites that view shows cannot meet the coverage.
func (w *worker) prepareQuery(ctx context.Context, t *task, view siteView) (*backend.Query, error) {
	first, err := w.Backend.Get(ctx, t.firstID)
	if err != nil {
		return nil, err
	}
	if blockingSites, isBlocked := findBlockingSites(first, view.isAvailable); isBlocked {
		t.awaitedSites = blockingSites
		return nil, nil
	}
	requested, err := w.readRequest(ctx, first)
	if err != nil || requested.grant == nil {
		t.isFinished = err == nil
		return nil, err
	}
	p, err := w.readProgress(ctx, first, requested)
	// A state that was reported as expired must not change.
	isTooLate := t.expiresAt.Sub(w.GetTime()) < 2*attemptTimeout
	if err != nil || p.further != nil || p.endCause != "" || isTooLate {
		t.isFinished = err == nil
		return nil, err
	}
	finishTask := func(cause string) error {
		err := w.endRequest(ctx, first, cause)
		t.isFinished = err == nil
		return err
	}
	if t.haveSitesLeft {
		return nil, finishTask(causeDeparture)
	}
	definition, inputs := w.GetDefinitions().Active, first.Inputs
	canonical, err := definition.NormalizeProfile(inputs.Profile, func(string) bool { return true })
	if err != nil {
		return nil, finishTask(causeDefinition)
	}
	return &backend.Query{
		ID: p.furtherID, Profile: canonical, Definition: definition, RequestDigest: computeRequestDigest(t.firstID),
		Principal: auth.Principal{
			Hospital: inputs.Hospital, Subject: strings.TrimPrefix(inputs.Requester, inputs.Hospital+"/"),
			Role: auth.RoleClinician, Unlimited: p.grant.IsUnlimited,
		},
		Timeout: client.MaxTimeout, IsBackground: true, IsConsultation: inputs.IsConsultation(),
		PrepareSave: func(candidate *answer.Record) ([]string, error) {
			now, hasChanged := w.GetTime(), isChanged(first, candidate, definition.Definition)
			if !t.acceptCandidate(first, candidate, hasChanged, t.expiresAt.Sub(now)) {
				return nil, backend.ErrDiscarded
			}
			indexNames := []string{w.formatEventName(eventClosed, t.firstID)}
			if hasChanged { // the row of the first answer may be days old
				indexNames = append(indexNames, recent.FormatIndexName(inputs.Requester, p.furtherID, now))
			}
			return indexNames, nil
		},
	}, nil
}

// acceptCandidate reports whether candidate is to be the follow-up, and otherwise notes what to wait for.
func (t *task) acceptCandidate(first, candidate *answer.Record, hasChanged bool, remainingLifetime time.Duration) bool {
	changes := compareSites(first, candidate)
	judged, awaitedSites := judgeCandidate(first, candidate, &changes, t.returnedSites, hasChanged)
	t.awaitedSites = awaitedSites
	if t.returnedSites == nil {
		t.returnedSites = map[string]bool{}
	}
	for _, name := range changes.returned {
		t.returnedSites[name] = true
	}
	delay := remainingLifetime - finalPeriod
	switch judged {
	case verdictNoProgress:
		return false
	case verdictDeparted:
		t.haveSitesLeft, t.forcedAt = true, time.Now()
		return false
	case verdictComplete:
		return true
	case verdictFigures:
		if t.figuresFoundAt.IsZero() {
			t.figuresFoundAt = time.Now()
		}
		delay = min(delay, figuresDelay-time.Since(t.figuresFoundAt))
	case verdictPartial:
	}
	t.forcedAt = time.Now().Add(delay)
	return delay <= 0
}
