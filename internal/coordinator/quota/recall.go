package quota

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	// recallKeyPrefix is the directory entry in which Reset, which cannot call the holders, lists the ids of the leases
	// that it recalls, 8 bytes each. Coordinators of network version 3 write such entries too, under their names.
	recallKeyPrefix     = kv.DirectoryPrefix + "quota-recall/"
	maintenanceInterval = time.Second
	// resetRecallTimeout is how long Reset waits before the remaining holders count as failed.
	resetRecallTimeout = 3 * time.Second
	storePollInterval  = 50 * time.Millisecond
	// maxExpiriesPerRound spreads the returns of leases that were taken together.
	maxExpiriesPerRound = 160
	// maxReductionsPerRound is lower, because the requesters of a tumor board sign in together, shortly before its queries.
	maxReductionsPerRound = 4
)

// readRecalls returns the announced lease ids, or none while the store is unavailable.
func (l *Limiter) readRecalls() map[uint64]bool {
	ctx, cancel := context.WithTimeout(l.ctx, storeTimeout)
	defer cancel()
	read, err := kv.ReadDirectory(ctx, l.store, kv.MaxPolledDirectoryAge)
	if err != nil {
		return nil
	}
	isRecalled := map[uint64]bool{}
	for key, register := range read.Directory.Registers {
		if strings.HasPrefix(key, recallKeyPrefix) {
			for data := register.Data; len(data) >= 8; data = data[8:] {
				isRecalled[binary.BigEndian.Uint64(data)] = true
			}
		}
	}
	return isRecalled
}

// maintainAccounts returns recalled and expired leases, reduces unused ones, and evicts idle accounts.
func (l *Limiter) maintainAccounts() {
	if l.ctx.Err() != nil {
		return
	}
	isRecalled := l.readRecalls()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, expiryCount, reductionCount := l.readClock(), 0, 0
	for name, a := range l.accounts {
		switch {
		case a.lease.id == 0:
			if !a.isSyncing && now.Sub(a.usedAt) > leaseDuration {
				delete(l.accounts, name)
			}
		case time.Now().Before(a.defersReturnUntil):
		case a.lease.isRecalled || isRecalled[a.lease.id]:
			l.startReturn(a)
		case !a.isSyncing && !now.Before(a.lease.expiresAt) && expiryCount < maxExpiriesPerRound:
			expiryCount++
			l.startReturn(a)
		case !a.isSyncing && reductionCount < maxReductionsPerRound && a.reduceLease(now):
			reductionCount++
			l.startSync(a)
		}
	}
	if len(l.accounts) > 0 {
		time.AfterFunc(maintenanceInterval, l.maintainAccounts)
	}
}

func readHistory(ctx context.Context, store kv.Client, accountName string, now time.Time) (history, error) {
	register, err := store.ReadRegister(ctx, keyPrefix+accountName)
	if err != nil {
		return history{}, fmt.Errorf("read the requester's profiles: %w", err)
	}
	stored, err := parseHistory(register.Data)
	stored.forfeitLeases(now.Add(-forfeitDelay))
	return stored, err
}

// readCompleteHistory includes the profiles that the leases have admitted. The leases in the result are those of holders that did not respond.
func (l *Limiter) readCompleteHistory(ctx context.Context, accountName string) (history, error) {
	earlier, err := readHistory(ctx, l.store, accountName, l.readClock())
	if err != nil || len(earlier.leases) == 0 {
		return earlier, err
	}
	var leaseIDs []uint64
	for _, held := range earlier.leases {
		leaseIDs = append(leaseIDs, held.id)
	}
	surrendered := l.recallLeases(ctx, accountName, leaseIDs)
	// A holder may have written profiles, or returned its lease, before the call reached it.
	stored, err := readHistory(ctx, l.store, accountName, l.readClock())
	for _, other := range surrendered {
		stored.settleLease(other.id, other.unwritten)
	}
	return stored, err
}

// awaitLeaseReturns recalls the leases of accountName through the store, and returns its history afterwards.
func awaitLeaseReturns(ctx context.Context, store kv.Client, accountName string) (history, error) {
	var announced []byte
	for deadline := time.Now().Add(resetRecallTimeout); ; time.Sleep(storePollInterval) {
		stored, err := readHistory(ctx, store, accountName, time.Now())
		if err != nil || len(stored.leases) == 0 || time.Now().After(deadline) {
			return stored, err
		}
		var leaseIDs []byte
		for _, held := range stored.leases {
			leaseIDs = binary.BigEndian.AppendUint64(leaseIDs, held.id)
		}
		if !bytes.Equal(leaseIDs, announced) {
			announced = leaseIDs
			if _, err := kv.UpdateRegister(ctx, store, recallKeyPrefix, func([]byte) ([]byte, error) { return leaseIDs, nil }); err != nil {
				return stored, err
			}
		}
	}
}

