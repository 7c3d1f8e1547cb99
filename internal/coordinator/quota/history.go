package quota

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// A register without leases has format 1.
	formatWithoutLeases = 1
	formatWithLeases    = 2
	// formatSealed has the layout of formatWithLeases, also without a lease.
	formatSealed    = 3
	digestLength    = 16
	admissionLength = digestLength + 8
	leaseLength     = 8 + 8 + 1 + 1
)

// digest identifies a profile. It is too long for a requester to find two profiles that share one.
// The zero digest stands for an unknown profile of a forfeited lease.
type digest [digestLength]byte

func hashProfile(requester, profileKey string) digest {
	sum := sha256.Sum256([]byte(requester + "\x00" + profileKey))
	return digest(sum[:digestLength])
}

type admission struct {
	profile digest
	time    time.Time
}

// lease lets one process admit size profiles from memory until expiresAt. It counts as size
// admissions at expiresAt, so every admission has a durable entry that is dated no earlier.
type lease struct {
	id        uint64
	expiresAt time.Time
	size      int
	// isRecalled marks the holder's own lease while it is returned. In the register, only network version 3 sets it.
	isRecalled bool
}

// history is the content of a requester's register. Admissions leave by count and never
// by age, so a coordinator with a wrong clock cannot erase what the others count.
type history struct {
	admissions []admission
	// leases are in the order of their latest renewal.
	leases []lease
	// isSealed marks the history of a name that is not folded, to which nothing is added any more.
	isSealed bool
}

// window allows limit admissions in any period of its length.
type window struct {
	name   string
	length time.Duration
	limit  int
}

// containsProfile reports whether profile was admitted less than maxAge before now.
func containsProfile(admissions []admission, profile digest, now time.Time, maxAge time.Duration) bool {
	return slices.ContainsFunc(admissions, func(a admission) bool { return a.profile == profile && now.Sub(a.time) < maxAge })
}

// hasAdmission compares times in whole seconds, as a register has them.
func (h *history) hasAdmission(other admission) bool {
	return slices.ContainsFunc(h.admissions, func(a admission) bool { return a.profile == other.profile && a.time.Unix() == other.time.Unix() })
}

func (h *history) hasLease(leaseID uint64) bool {
	return slices.ContainsFunc(h.leases, func(l lease) bool { return l.id == leaseID })
}

// settleLease replaces the lease leaseID by the admissions that the history may lack.
func (h *history) settleLease(leaseID uint64, unwritten []admission) {
	h.leases = slices.DeleteFunc(h.leases, func(l lease) bool { return l.id == leaseID })
	for _, admitted := range unwritten {
		h.addAdmission(admitted)
	}
}

// addAdmission ignores a repeat.
func (h *history) addAdmission(added admission) {
	if !containsProfile(h.admissions, added.profile, added.time, repeatPeriod) {
		h.admissions = append(h.admissions, added)
	}
}

// forfeitLeases counts the leases that expired before cutoff as fully used.
func (h *history) forfeitLeases(cutoff time.Time) {
	h.leases = slices.DeleteFunc(h.leases, func(l lease) bool {
		if l.expiresAt.Before(cutoff) {
			h.admissions = append(h.admissions, slices.Repeat([]admission{{time: l.expiresAt}}, l.size)...)
		}
		return l.expiresAt.Before(cutoff)
	})
}

// keepLatest drops all but the latest admissionCount admissions.
func (h *history) keepLatest(admissionCount int) {
	slices.SortStableFunc(h.admissions, func(left, right admission) int { return left.time.Compare(right.time) })
	h.admissions = h.admissions[max(0, len(h.admissions)-admissionCount):]
}

// listTimes returns the time at which each admission and each leased profile counts.
func (h *history) listTimes() []time.Time {
	times := make([]time.Time, len(h.admissions), len(h.admissions)+len(h.leases)*maxLeaseSize)
	for index, a := range h.admissions {
		times[index] = a.time
	}
	for _, l := range h.leases {
		for range l.size {
			times = append(times, l.expiresAt)
		}
	}
	return times
}

