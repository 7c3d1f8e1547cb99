package quota

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/store/kv"
)

// From foldingNetworkVersion on, an account is kept under auth.FoldRequester. Before it there is one for each spelling of the name,
// because a coordinator of an earlier release reads no other. Afterwards such a history counts until its profiles are 30 days old.
// It is sealed before it is read, so that a coordinator that has yet to learn the version adds nothing to it.
const foldingNetworkVersion = 3

// indexRefreshDelay is when the spellings are listed a second time, to find those of coordinators that learned the version later.
const indexRefreshDelay = time.Minute

var errSealed = errors.New("the requester's profiles are now counted under the folded name")

// spellingIndex holds, by folded name, the other spellings that have a history.
type spellingIndex map[string][]string

func readSpellingIndex(ctx context.Context, store kv.Client) (spellingIndex, error) {
	keys, err := store.ListRegisters(ctx, keyPrefix)
	if err != nil {
		return nil, fmt.Errorf("list the requesters' histories: %w", err)
	}
	index := spellingIndex{}
	for _, key := range keys {
		name := strings.TrimPrefix(key, keyPrefix)
		if folded := auth.FoldRequester(name); folded != name {
			index[folded] = append(index[folded], name)
		}
	}
	return index, nil
}

// listNames returns the names under which a history of requesterName can be stored, the folded one first.
func (index spellingIndex) listNames(requesterName string) []string {
	folded := auth.FoldRequester(requesterName)
	names := append([]string{folded}, index[folded]...)
	if !slices.Contains(names, requesterName) {
		names = append(names, requesterName)
	}
	return names
}

// SetNetworkVersion selects the accounts' names. At foldingNetworkVersion it returns the leases of the accounts that are no longer written.
func (l *Limiter) SetNetworkVersion(version int) {
	if version < foldingNetworkVersion || l.foldsNames.Swap(true) {
		return
	}
	go func() {
		l.loadSpellingIndex()
		close(l.indexLoaded)
		time.AfterFunc(indexRefreshDelay, l.loadSpellingIndex)
	}()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for name, a := range l.accounts {
		if a.lease.id != 0 && name != auth.FoldRequester(name) {
			a.demand = demandNone
			l.startReturn(a)
		}
	}
}

// loadSpellingIndex repeats the read until it succeeds or the limiter ends.
func (l *Limiter) loadSpellingIndex() {
	for l.ctx.Err() == nil {
		if index, err := readSpellingIndex(l.ctx, l.store); err == nil {
			l.spellingIndex.Store(&index)
			return
		}
		select {
		case <-time.After(recallPollInterval):
		case <-l.ctx.Done():
		}
	}
}

// getSpellingIndex waits for the first index. It is empty before foldingNetworkVersion.
func (l *Limiter) getSpellingIndex(ctx context.Context) (spellingIndex, error) {
	if !l.foldsNames.Load() {
		return nil, nil
	}
	select {
	case <-l.indexLoaded:
	case <-ctx.Done():
	}
	if index := l.spellingIndex.Load(); index != nil {
		return *index, nil
	}
	return nil, fmt.Errorf("list the requesters' histories in the store: %w", errors.Join(ctx.Err(), l.ctx.Err()))
}

// getAccountName returns the name under which new profiles of requesterName count.
func (l *Limiter) getAccountName(requesterName string) string {
	if l.foldsNames.Load() {
		return auth.FoldRequester(requesterName)
	}
	return requesterName
}

