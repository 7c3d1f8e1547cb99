package entry

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/platform/wire"
)

// stateDemand returns the Demand of q. It does not use the machine.
func (e *Entry) stateDemand(q *Query) withholding.Demand {
	if q.MethodVersion < answer.MethodVersion4 {
		return withholding.Demand{}
	}
	return e.Catalogs.GetEstimator(e.Mirror.GetRoster()).StateDemand(coverage.NewLookup(q.Profile, q.Definition))
}

// adjustDemand applies withholding.Demand.AllowForAbsence for the sites that are offline or have no working stream.
func (r *routes) adjustDemand(demand withholding.Demand, now time.Duration) withholding.Demand {
	if demand.Floor == 0 {
		return demand
	}
	var absentBound, totalBound int64
	for index, site := range r.streams {
		bound := int64(r.roster.Sites[index].PatientBound)
		totalBound += bound
		if len(site.workingRelays) == 0 || now < site.offlineUntil {
			absentBound += bound
		}
	}
	return demand.AllowForAbsence(absentBound, totalBound)
}

// isSuperseded reports whether the site has been asked again since the request with requestIndex.
// Even a packet in reply to that one can be the outdated one, again.
func (s *siteInbox) isSuperseded(requestIndex int) bool {
	return requestIndex < int(s.firstRequestIndex)
}

// acceptWithheld returns an error if a site withholds a packet that q demanded. It ensures that no site is asked a third time.
func (q *Query) acceptWithheld(siteIndex int, reply *evidence.Reply) error {
	site := &q.sites[siteIndex]
	isDemanded := !q.Demand.IsCommon || site.firstRequestIndex > 0
	if reply.IsWithheld() && isDemanded {
		return errors.New("the site withheld a packet that the request demanded")
	}
	if bound := reply.GetUnsentBound(); bound > 0 {
		site.bound, site.boundKind = reply.Packet.PatientCount+bound, wire.ItemBound
	}
	withholding.Demand{IsCommon: q.Demand.IsCommon, IsRepeated: site.firstRequestIndex > 0}.SetRetry(reply)
	return nil
}

// reviseWithheld asks again for the withheld packets that q needs after decision, and reports whether it changed the state of a site.
// Such a site has not replied any more, so the closing rule awaits, reroutes and reports it like any other.
func (m *Machine) reviseWithheld(q *Query, decision *answer.Decision, now time.Duration) (isChanged bool) {
	if !q.Demand.IsCommon {
		return false
	}
	revision := q.gather.ReviseWithheld(decision)
	if len(revision.RequestIndexes) == 0 {
		return !revision.IsEmpty()
	}
	if !q.hasSecondRequests {
		m.SecondRequestQueryCount++
	}
	q.hasSecondRequests, q.body = true, q.encodeBody(revision.Demand)
	var plans []*plan
	for _, index := range slices.Sorted(slices.Values(revision.RequestIndexes)) {
		received, site := &q.sites[index], q.routes.roster.Sites[index]
		received.replyNumber, received.firstRequestIndex, received.reason = 0, int32(len(q.requests)), evidence.ReasonLate
		q.repliedCount--
		if relays := sortRelays(slices.Clone(q.routes.streams[index].relays), site, now); len(relays) > 0 {
			plans, _ = addToPlans(plans, relays[0], wire.SlotSingleUse, index, site)
		}
	}
	for _, plan := range plans {
		m.sendExtraRequest(q, plan, now)
	}
	return true
}

func (e *Entry) registerWithheldMetric() {
	options := prometheus.CounterOpts{Name: "oncopool_second_round_queries_total", Help: "Queries that asked again for a withheld packet."}
	promauto.With(e.Metrics).NewCounterFunc(options, func() float64 {
		return callMachine(e, func(time.Duration) float64 { return float64(e.machine.SecondRequestQueryCount) })
	})
}
