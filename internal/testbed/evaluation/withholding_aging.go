package evaluation

import (
	"fmt"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
)

// The lifetime study follows single sites among others that never run short. This model lets all sites spend at once.
// It asks each distinct profile of the workload once, under limits that are scaled down to that short stream.
const (
	// In the lifetime study, the cost of all packets as a share of the limit is about proportional to the inverse square root of a site's size.
	// Each row of the table states that share for a site of referenceCaseCount patients.
	referenceCaseCount = 20_000
	// In five years a limit grows by limitGrowth. New profiles become fewer meanwhile, so
	// the time is about the share of the stream to the power of streamExponent.
	limitGrowth    = 0.6
	streamExponent = 2.6
	// lateShare is the part of the stream that the table reports, which is about the last three years.
	lateShare = 0.3
)

// siteBudget is a site's ledger, for totals only.
type siteBudget struct {
	spent, limit uint64
	// isPaid is nil for a site that forgets what it has paid for.
	isPaid map[evidence.ReleaseID]bool
}

// chooseReply returns what a site with the complete reply sends under demand, and charges for it.
func (b *siteBudget) chooseReply(complete *evidence.Reply, demand withholding.Demand, caseCount int, coarseBound int32) *evidence.Reply {
	if complete.State != evidence.Included || b.isPaid[complete.Packet.ReleaseID] {
		return complete
	}
	site := newUnspentSite(int(complete.Packet.PatientCount), caseCount, coarseBound)
	site.Spent, site.Limit, site.HasPaidPacket = b.spent, b.limit, func() bool { return false }
	if action, substitute := demand.ChooseAction(&site); action != withholding.ActionSend {
		return &substitute
	}
	b.spent += site.Cost
	if b.isPaid != nil {
		b.isPaid[complete.Packet.ReleaseID] = true
	}
	return complete
}

func newSiteBudget() siteBudget {
	return siteBudget{limit: math.MaxUint32, isPaid: map[evidence.ReleaseID]bool{}}
}

// computeFinalLimit returns the last limit of a site, such that all its packets for queries cost its equivalent of needPercent.
func (n *withholdingNetwork) computeFinalLimit(queries []*query, siteIndex int, needPercent float64) float64 {
	budget, caseCount := newSiteBudget(), n.sites[siteIndex].CaseCount
	for _, q := range queries {
		budget.chooseReply(&q.replies[siteIndex], withholding.Demand{}, caseCount, 0)
	}
	return 100 * float64(budget.spent) / needPercent * math.Sqrt(float64(caseCount)/referenceCaseCount)
}

// runAging returns the cells of one row.
func (n *withholdingNetwork) runAging(queries []*query, needPercent float64, mayWithhold bool, seed uint64) []string {
	var secondRound, refused, refusedRare, escalated, withheldShare average
	budgets, finalLimits := make([]siteBudget, len(n.sites)), make([]float64, len(n.sites))
	for index := range n.sites {
		budgets[index], finalLimits[index] = newSiteBudget(), n.computeFinalLimit(queries, index, needPercent)
	}
	for position, q := range queries {
		progress := float64(position) / float64(len(queries))
		for index := range n.sites {
			budgets[index].limit = uint64(finalLimits[index] * (1 + limitGrowth*math.Pow(progress, streamExponent)) / (1 + limitGrowth))
		}
		random, faults := newRandom(seed, "aging", position), make([]fault, len(n.sites))
		setRandomFaults(faults, offline, offlineProbability, random)
		var demand withholding.Demand
		if mayWithhold {
			demand = n.drawDemand(q, withholding.CountFilters(&q.profile), random)
		}
		result := n.runGather(q, demand, faults, func(index int, demand withholding.Demand) *evidence.Reply {
			return budgets[index].chooseReply(&q.replies[index], demand, n.sites[index].CaseCount, q.coarseBounds[index])
		})
		if progress < 1-lateShare {
			continue
		}
		var patientCount, withheldCount float64
		for index := range n.sites {
			count := float64(q.replies[index].Packet.PatientCount)
			patientCount += count
			if result.inputs.Sites[index].IsWithheld() {
				withheldCount += count
			}
		}
		isRefused := slices.ContainsFunc(result.inputs.Sites, func(site evidence.SiteResult) bool { return site.State == evidence.Refused })
		refused.addEvent(isRefused)
		if patientCount < withholding.RarePatientCount {
			refusedRare.addEvent(isRefused)
		}
		secondRound.addEvent(result.hasSecondRound)
		escalated.addEvent(q.allSites.HasFigures() && slices.Contains(result.decision.Reasons, document.ReasonBudgetExhausted))
		withheldShare.add(withheldCount / max(patientCount, 1))
	}
	return []string{withheldShare.formatPercent(2), secondRound.formatPercent(1), refused.formatPercent(1), refusedRare.formatPercent(1), escalated.formatPercent(2)}
}

func (n *withholdingNetwork) addAgingTable(seed uint64, report *Report) {
	queries := n.listDistinctQueries()
	table := report.addTable("Profiles that are first asked when all sites have spent for years", fmt.Sprintf("all packets cost a site of %d patients", referenceCaseCount),
		"rule", "patients withheld", "second round trip", "a site refuses", "among rare profiles", "escalates for budget")
	needPercents := []float64{80, 110, 160}
	table.Rows = mapInParallel(2*len(needPercents), func(index int) []string {
		needPercent, mayWithhold := needPercents[index/2], index%2 == 1
		cells := []string{fmt.Sprintf("%g%% of its limit", needPercent), [...]string{"send all", "withhold"}[index%2]}
		return append(cells, n.runAging(queries, needPercent, mayWithhold, seed)...)
	})
}
