package ledger

import (
	"math"
	"time"
)

// A block is the points that are reserved and not yet spent. It is what a crash
// forfeits, so it follows recent spending. See journal/budget-ledger.md.
const (
	// spendingWindow is the time constant with which recentSpending decays. At a steady
	// rate a block lasts this long, and the site writes its register about four times meanwhile.
	spendingWindow = 10 * time.Second
	// maxCost is the cost of the smallest packet.
	maxCost = 10
	// minActiveBlock is the smallest block of a process that has spent a point since its last forfeit.
	minActiveBlock = 3 * maxCost
	// maxIdleBlock serves a burst from idle until its first extension arrives.
	maxIdleBlock = 150
	// A block is at most 1/maxBlockDivisor of the remaining budget, or maxCost.
	maxBlockDivisor = 50
)

// recentSpending is an exponentially decaying sum of costs. It is zero after a forfeit.
type recentSpending struct {
	points    float64
	updatedAt time.Time
}

func (r *recentSpending) getPoints(now time.Time) float64 {
	return r.points * math.Exp(-float64(max(now.Sub(r.updatedAt), 0))/float64(spendingWindow))
}

func (r *recentSpending) addCost(now time.Time, cost uint64) {
	*r = recentSpending{r.getPoints(now) + float64(cost), now}
}

// computeIdleBlock returns the block of a site that is not spending: half of what remains of
// an allowance for forfeits. Any number of crashes without spending therefore costs less than
// the allowance, which is 1% of the limit, 10% of the points that bought packets, and two packets.
func (l *Ledger) computeIdleBlock() uint64 {
	allowance := l.limits.SitePoints/100 + subtractOrZero(l.spent, l.forfeited)/10 + 2*maxCost
	return min(subtractOrZero(allowance, l.forfeited)/2, maxIdleBlock)
}

func (l *Ledger) computeBlock(now time.Time) uint64 {
	if l.limits.IsPaused {
		return 0
	}
	block := l.computeIdleBlock()
	if l.recent.points > 0 || len(l.blocked) > 0 {
		block = max(block+uint64(l.recent.getPoints(now)), minActiveBlock)
	}
	remaining := subtractOrZero(l.limits.SitePoints, l.spent)
	return min(block, max(remaining/maxBlockDivisor, maxCost), remaining)
}

// isReservationLow reports whether a quarter of block is spent. The other
// three quarters serve queries during the round trip to the store.
func (l *Ledger) isReservationLow(block uint64) bool { return 4*(l.reserved-l.spent) < 3*block }

// computeTarget returns the reservation that covers the blocked charges and one more
// block, or the current reservation if that is neither low nor over two blocks.
func (l *Ledger) computeTarget(now time.Time) uint64 {
	target, block := l.reserved, l.computeBlock(now)
	if len(l.blocked) > 0 || l.isReservationLow(block) || l.reserved-l.spent > 2*block {
		target = l.spent + block
		counted := map[[16]byte]bool{}
		for _, charge := range l.blocked {
			if !counted[charge.ID] {
				counted[charge.ID] = true
				target += ComputeCost(charge.PatientCount)
			}
		}
	}
	return max(l.spent, min(target, l.limits.SitePoints))
}

func subtractOrZero(minuend, subtrahend uint64) uint64 { return minuend - min(minuend, subtrahend) }
