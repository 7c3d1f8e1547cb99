package quota

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

const (
	formatVersion = 1
	digestLength  = 16
	entryLength   = digestLength + 8
)

// digest identifies a profile. It is too long for a requester to find two profiles that share one.
type digest [digestLength]byte

func hashProfile(requester, profileKey string) digest {
	sum := sha256.Sum256([]byte(requester + "\x00" + profileKey))
	return digest(sum[:digestLength])
}

type admission struct {
	profile digest
	time    time.Time
}

// history holds a requester's latest admissions in commit order. Entries leave
// by count and never by age, so a coordinator with a wrong clock cannot erase
// what the others count.
type history []admission

// window allows limit admissions in any period of its length.
type window struct {
	name   string
	length time.Duration
	limit  int
}

// contains reports whether profile was admitted less than maxAge before now.
func (h history) contains(profile digest, now time.Time, maxAge time.Duration) bool {
	return slices.ContainsFunc(h, func(a admission) bool { return a.profile == profile && now.Sub(a.time) < maxAge })
}

// checkRoom returns nil if every window allows one more admission at now. That
// is so when the admission that is limit positions back is a window's length old.
func (h history) checkRoom(windows []window, now time.Time) *ExceededError {
	var exceeded *ExceededError
	for _, w := range windows {
		if len(h) < w.limit {
			continue
		}
		wait := min(w.length, h[len(h)-w.limit].time.Add(w.length).Sub(now))
		if wait > 0 && (exceeded == nil || wait > exceeded.RetryAfter) {
			exceeded = &ExceededError{Limit: w.limit, Period: w.name, RetryAfter: wait}
		}
	}
	return exceeded
}

// encode returns the format version, then each digest and Unix time in seconds.
func (h history) encode() []byte {
	data := append(make([]byte, 0, 1+len(h)*entryLength), formatVersion)
	for _, a := range h {
		data = binary.BigEndian.AppendUint64(append(data, a.profile[:]...), uint64(a.time.Unix()))
	}
	return data
}

func parseHistory(data []byte) (history, error) {
	if len(data) == 0 {
		return nil, nil
	}
	if data[0] != formatVersion || (len(data)-1)%entryLength != 0 {
		return nil, fmt.Errorf("requester history has format %d and %d bytes; expected format %d", data[0], len(data), formatVersion)
	}
	var h history
	for entry := range slices.Chunk(data[1:], entryLength) {
		h = append(h, admission{digest(entry), time.Unix(int64(binary.BigEndian.Uint64(entry[digestLength:])), 0)})
	}
	return h, nil
}