// findSpellings returns the other histories that the account holds by name, and the names of those that it lacks.
func (l *Limiter) findSpellings(index spellingIndex, accountName, requesterName string) (inherited map[string]history, missingNames []string) {
	names := index.listNames(requesterName)
	if len(names) == 1 || names[0] != accountName {
		return nil, nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	inherited = map[string]history{}
	for _, name := range names[1:] {
		if stored, isLoaded := l.getAccount(accountName).spellings[name]; isLoaded {
			inherited[name] = stored
		} else {
			missingNames = append(missingNames, name)
		}
	}
	return inherited, missingNames
}

// loadSpellings reads the histories under the other spellings of requesterName into the account, unless that holds them.
func (l *Limiter) loadSpellings(ctx context.Context, accountName, requesterName string) (map[string]history, error) {
	index, err := l.getSpellingIndex(ctx)
	if err != nil {
		return nil, err
	}
	inherited, missingNames := l.findSpellings(index, accountName, requesterName)
	for _, name := range missingNames {
		// The seal outlives a request, because others share it.
		select {
		case result := <-l.seals.DoChan(name, func() (any, error) { return l.sealSpelling(l.ctx, name, slices.Contains(index[accountName], name)) }):
			if result.Err != nil {
				return nil, result.Err
			}
			inherited[name], _ = result.Val.(history)
		case <-ctx.Done():
			return nil, fmt.Errorf("read the requester's profile count: %w", ctx.Err())
		}
	}
	return inherited, nil
}

// reloadSpellings reports whether a reset or a returned lease has shortened one of inherited.
func (l *Limiter) reloadSpellings(ctx context.Context, inherited map[string]history) (isShortened bool) {
	for name, earlier := range inherited {
		if earlierCount := len(earlier.listTimes()); earlierCount > 0 {
			current, err := l.sealSpelling(ctx, name, true)
			isShortened = isShortened || err == nil && len(current.listTimes()) < earlierCount
		}
	}
	return isShortened
}

func (l *Limiter) hasInheritedProfile(inherited map[string]history, profileKey string) bool {
	for name, stored := range inherited {
		if containsProfile(stored.admissions, hashProfile(name, profileKey), l.readClock(), repeatPeriod) {
			return true
		}
	}
	return false
}

// sealRegister returns the sealed history under key. Unless isListed, the register is probably absent, so the first swap needs no read.
func sealRegister(ctx context.Context, store kv.Client, key string, isListed bool) (stored history, err error) {
	var register kv.Register
	if isListed {
		register, err = store.ReadRegister(ctx, key)
	}
	for err == nil {
		if stored, err = parseHistory(register.Data); err != nil || stored.isSealed {
			break
		}
		stored.isSealed = true
		register, _, err = store.CompareAndSwap(ctx, key, register.Version, stored.encode())
	}
	return stored, err
}

// sealSpelling seals the history under name, which is not folded, and adds it to the requester's account.
func (l *Limiter) sealSpelling(ctx context.Context, name string, isListed bool) (history, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	inherited, err := sealRegister(ctx, l.store, keyPrefix+name, isListed)
	if err != nil {
		return history{}, fmt.Errorf("read the requester's profile count: %w", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a := l.getAccount(auth.FoldRequester(name))
	if a.spellings == nil {
		a.spellings = map[string]history{}
	}
	if _, isLoaded := a.spellings[name]; !isLoaded && len(inherited.listReturnableLeases(l.readClock())) > 0 {
		a.spellingRecallCount++
		go l.recallSpelling(a, name, inherited)
	}
	a.spellings[name] = inherited
	// The lease was granted without this history.
	if now := l.readClock(); a.lease.id != 0 && len(inherited.listTimes()) > 0 && a.buildSettledHistory(now).countAvailable(a.windows, now) < maxLeaseSize {
		l.startReturn(a)
	}
	return inherited, nil
}

// recallSpelling recalls the leases of the sealed history under name, which count as used until they return.
// It reloads the history until none is left, or none has returned for recallTimeout.
func (l *Limiter) recallSpelling(a *account, name string, inherited history) {
	defer func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		a.spellingRecallCount--
	}()
	for deadline := time.Now().Add(recallTimeout); time.Now().Before(deadline); {
		leaseIDs := inherited.listReturnableLeases(l.readClock())
		if len(leaseIDs) == 0 {
			return
		}
		l.recalls.announce(l.ctx, leaseIDs)
		select {
		case <-time.After(recallPollInterval):
		case <-l.ctx.Done():
			return
		}
		if current, err := l.sealSpelling(l.ctx, name, true); err == nil && len(current.leases) < len(inherited.leases) {
			inherited, deadline = current, time.Now().Add(recallTimeout)
		}
	}
}

// prefetchSpellings starts loadSpellings if the account may lack a history.
func (l *Limiter) prefetchSpellings(accountName, requesterName string) (isLoaded bool) {
	if index := l.spellingIndex.Load(); index != nil {
		_, missingNames := l.findSpellings(*index, accountName, requesterName)
		isLoaded = len(missingNames) == 0
	}
	if isLoaded || !l.foldsNames.Load() {
		return true
	}
	go func() {
		ctx, cancel := context.WithTimeout(l.ctx, storeTimeout)
		defer cancel()
		_, _ = l.loadSpellings(ctx, accountName, requesterName) // Admit reports a failure
	}()
	return false
}
