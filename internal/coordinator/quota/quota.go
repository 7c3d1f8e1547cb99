// Package quota limits the distinct profiles that one requester can query, over
// all coordinators. Every profile counts as narrow: a coordinator cannot know
// before it asks whether some site holds only a few matching patients.
package quota

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
)

// The default limits. See journal/requester-limits.md.
const (
	DefaultProfilesPerDay    = 150
	DefaultProfilesPer30Days = 1000
)

const (
	keyPrefix = "quota/"
	day       = 24 * time.Hour
	// repeatPeriod is how long an admitted profile can be queried again without counting.
	repeatPeriod         = 30 * day
	cachedRequesterCount = 1024
)

// ExceededError reports that a requester has reached a limit.
type ExceededError struct {
	Limit      int
	Period     string
	RetryAfter time.Duration
}

// Error says which limit was reached and what still works.
func (e *ExceededError) Error() string {
	return fmt.Sprintf("this account has reached its limit of %d distinct profiles per %s; saved answers and profiles that it has already "+
		"queried remain available, and a new profile is accepted in %v", e.Limit, e.Period, e.RetryAfter.Round(time.Second))
}

// Limiter admits profiles. It is safe for concurrent use.
type Limiter struct {
	store      kv.Client
	windows    []window
	readClock  func() time.Time
	requesters *lru.Cache[string, *requester]
}

// requester caches one register. The store alone decides, so eviction loses nothing.
type requester struct {
	key        string
	writerLock chan struct{} // held for one store exchange

	mutex   sync.Mutex
	version uint64
	history history
	waiting []*digest // the profiles that the next exchange admits together
}

// NewLimiter returns a limiter whose state is in store.
func NewLimiter(store kv.Client, limits config.RequesterLimits) *Limiter {
	requesters, _ := lru.New[string, *requester](cachedRequesterCount) // fails only for a size below 1
	startedAt := time.Now()
	return &Limiter{
		store: store,
		windows: []window{
			{"day", day, cmp.Or(limits.ProfilesPerDay, DefaultProfilesPerDay)},
			{"30 days", 30 * day, cmp.Or(limits.ProfilesPer30Days, DefaultProfilesPer30Days)},
		},
		// The monotonic clock advances this, so a step of the wall clock has no effect on a running process.
		readClock:  func() time.Time { return startedAt.Round(0).Add(time.Since(startedAt)) },
		requesters: requesters,
	}
}

// Admit durably counts profileKey against requesterName, or returns an
// *ExceededError. A repeat that this process has seen needs no store access.
func (l *Limiter) Admit(ctx context.Context, requesterName, profileKey string) error {
	r, profile := l.getRequester(requesterName), hashProfile(requesterName, profileKey)
	isAdmitted := func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.history.contains(profile, l.readClock(), repeatPeriod)
	}
	if isAdmitted() {
		return nil
	}
	defer r.addWaiting(&profile)()
	select {
	case r.writerLock <- struct{}{}:
		defer func() { <-r.writerLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for isCurrent := false; !isAdmitted(); isCurrent = true {
		version, next, exceeded := l.planAdmissions(r, profile)
		var register kv.Register
		var err error
		switch {
		case exceeded != nil && isCurrent:
			return exceeded
		case exceeded != nil: // another coordinator may have admitted this profile
			register, err = l.store.ReadRegister(ctx, r.key)
		default:
			register, _, err = l.store.CompareAndSwap(ctx, r.key, version, next.encode())
		}
		if err == nil {
			err = r.setRegister(register)
		}
		if err != nil {
			return fmt.Errorf("update the requester's profile count: %w", err)
		}
	}
	return nil
}

func (l *Limiter) getRequester(name string) *requester {
	if r, isCached := l.requesters.Get(name); isCached {
		return r
	}
	r := &requester{key: keyPrefix + name, writerLock: make(chan struct{}, 1)}
	if previous, isCached, _ := l.requesters.PeekOrAdd(name, r); isCached {
		return previous
	}
	return r
}

// planAdmissions returns the cached history with profile and as many waiting profiles as fit.
func (l *Limiter) planAdmissions(r *requester, profile digest) (version uint64, next history, exceeded *ExceededError) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := l.readClock()
	if exceeded := r.history.checkRoom(l.windows, now); exceeded != nil {
		return 0, nil, exceeded
	}
	next = append(slices.Clone(r.history), admission{profile, now})
	for _, other := range r.waiting {
		if next.checkRoom(l.windows, now) == nil && !next.contains(*other, now, repeatPeriod) {
			next = append(next, admission{*other, now})
		}
	}
	keptCount := max(l.windows[0].limit, l.windows[1].limit)
	return r.version, next[max(0, len(next)-keptCount):], nil
}

func (r *requester) addWaiting(profile *digest) (remove func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waiting = append(r.waiting, profile)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.waiting = slices.DeleteFunc(r.waiting, func(other *digest) bool { return other == profile })
	}
}

func (r *requester) setRegister(register kv.Register) error {
	parsed, err := parseHistory(register.Data)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.version, r.history = register.Version, parsed
	return nil
}

// HasQueried reports whether the history of requesterName holds profileKey, at any age.
func HasQueried(ctx context.Context, store kv.Client, requesterName, profileKey string) (bool, error) {
	register, err := store.ReadRegister(ctx, keyPrefix+requesterName)
	if err != nil {
		return false, fmt.Errorf("read the requester's profiles: %w", err)
	}
	admissions, err := parseHistory(register.Data)
	return admissions.contains(hashProfile(requesterName, profileKey), time.Now(), math.MaxInt64), err
}

// Reset clears the history of requesterName and returns how many admissions it held.
func Reset(ctx context.Context, store kv.Client, requesterName string) (admissionCount int, err error) {
	_, err = kv.UpdateRegister(ctx, store, keyPrefix+requesterName, func(data []byte) ([]byte, error) {
		if admissionCount = len(data) / entryLength; admissionCount == 0 {
			return nil, nil
		}
		return history{}.encode(), nil
	})
	return admissionCount, err
}
