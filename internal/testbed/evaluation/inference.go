package evaluation

import (
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/inspect"
)

func countCourses(packet *evidence.Packet, therapy int) int32 {
	return packet.Responders[therapy] + packet.NonResponders[therapy]
}

// runUnanimousPackets scores a reader of exact packets who knows only the target's attributes and therapy.
func runUnanimousPackets(targets []target, report *Report) {
	var unanimous average
	for index := range targets {
		unanimous.addEvent(slices.ContainsFunc(targets[index].exposures, func(e exposure) bool {
			return min(e.packet.Responders[e.therapy], e.packet.NonResponders[e.therapy]) == 0
		}))
	}
	report.addTable("Outcomes read from one exact packet, because all courses of the therapy had the same one", "targets").addRow(unanimous.formatPercent(1))
}

// runPacketInference scores a reader of packets who knows every outcome at the site except the target's, and subtracts them.
func runPacketInference(networks []*policyNetwork, targets []target, report *Report) {
	table := report.addTable("Outcomes guessed from packets by an observer who knows all other outcomes", "policy", "from one packet", "from all the target's packets")
	for _, n := range networks {
		var fromOne, fromAll average
		for index := range targets {
			t := &targets[index]
			sign := int32(-1)
			if t.isSuccess() {
				sign = 1
			}
			var residuals []int32
			var sum int32
			isSeen := map[evidence.ReleaseID]bool{}
			for _, e := range t.exposures {
				if packet, isReleased := n.versions[t.site].Release(e.profile); isReleased && !isSeen[packet.ReleaseID] {
					isSeen[packet.ReleaseID] = true
					others := e.packet.Responders[e.therapy] - e.packet.NonResponders[e.therapy] - sign
					residuals = append(residuals, packet.Responders[e.therapy]-packet.NonResponders[e.therapy]-others)
					sum += residuals[len(residuals)-1]
				}
			}
			if len(residuals) > 0 { // A tie counts as a failure.
				fromOne.addEvent((residuals[0] > 0) == t.isSuccess())
				fromAll.addEvent((sum > 0) == t.isSuccess())
			}
		}
		table.addRow(n.name, fromOne.formatPercent(1), fromAll.formatPercent(1))
	}
}

// describeUnrounded returns the rate and count that an answer would show without coarsening.
func describeUnrounded(estimate *inspect.Estimate) inspect.Figures {
	return inspect.Figures{ResponseRate: estimate.Rate, PatientCount: estimate.CourseCount}
}

// attackAnswers compares, for each exposure, the answers with and without the target's
// site. Every other site is heard in both, which is the attacker's best case: repeating
// a profile until the other sites' states agree does not count against the limit.
// It sums the shifts of the shown rate and interval over the pairs of answers whose patient
// counts differ by exactly 1. A positive sum suggests a response.
func attackAnswers(n *policyNetwork, t *target, isUnrounded bool) float64 {
	getFigures := func(inputs *answer.Inputs, therapy int) (inspect.Figures, bool) {
		view := listAnswerViews(inputs)[therapy]
		if view.isShown && isUnrounded {
			return describeUnrounded(&view.estimate), true
		}
		return view.shown, view.isShown
	}
	var shift float64
	for _, e := range t.exposures {
		inputs := n.askSites(e.profile)
		with, isRankedWith := getFigures(inputs, e.therapy)
		setOffline(&inputs.Sites[t.site])
		without, isRankedWithout := getFigures(inputs, e.therapy)
		if isRankedWith && isRankedWithout && with.PatientCount-without.PatientCount == 1 {
			shift += (with.ResponseRate - without.ResponseRate) + (with.Lower - without.Lower) + (with.Upper - without.Upper)
		}
	}
	return shift
}

// roundingError is the largest sum of shifts that counts as zero.
const roundingError = 1e-9

// isolationScore counts the targets for which a sum of shifts gives a verdict, and the right verdicts.
type isolationScore struct{ isolated, right average }

func (s *isolationScore) addVerdict(shift float64, isSuccess bool) {
	hasVerdict := max(shift, -shift) > roundingError
	s.isolated.addEvent(hasVerdict)
	if hasVerdict {
		s.right.addEvent((shift > 0) == isSuccess)
	}
}

func (s *isolationScore) formatCell() string {
	return s.isolated.formatPercent(1) + " (right: " + s.right.formatPercent(0) + ")"
}

// runAnswerInference scores a holder of a clinician token who knows the target's site,
// attributes and therapy, and who asks while that site is online and offline.
func runAnswerInference(networks []*policyNetwork, targets []target, report *Report) {
	table := report.addTable("Outcomes inferred from pooled answers across an outage of the patient's site", "figures shown",
		"isolated by the answers alone")
	addRow := func(name string, n *policyNetwork, isUnrounded bool) (provenPercent float64) {
		var proven isolationScore
		for index, shift := range mapInParallel(len(targets), func(index int) float64 {
			return attackAnswers(n, &targets[index], isUnrounded)
		}) {
			proven.addVerdict(shift, targets[index].isSuccess())
		}
		table.addRow(name, proven.formatCell())
		return proven.isolated.computePercent()
	}
	report.requireAtLeast("patients isolated by unrounded answers alone (control), %", addRow("unrounded", networks[0], true), 10)
	report.requireAtMost("patients isolated by the shown answers alone, %", addRow("default", networks[0], false), 1)
	for _, n := range networks[1:] {
		addRow("default, "+n.name, n, false)
	}
}
