package simulation

import (
	"bytes"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// The checker has its own copy of the promised figures, so that a change of the product's cannot pass.
const (
	requiredSitePercent    = 80
	requiredPatientPercent = 90
	minPacketPatientCount  = 3
	costNumerator          = 30
	maxWithheldPercent     = 5
	rarePatientCount       = 1000
)

// sentReply is a packet, or with a zero releaseID an abstention, that left a site for a query.
type sentReply struct {
	queryHash wire.QueryHash
	releaseID evidence.ReleaseID
}

func (h *host) checkDisclosure(sent []byte) {
	if bytes.Contains(sent, []byte(patientIDPrefix)) {
		h.reportViolation("disclosure", "%s sent a patient id", h.Name)
	}
}

// recordReply counts the budget from the packets that leave any process of the site, not from a ledger.
func (n *siteNode) recordReply(queryHash wire.QueryHash, reply evidence.Reply) {
	h, packet := n.hospital, &reply.Packet
	if reply.State == evidence.Abstained {
		h.sentReplies[sentReply{queryHash: queryHash}] = true
	}
	if reply.State != evidence.Included {
		return
	}
	h.sentReplies[sentReply{queryHash, packet.ReleaseID}] = true
	if packet.PatientCount < minPacketPatientCount {
		n.reportViolation("disclosure", "%s sent a packet of %d patients", h.name, packet.PatientCount)
	}
	if !slices.ContainsFunc(n.frames[:n.syncedCount], func(frame []byte) bool { return bytes.Contains(frame, packet.ReleaseID[:]) }) {
		n.reportViolation("budget", "%s sent packet %x before its charge was durable", h.name, packet.ReleaseID)
	}
	if !h.sentReleases[packet.ReleaseID] {
		h.sentReleases[packet.ReleaseID] = true
		h.sentPoints += uint64(costNumerator / max(packet.PatientCount, 1))
		if h.sentPoints > h.budgetLimit {
			n.reportViolation("budget", "%s sent packets worth %d points under a limit of %d", h.name, h.sentPoints, h.budgetLimit)
		}
	}
}

// checkAnswer checks an answer that a client has received.
func (c *cluster) checkAnswer(q *query, record *answer.Record) {
	c.traceBytes(record.AnswerJSON())
	if q.answerJSON != nil {
		c.counts["re-read"]++
		if !bytes.Equal(q.answerJSON, record.AnswerJSON()) {
			c.reportViolation("saved", "%s has two answers: %s and %s", q.ID, q.answerJSON, record.AnswerJSON())
		}
		return
	}
	q.answerJSON = record.AnswerJSON()
	c.counts[record.Decision.Status]++
	if !slices.EqualFunc(record.Inputs.Sites, c.hospitals, func(site evidence.SiteResult, h *hospital) bool { return site.Name == h.name }) {
		c.reportViolation("counted_once", "%s does not list each of the %d sites once", q.ID, len(c.hospitals))
		return
	}
	c.checkPackets(q, record)
	if err := answer.Verify(record.AnswerJSON(), record.PacketsJSON()); err != nil {
		c.reportViolation("counted_once", "%s cannot be recomputed: %v", q.ID, err)
	}
	c.checkCoverage(q, record)
	c.checkWithheld(q, record)
	c.checkClosing(q, record)
	c.checkLoadIndependence(q, record)
}

// checkPackets compares each heard site with its courses, and with what it sent for this query.
func (c *cluster) checkPackets(q *query, record *answer.Record) {
	queryHash := hashQueryID(q.ID)
	for index, h := range c.hospitals {
		site := &record.Inputs.Sites[index]
		if !site.IsHeard() {
			c.counts["site "+site.Reason.String()]++
			continue
		}
		if !h.sentReplies[sentReply{queryHash, site.Packet.ReleaseID}] {
			c.reportViolation("disclosure", "%s lists a reply that %s did not send for it", q.ID, h.name)
		}
		if site.State != evidence.Included {
			continue
		}
		packet, expected := &site.Packet, h.versions[site.Packet.EvidenceVersion-1].counts[q.profileIndex]
		if packet.PatientCount != expected.patientCount || !slices.Equal(packet.Responders, expected.responders) || !slices.Equal(packet.NonResponders, expected.nonResponders) {
			c.reportViolation("counted_once", "%s lists %d patients of %s with %v responders, and its courses give %v", q.ID, packet.PatientCount, h.name, packet.Responders, expected)
		}
	}
}

// checkCoverage counts an unheard site with the version that it had registered before the query.
func (c *cluster) checkCoverage(q *query, record *answer.Record) {
	var heardSiteCount, heardPatientCount, unheardPatientCount int
	for index, h := range c.hospitals {
		site := &record.Inputs.Sites[index]
		if site.IsHeard() {
			heardSiteCount++
			heardPatientCount += int(site.Packet.PatientCount)
			unheardPatientCount += int(site.WithheldBound)
			continue
		}
		patientCount := h.versions[q.registeredVersions[index]-1].counts[q.profileIndex].patientCount
		unheardPatientCount += int(patientCount)
		if site.Bound < patientCount {
			c.reportViolation("coverage", "%s bounds %s by %d, and it has %d patients", q.ID, h.name, site.Bound, patientCount)
		}
	}
	totalPatientCount := heardPatientCount + unheardPatientCount
	if (record.Decision.Status == answer.StatusSuggestion || record.Decision.HasFigures()) &&
		(100*heardSiteCount < requiredSitePercent*len(c.hospitals) || 100*heardPatientCount < requiredPatientPercent*totalPatientCount) {
		c.reportViolation("coverage", "%s has figures from %d of %d sites and %d of %d patients", q.ID, heardSiteCount, len(c.hospitals), heardPatientCount, totalPatientCount)
	}
}

// checkWithheld requires true bounds within their limit, and that no holder of a rare profile withholds or abstains.
func (c *cluster) checkWithheld(q *query, record *answer.Record) {
	var includedCount, boundSum int32
	for index, h := range c.hospitals {
		site := &record.Inputs.Sites[index]
		includedCount, boundSum = includedCount+site.Packet.PatientCount, boundSum+site.WithheldBound
		if site.IsWithheld() {
			c.counts["site withheld"]++
		}
		// A later version only adds patients, and a restored disk can serve the first.
		if patientCount := h.versions[0].counts[q.profileIndex].patientCount; site.State == evidence.Abstained && site.WithheldBound < patientCount {
			c.reportViolation("coverage", "%s lists %s as abstained with the bound %d, and it has %d patients", q.ID, h.name, site.WithheldBound, patientCount)
		}
	}
	if boundSum > 0 && (includedCount < rarePatientCount || 100*boundSum > maxWithheldPercent*includedCount) {
		c.reportViolation("coverage", "%s has withheld bounds of %d beside %d patients", q.ID, boundSum, includedCount)
	}
}

// isHealthy reports whether neither the site nor all of its routes had a fault other than load.
func (h *hospital) isHealthy() bool {
	return !h.node.hadFault && slices.ContainsFunc(h.routes, func(route *coordinatorNode) bool {
		_, wasPathCut := h.node.cutPaths[[2]int{h.node.regionIndex, route.regionIndex}]
		return !route.hadFault && !wasPathCut && !slices.Contains(h.cutRoutes, route)
	})
}

// decideWithReplies decides again, with the replies of the missing sites for which isAdded holds. It returns nil if there is none.
func (c *cluster) decideWithReplies(q *query, record *answer.Record, isAdded func(*hospital, evidence.Reason) bool) *answer.Decision {
	completed, isChanged := *record.Inputs, false
	completed.Sites = slices.Clone(completed.Sites)
	for index, h := range c.hospitals {
		if site := &completed.Sites[index]; site.State == evidence.Missing && isAdded(h, site.Reason) {
			site.Reply, isChanged = h.versions[q.registeredVersions[index]-1].ComputeReply(q.Profile, &disclosure.Scratch{}), true
		}
	}
	if !isChanged {
		return nil
	}
	return answer.Decide(&completed)
}

func isNeedlessEscalation(actual, expected *answer.Decision) bool {
	return !actual.HasFigures() && expected != nil && expected.Status == answer.StatusSuggestion
}

// checkClosing requires a query to wait until its deadline for the late sites that it needs, whatever made them late.
func (c *cluster) checkClosing(q *query, record *answer.Record) {
	isPending := func(_ *hospital, reason evidence.Reason) bool {
		return reason == evidence.ReasonLate || reason == evidence.ReasonShed
	}
	hasPendingHolder := slices.ContainsFunc(record.Inputs.Sites, func(site evidence.SiteResult) bool { return isPending(nil, site.Reason) && site.Bound > 0 })
	c.counts["closed by "+record.ClosedBy]++
	if record.ClosedBy == gather.ClosedByComplete && hasPendingHolder ||
		record.ClosedBy != gather.ClosedByDeadline && isNeedlessEscalation(record.Decision, c.decideWithReplies(q, record, isPending)) {
		c.reportViolation("closing", "%s closed too early: %s", q.ID, &response{record: record})
	}
}

// checkLoadIndependence requires that the replies of the healthy sites would not turn an answer without figures into a suggestion.
// The closing rule accepts a small chance that a late site changes the leader of one with figures, so that is only counted.
func (c *cluster) checkLoadIndependence(q *query, record *answer.Record) {
	expected := c.decideWithReplies(q, record, func(h *hospital, _ evidence.Reason) bool { return h.isHealthy() })
	if expected == nil {
		return
	}
	c.counts["answer without a healthy site"]++
	if actual := record.Decision; isNeedlessEscalation(actual, expected) {
		c.reportViolation("load", "%s escalates only for lack of healthy sites: %s", q.ID, &response{record: record})
	} else if getLeader(actual) != getLeader(expected) && !actual.MissingCouldChangeTop {
		c.counts["unflagged change of leader"]++
	}
}

func getLeader(decision *answer.Decision) string {
	if len(decision.Frozen.Ranking) == 0 {
		return ""
	}
	return decision.Frozen.Ranking[0].Therapy
}
