package evaluation

import (
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// rareHolderCount is the number of holders below which a profile is rare.
const rareHolderCount = 10

// verdict compares one closed gather with the answer from all sites.
type verdict struct {
	closedAt              time.Duration
	hasFigures, isFlagged bool
	// isLost marks an escalation where all sites give a suggestion. isWrong marks a suggestion where they give an escalation, or a leader outside its set.
	isLost, isWrong bool
	// isNeedless marks a lost suggestion that the sites which could reply by the deadline would have given, with both true coverages.
	isNeedless bool
	// isHolderDropped marks a lost or wrong answer for a rare profile that waiting would have corrected.
	isHolderDropped bool
	// trueCoverage is the heard share of the patients in all sites' packets, and NaN without any.
	statedCoverage, trueCoverage float64
}

// newVerdict sets the fields that follow from the two decisions.
func newVerdict(decision, complete *answer.Decision) verdict {
	leading, expected := decision.LeadingSet, complete.LeadingSet
	return verdict{
		hasFigures: decision.HasFigures(), isFlagged: decision.MissingCouldChangeTop, statedCoverage: decision.EvidenceCoverage,
		isLost:  len(leading) == 0 && len(expected) > 0,
		isWrong: len(leading) > 0 && (len(expected) == 0 || !slices.Contains(leading, expected[0])),
	}
}

func (v verdict) isChanged() bool { return v.isLost || v.isWrong }

func (s *simulation) judgeRule(rule *closingRule) verdict {
	result, complete := s.run(rule), s.query.getCompleteDecision(rule.methodVersion)
	v := newVerdict(result.decision, complete)
	v.closedAt, v.trueCoverage = result.closedAt, s.computeTrueCoverage(result.inputs.Sites)
	v.isNeedless = v.isLost && s.isAnswerable(result.inputs, complete)
	if v.isChanged() && s.query.countHolders() < rareHolderCount {
		waiting := waitForAllRule
		waiting.methodVersion = rule.methodVersion
		v.isHolderDropped = !newVerdict(s.run(&waiting).decision, complete).isChanged()
	}
	return v
}

func (s *simulation) computeTrueCoverage(sites []evidence.SiteResult) float64 {
	var heardPatientCount, patientCount float64
	for _, packet := range evidence.ListPackets(sites) {
		heardPatientCount += float64(packet.PatientCount)
	}
	for index := range s.query.replies {
		patientCount += float64(s.query.replies[index].Packet.PatientCount)
	}
	return heardPatientCount / patientCount
}

// isAnswerable reports whether the sites that reply by the deadline truly meet both coverages, and alone give the result of complete.
func (s *simulation) isAnswerable(inputs *answer.Inputs, complete *answer.Decision) bool {
	reachable := *inputs
	reachable.Sites = nil
	for _, next := range s.arrivals {
		if site := (evidence.SiteResult{Reply: *next.reply}); site.IsHeard() {
			reachable.Sites = append(reachable.Sites, site)
		}
	}
	return float64(len(reachable.Sites))/float64(len(s.faults)) >= answer.RequiredSiteCoverage &&
		s.computeTrueCoverage(reachable.Sites) >= answer.RequiredEvidenceCoverage &&
		!newVerdict(answer.Decide(&reachable), complete).isChanged()
}

// closingScore sums verdicts.
type closingScore struct {
	// Shares of all queries. A query waits if its gather outlasts the first round.
	waited, expired, changed, needless, droppedHolders average
	// overstated is a share of all queries, and underrated of those with a true evidence coverage of at least 0.95.
	overstated, underrated average
	// Shares of the answers with figures.
	flagged, silentlyChanged average
	closingTimes             []time.Duration
}

func scoreVerdicts(verdicts []verdict) *closingScore {
	score := &closingScore{}
	for _, v := range verdicts {
		score.add(v)
	}
	return score
}

func (c *closingScore) add(v verdict) {
	c.closingTimes = append(c.closingTimes, v.closedAt)
	c.waited.addEvent(v.closedAt > firstRoundTime)
	c.expired.addEvent(v.closedAt >= gatherDeadline)
	c.changed.addEvent(v.isChanged())
	c.needless.addEvent(v.isNeedless)
	c.droppedHolders.addEvent(v.isHolderDropped)
	c.overstated.addEvent(v.statedCoverage > v.trueCoverage)
	if v.trueCoverage >= 0.95 {
		c.underrated.addEvent(v.statedCoverage < answer.RequiredEvidenceCoverage)
	}
	if v.hasFigures {
		c.flagged.addEvent(v.isFlagged)
		c.silentlyChanged.addEvent(v.isChanged() && !v.isFlagged)
	}
}

var closingHeader = []string{
	"waits", "until the deadline", "p99 of the gather, ms", "differs from all sites", "escalates needlessly", "dropped rare holders", "flagged", "differs without the flag",
}

func (c *closingScore) formatRow(name string) []string {
	p99 := "–"
	if len(c.closingTimes) > 0 {
		slices.Sort(c.closingTimes)
		p99 = fmt.Sprint(c.closingTimes[len(c.closingTimes)*99/100].Milliseconds())
	}
	return []string{
		name, c.waited.formatPercent(2), c.expired.formatPercent(2), p99, c.changed.formatPercent(3), c.needless.formatPercent(3),
		fmt.Sprint(c.droppedHolders.sum), c.flagged.formatPercent(1), c.silentlyChanged.formatPercent(4),
	}
}
