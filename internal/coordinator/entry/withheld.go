package entry

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/platform/wire"
)

// adjustDemands applies withholding.Demand.AllowForAbsence for the sites that are offline or have no working stream.
func (r *routes) adjustDemands(demands []withholding.Demand, now time.Duration) []withholding.Demand {
	if !slices.ContainsFunc(demands, func(demand withholding.Demand) bool { return demand.Floor > 0 }) {
		return demands
	}
	var absentBound int64
	for index, site := range r.streams {
		if len(site.workingRelays) == 0 || now < site.offlineUntil {
			absentBound += int64(r.roster.Sites[index].PatientBound)
		}
	}
	adjusted := make([]withholding.Demand, len(demands))
	for index, demand := range demands {
		adjusted[index] = demand.AllowForAbsence(absentBound, r.roster.PatientBound)
	}
	return adjusted
}

// getDemands returns those of the first requests, or of the further request with the given number.
func (q *Query) getDemands(furtherRequestCount int) []withholding.Demand {
	if furtherRequestCount == 0 {
		return q.Demands
	}
	return q.furtherDemands[furtherRequestCount-1]
}

// isSuperseded reports whether the site has been asked again since the request with requestIndex.
// Even a packet in reply to that one can be the outdated one, again.
func (s *siteInbox) isSuperseded(requestIndex int) bool {
	return requestIndex < int(s.firstRequestIndex)
}

// partPosition names one part of one site's reply.
type partPosition struct{ partIndex, siteIndex int }

// acceptWithheld returns an error if a site withholds a packet that q demanded, or states an unpaid section that it did not name. It sets the reply's Retry.
func (q *Query) acceptWithheld(position partPosition, reply *evidence.Reply) error {
	site := &q.sites[position.siteIndex]
	demand := &q.getDemands(site.furtherRequestCount)[position.partIndex]
	if reply.IsWithheld() && !demand.AllowsWithholding() {
		return errors.New("the site withheld a packet that the request demanded")
	}
	if reply.Packet.UnpaidSections&^demand.Sections != 0 {
		return errors.New("the site stated an unpaid section that the request did not name")
	}
	if reply.IsWithheld() {
		if q.withheldBounds == nil {
			q.withheldBounds = map[partPosition]int32{}
		}
		q.withheldBounds[position] = reply.WithheldBound
	}
	demand.SetRetry(reply)
	return nil
}

// reviseWithheld asks again for the unpaid evidence that q needs after its last TryClose, and reports whether there is any.
// Such a site has not answered its last request, so the closing rule awaits, reroutes and reports it like any other.
func (m *Machine) reviseWithheld(q *Query, now time.Duration) (isChanged bool) {
	demands := slices.Clone(q.getDemands(len(q.furtherDemands)))
	requestIndexes := q.gather.ReviseWithheld(demands)
	if len(requestIndexes) == 0 {
		return false
	}
	if !q.hasSecondRequests {
		m.SecondRequestQueryCount++
		q.secondRequestAt = now
	}
	q.furtherDemands = append(q.furtherDemands, demands)
	q.hasSecondRequests, q.repeatedBody, q.isDecided = true, q.encodeBody(demands), false
	var plans []*plan
	for _, index := range requestIndexes {
		received, site := &q.sites[index], q.routes.roster.Sites[index]
		if received.replyNumber != 0 { // A site that is already asked again can lack the evidence of another stratum.
			q.repliedCount--
		}
		received.replyNumber, received.firstRequestIndex, received.reason = 0, int32(len(q.requests)), evidence.ReasonLate
		received.furtherRequestCount = len(q.furtherDemands)
		if relays := sortRelays(slices.Clone(q.routes.streams[index].relays), site, now); len(relays) > 0 {
			plans, _ = addToPlans(plans, relays[0], wire.SlotSingleUse, index, site)
		}
	}
	for _, plan := range plans {
		m.sendExtraRequest(q, plan, now)
	}
	return true
}

// getBody returns the body of a request to the sites of sent. It has the higher demand only if one of them has been asked again.
func (q *Query) getBody(sent *plan) []byte {
	if q.hasSecondRequests && slices.ContainsFunc(sent.siteIndexes, func(index int) bool { return q.sites[index].firstRequestIndex > 0 }) {
		return q.repeatedBody
	}
	return q.body
}

func (e *Entry) registerWithheldMetric() {
	options := prometheus.CounterOpts{Name: "oncopool_second_round_queries_total", Help: "Queries that asked again for a withheld packet."}
	promauto.With(e.Metrics).NewCounterFunc(options, func() float64 {
		return callMachine(e, func(time.Duration) float64 { return float64(e.machine.SecondRequestQueryCount) })
	})
}
