package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/identity/auth"
)

const (
	// topRequesterCount bounds the size of a Reservation. A requester outside of
	// it has spent at most 1/33 of the site's points, plus maxUnlistedLead.
	topRequesterCount = 32
	// A requester's block, which a crash forfeits, is at most 1/requesterBlockDivisor of the remaining share
	// above exactSharePoints. Each packet within those last points waits for its own swap.
	requesterBlockDivisor = 4
	exactSharePoints      = 10 * maxCost
	// maxUnlistedLead is how far a requester may pass the last one of a full list before the swap that lists them.
	// Without it, queries miss their deadline if a coordinator pauses. See journal/bug-forfeits-displace-a-requester.md.
	maxUnlistedLead = 3 * maxCost
)

// RequesterTotal is an upper bound of the points that one requester has spent.
type RequesterTotal struct {
	_      struct{} `cbor:",toarray"`
	Hash   uint64
	Points uint64
}

// TopRequesters holds the requesters with the highest RankPoints, and then zero values.
type TopRequesters [topRequesterCount]RequesterTotal

// RankPoints is parallel to TopRequesters. It holds the points that each requester has spent or is waiting to spend,
// without reservations and forfeits. It is zero in the register of an earlier release, whose totals include neither.
type RankPoints [topRequesterCount]uint64

// requesterList is the part of a Reservation that bounds the requesters.
type requesterList struct {
	totals     TopRequesters
	rankPoints RankPoints
}

// getRequesterReservation returns the lowest total that a value of the register allows for hash. If one does not list
// hash, listingTotal is the total above which it should, and otherwise math.MaxUint64. The caller holds mutex.
func (l *Ledger) getRequesterReservation(hash uint64) (reserved, listingTotal uint64) {
	reserved, listingTotal = math.MaxUint64, math.MaxUint64
	for listIndex := range l.proposedRequesters {
		list := &l.proposedRequesters[listIndex]
		if index := slices.IndexFunc(list.totals[:], func(total RequesterTotal) bool { return total.Hash == hash }); index >= 0 {
			reserved = min(reserved, list.totals[index].Points)
			continue
		}
		lastRankPoints := list.rankPoints[topRequesterCount-1]
		total := subtractOrZero(l.history.requesterPoints[hash], l.history.rankPoints[hash]) + lastRankPoints
		if listingTotal = min(listingTotal, total); lastRankPoints > 0 {
			total += min(l.computeRequesterBlock(total), maxUnlistedLead)
		}
		reserved = min(reserved, total)
	}
	return reserved, listingTotal
}

func (l *Ledger) computeRequesterBlock(total uint64) uint64 {
	return subtractOrZero(l.limits.RequesterPoints, total+exactSharePoints) / requesterBlockDivisor
}

// isRequesterReservationLow reports whether an unlisted requester should be listed. For a listed one, it reports whether less remains
// than half of the requester's block, and less than the site has reserved.
func (l *Ledger) isRequesterReservationLow(total, reserved, listingTotal uint64) bool {
	if listingTotal != math.MaxUint64 {
		return total > listingTotal
	}
	return reserved-total < min(l.computeRequesterBlock(total)/2, l.reserved-l.spent)
}

// computeRequesterTargets returns reservations that cover each listed requester's blocked
// charges and one more block, up to siteBlock points above its total. The caller holds mutex.
func (l *Ledger) computeRequesterTargets(siteBlock uint64) requesterList {
	type chargeKey struct {
		requesterHash uint64
		releaseID     [16]byte
	}
	blockedPoints, isCounted := map[uint64]uint64{}, map[chargeKey]bool{}
	for _, charge := range l.blocked {
		if key := (chargeKey{l.history.resolveRequester(charge.Requester), charge.ID}); charge.IsLimited && !isCounted[key] {
			isCounted[key] = true
			blockedPoints[key.requesterHash] += ComputeCost(charge.PatientCount)
		}
	}
	getCoveredPoints := func(hash uint64) uint64 {
		return min(blockedPoints[hash], siteBlock, subtractOrZero(l.limits.RequesterPoints, l.history.requesterPoints[hash]))
	}
	var ranked TopRequesters
	addRequester := func(hash uint64) {
		ranked.insertTotal(RequesterTotal{Hash: hash, Points: l.history.rankPoints[hash] + getCoveredPoints(hash)})
	}
	for hash := range l.history.rankPoints {
		addRequester(hash)
	}
	for hash := range blockedPoints {
		if _, isRanked := l.history.rankPoints[hash]; !isRanked {
			addRequester(hash)
		}
	}
	var list requesterList
	for index, listed := range ranked {
		if listed.Points > 0 {
			total := l.history.requesterPoints[listed.Hash]
			covered := total + getCoveredPoints(listed.Hash)
			list.totals[index] = RequesterTotal{Hash: listed.Hash, Points: min(covered+l.computeRequesterBlock(covered), total+siteBlock)}
			list.rankPoints[index] = listed.Points
		}
	}
	return list
}

// hashRequester need not resist collisions: two requesters with one hash would share a limit.
func hashRequester(requester string) uint64 { return xxhash.Sum64String(requester) }

// resolveRequester returns the key of requesterPoints, which all spellings of requester share.
// It takes over the total that an earlier release listed under this spelling.
func (h *History) resolveRequester(requester string) uint64 {
	hash, foldedHash := hashRequester(requester), hashRequester(auth.FoldRequester(requester))
	if hash != foldedHash {
		h.foldedHashes[hash] = foldedHash
		for _, pointsByHash := range [...]map[uint64]uint64{h.requesterPoints, h.rankPoints} {
			if points, isListed := pointsByHash[hash]; isListed {
				pointsByHash[foldedHash] = max(pointsByHash[foldedHash], points)
				delete(pointsByHash, hash)
			}
		}
	}
	return foldedHash
}

// insertTotal keeps t in descending order, and drops the lowest total.
func (t *TopRequesters) insertTotal(total RequesterTotal) {
	if total.Points == 0 || total.Points < t[len(t)-1].Points {
		return
	}
	index, _ := slices.BinarySearchFunc(t[:], total, func(left, right RequesterTotal) int {
		return cmp.Or(cmp.Compare(right.Points, left.Points), cmp.Compare(left.Hash, right.Hash))
	})
	if index < len(t) {
		copy(t[index+1:], t[index:])
		t[index] = total
	}
}

// mergeTopRequesters counts the reservations of l.stored as spent, since the journal may be an old copy. The caller holds both mutexes.
func (l *Ledger) mergeTopRequesters() {
	h := l.history
	for index, total := range l.stored.TopRequesters {
		if total.Points == 0 {
			continue
		}
		hash := cmp.Or(h.foldedHashes[total.Hash], total.Hash)
		h.rankPoints[hash] = max(h.rankPoints[hash], cmp.Or(l.stored.RankPoints[index], total.Points))
		if total.Points > h.requesterPoints[hash] {
			h.requesterPoints[hash] = total.Points
			l.requestCheckpoint()
		}
	}
}