// HasQueried reports whether the history of requesterName holds one of profileKeys, at any age. Otherwise isUnknown
// reports that it may be among the profiles of a lease that a failed coordinator did not return.
func (l *Limiter) HasQueried(ctx context.Context, requesterName string, profileKeys ...string) (hasQueried, isUnknown bool, err error) {
	if err := l.waitForMigration(ctx); err != nil {
		return false, false, err
	}
	for _, name := range l.spellings.listNames(requesterName) {
		stored, err := l.readCompleteHistory(ctx, name)
		isAdmitted := func(profileKey string) bool {
			return containsProfile(stored.admissions, hashProfile(name, profileKey), time.Now(), math.MaxInt64)
		}
		if slices.ContainsFunc(profileKeys, isAdmitted) {
			return true, false, nil
		} else if err != nil {
			return false, false, err
		}
		isUnknown = isUnknown || len(stored.leases) > 0 || containsProfile(stored.admissions, digest{}, time.Now(), math.MaxInt64)
	}
	return false, isUnknown, nil
}

// InheritHistory gives requesterName the profiles of earlierNames, which name the same person: of any
// of them if it has no history, and otherwise of one that has continued its history, as before a reverted change.
func (l *Limiter) InheritHistory(ctx context.Context, requesterName string, earlierNames []string) error {
	if len(earlierNames) == 0 {
		return nil
	}
	if err := l.waitForMigration(ctx); err != nil {
		return err
	}
	// One round trip settles the usual case, in which there is nothing to inherit.
	registers := make([][]byte, 1+len(earlierNames))
	var reads errgroup.Group
	for index, name := range append([]string{requesterName}, earlierNames...) {
		reads.Go(func() error {
			register, err := l.store.ReadRegister(ctx, keyPrefix+auth.FoldRequester(name))
			registers[index] = register.Data
			return err
		})
	}
	if err := reads.Wait(); err != nil || !slices.ContainsFunc(registers[1:], func(earlier []byte) bool { return canInherit(registers[0], earlier) }) {
		return err
	}
	_, err := kv.UpdateRegister(ctx, l.store, keyPrefix+auth.FoldRequester(requesterName), func(data []byte) ([]byte, error) {
		var inherited []admission
		for index, name := range earlierNames {
			if !canInherit(data, registers[1+index]) {
				continue
			}
			earlier, err := l.readCompleteHistory(ctx, auth.FoldRequester(name))
			if err != nil {
				return nil, err
			}
			earlier.forfeitLeases(l.readClock().Add(2 * leaseDuration)) // Their holders did not respond.
			if len(earlier.admissions) > len(inherited) {               // A name that has inherited includes its predecessor.
				inherited = earlier.admissions
			}
		}
		own, err := parseHistory(data)
		if inherited = slices.DeleteFunc(inherited, own.hasAdmission); err != nil || len(inherited) == 0 {
			return nil, err
		}
		own.admissions = append(own.admissions, inherited...)
		return own.encode(), nil
	})
	return err
}

// canInherit reports whether the register own is absent, or earlier has its latest known profile. A digest
// depends on the name, so earlier then has inherited own, and own has not been reset or used since.
func canInherit(own, earlier []byte) bool {
	if len(own) == 0 || len(earlier) == 0 {
		return len(earlier) > 0
	}
	ownHistory, _ := parseHistory(own) // An unreadable history has no admissions, and Admit reports it.
	earlierHistory, _ := parseHistory(earlier)
	known := slices.DeleteFunc(ownHistory.admissions, func(a admission) bool { return a.profile == digest{} })
	return len(known) > 0 && earlierHistory.hasAdmission(known[len(known)-1])
}

// Reset clears the history of requesterName and returns how many admissions it held.
func Reset(ctx context.Context, store kv.Client, requesterName string) (admissionCount int, err error) {
	index, err := migrateSpellings(ctx, store)
	if err != nil {
		return 0, err
	}
	for _, name := range index.listNames(requesterName) {
		// An unreadable history is cleared too, and the update reports an unavailable store.
		stored, _ := awaitLeaseReturns(ctx, store, name)
		admissionCount = max(admissionCount, len(stored.admissions)) // The folded name's history includes the others.
		if _, err := kv.UpdateRegister(ctx, store, keyPrefix+name, func(data []byte) ([]byte, error) {
			if len(data) <= 1 {
				return nil, nil
			}
			return (&history{isSealed: stored.isSealed}).encode(), nil
		}); err != nil {
			return 0, err
		}
	}
	return admissionCount, nil
}