// countAvailable returns how many more admissions every window allows at now.
func (h *history) countAvailable(windows []window, now time.Time) int {
	availableCount, times := math.MaxInt, h.listTimes()
	for _, w := range windows {
		remainingCount, start := w.limit, now.Add(-w.length)
		for _, countedAt := range times {
			if countedAt.After(start) {
				remainingCount--
			}
		}
		availableCount = min(availableCount, remainingCount)
	}
	return max(availableCount, 0)
}

// checkLimits returns nil if every window allows one more admission at now.
func (h *history) checkLimits(windows []window, now time.Time) *ExceededError {
	var exceeded *ExceededError
	times := h.listTimes()
	slices.SortFunc(times, time.Time.Compare)
	for _, w := range windows {
		if len(times) < w.limit {
			continue
		}
		wait := min(w.length, times[len(times)-w.limit].Add(w.length).Sub(now))
		if wait > 0 && (exceeded == nil || wait > exceeded.RetryAfter) {
			exceeded = &ExceededError{Limit: w.limit, Period: w.name, RetryAfter: wait, ReservedCount: h.countReserved(now.Add(-w.length))}
		}
	}
	return exceeded
}

// countReserved returns how many of the profiles that count after start are in a lease or in a forfeited one.
func (h *history) countReserved(start time.Time) (count int) {
	for _, l := range h.leases {
		count += l.size
	}
	for _, a := range h.admissions {
		if a.profile == (digest{}) && a.time.After(start) {
			count++
		}
	}
	return count
}

// encode returns the format, then from format 2 the lease count and the leases, then each digest and Unix time in seconds.
func (h *history) encode() []byte {
	data := append(make([]byte, 0, 3+len(h.leases)*leaseLength+len(h.admissions)*admissionLength), formatWithoutLeases)
	if len(h.leases) > 0 || h.isSealed {
		data[0] = formatWithLeases
		if h.isSealed {
			data[0] = formatSealed
		}
		data = binary.BigEndian.AppendUint16(data, uint16(len(h.leases)))
	}
	for _, l := range h.leases {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, l.id), uint64(l.expiresAt.Unix()))
		data = append(data, byte(l.size), 0)
		if l.isRecalled {
			data[len(data)-1] = 1
		}
	}
	for _, a := range h.admissions {
		data = binary.BigEndian.AppendUint64(append(data, a.profile[:]...), uint64(a.time.Unix()))
	}
	return data
}

func parseHistory(data []byte) (history, error) {
	if len(data) == 0 {
		return history{}, nil
	}
	leaseStart, leaseEnd := 1, 1
	if (data[0] == formatWithLeases || data[0] == formatSealed) && len(data) >= 3 {
		leaseStart, leaseEnd = 3, 3+int(binary.BigEndian.Uint16(data[1:]))*leaseLength
	}
	if (data[0] != formatWithoutLeases && leaseEnd == leaseStart && (data[0] != formatSealed || len(data) < 3)) || leaseEnd > len(data) || (len(data)-leaseEnd)%admissionLength != 0 {
		return history{}, fmt.Errorf("requester history has format %d and %d bytes; expected whole entries of format %d to %d",
			data[0], len(data), formatWithoutLeases, formatSealed)
	}
	parseTime := func(field []byte) time.Time { return time.Unix(int64(binary.BigEndian.Uint64(field)), 0) }
	h := history{admissions: make([]admission, 0, len(data)/admissionLength), isSealed: data[0] == formatSealed}
	for entry := range slices.Chunk(data[leaseStart:leaseEnd], leaseLength) {
		if entry[17] > 1 {
			return history{}, fmt.Errorf("requester history has a lease with recall flag %d; expected 0 or 1", entry[17])
		}
		h.leases = append(h.leases, lease{binary.BigEndian.Uint64(entry), parseTime(entry[8:]), int(entry[16]), entry[17] == 1})
	}
	for entry := range slices.Chunk(data[leaseEnd:], admissionLength) {
		h.admissions = append(h.admissions, admission{digest(entry), parseTime(entry[digestLength:])})
	}
	return h, nil
}
