package ledger

import (
	"math"
	"time"
)

// A block is the points that are reserved and not yet spent. It is what a crash
// forfeits, so it follows recent spending. See journal/budget-ledger.md.
const (
	// spendingWindow is the time constant with which recentSpending decays. At a steady
	// rate a block lasts this long, and the site extends it when a quarter remains.
	spendingWindow = 10 * time.Second
	// maxCost is the cost of the smallest packet.
	maxCost = 10
	// minActiveBlock is the smallest block of a process that has spent a point since its last forfeit.
	minActiveBlock = 3 * maxCost
	// The idle block serves a burst until its first extension arrives. It is 1/idleBlockDivisor of the limit
	// within these bounds: the first is enough at the peak load, and the second at the network's capacity.
	minIdleBlock, maxIdleBlock = 150, 1000
	idleBlockDivisor           = 250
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

// computeIdleBlock returns the block of a site that is not spending: at most half of what remains of
// an allowance for forfeits. Any number of crashes without spending therefore costs less than
// the allowance, which is 1% of the limit, 10% of the points that bought packets, and two packets.
func (l *Ledger) computeIdleBlock() uint64 {
	allowance := l.limits.SitePoints/100 + subtractOrZero(l.spent, l.forfeited)/10 + 2*maxCost
	return min(subtractOrZero(allowance, l.forfeited)/2, max(l.limits.SitePoints/idleBlockDivisor, minIdleBlock), maxIdleBlock)
}

func (l *Ledger) computeBlock(recentPoints float64) uint64 {
	if l.limits.IsPaused {
		return 0
	}
	block := l.computeIdleBlock()
	if l.recent.points > 0 || len(l.blocked) > 0 {
		block = max(block+uint64(recentPoints), minActiveBlock)
	}
	return min(block, l.computeMaxBlock())
}

func (l *Ledger) computeMaxBlock() uint64 {
	remaining := subtractOrZero(l.limits.SitePoints, l.spent)
	return min(max(remaining/maxBlockDivisor, maxCost), remaining)
}

// isReservationLow reports whether less remains than three quarters of the idle block and a
// quarter of the recent spending. That serves queries during the round trip to the store.
//
// For a small site that is spending, this is nearly its largest block, and each swap would add few points.
// It therefore also waits until less remains than a quarter of that block, or than a second of spending.
func (l *Ledger) isReservationLow(recentPoints float64) bool {
	unspent := l.reserved - l.spent
	activeMargin := max(l.computeMaxBlock()/4, minActiveBlock/2, uint64(recentPoints/spendingWindow.Seconds()))
	if l.recent.points > 0 && unspent >= activeMargin {
		return false
	}
	return 4*unspent < 3*l.computeBlock(recentPoints/3)
}

// computeTarget returns the reservation that covers the blocked charges and one more
// block, or the current reservation if that is neither low nor over two blocks.
func (l *Ledger) computeTarget(now time.Time) uint64 {
	recentPoints := l.recent.getPoints(now)
	target, block := l.reserved, l.computeBlock(recentPoints)
	if len(l.blocked) > 0 || l.isReservationLow(recentPoints) || l.reserved-l.spent > 2*block {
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
