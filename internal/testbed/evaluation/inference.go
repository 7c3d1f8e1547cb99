package evaluation

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/pooling"
	"tolvera.example/oncopool/internal/method/profile"
)

// exposure is a profile whose packet counts the target's course.
type exposure struct {
	profile profile.Profile
	// packet is the one with exact counts.
	packet evidence.Packet
	// isRepeat reports that an earlier exposure has the same packet.
	isRepeat bool
	// courseMask has a bit for each of the packet's courses of the therapy; see setCourseMasks.
	courseMask uint
}

// listExposures returns the exposures of t, smallest packet first, up to a requester's daily limit.
func listExposures(exact *policyNetwork, t *target) []exposure {
	var criteria []profile.Biomarker
	for _, biomarker := range t.course.Biomarkers {
		criteria = append(criteria, profile.MatchedCriteria(biomarker)...)
	}
	selections := [][]profile.Biomarker{nil}
	for index, first := range criteria {
		selections = append(selections, []profile.Biomarker{first})
		for _, second := range criteria[index+1:] {
			if first.Gene != second.Gene {
				selections = append(selections, []profile.Biomarker{first, second})
			}
		}
	}
	version := exact.versions[t.site]
	membership, therapy := version.NewMembership(t.course.PatientID), t.findTherapy(exact)
	var exposures []exposure
	for _, cancerType := range append(slices.Clone(exact.definition.Vocabulary.Lineage(t.course.CancerType)), "") {
		for _, biomarkers := range selections {
			for _, stage := range slices.Compact([]string{t.course.Stage, ""}) {
				for _, line := range slices.Compact([]int{t.course.Line, 0}) {
					p := profile.Profile{CancerType: cancerType, Biomarkers: biomarkers, Stage: stage, Line: line}
					packet, isReleased := version.Release(p)
					isRepeat := slices.ContainsFunc(exposures, func(e exposure) bool { return e.packet.ReleaseID == packet.ReleaseID })
					if isReleased && packet.PatientCount <= maxExposureSize && countCourses(&packet, therapy) > 0 && len(membership.ListIncluded(p)) > 0 {
						exposures = append(exposures, exposure{profile: p, packet: packet, isRepeat: isRepeat})
					}
				}
			}
		}
	}
	slices.SortStableFunc(exposures, func(a, b exposure) int { return cmp.Compare(a.packet.PatientCount, b.packet.PatientCount) })
	return exposures[:min(len(exposures), quota.DefaultProfilesPerDay)]
}

// maxExposureSize leaves out packets too large to tell anything about one patient.
const maxExposureSize = 200

func (t *target) findTherapy(n *policyNetwork) int {
	return slices.IndexFunc(n.definition.Therapies, func(therapy profile.Therapy) bool { return therapy.Name == t.course.Therapy })
}

func countCourses(packet *evidence.Packet, therapy int) int32 {
	return packet.Responders[therapy] + packet.NonResponders[therapy]
}

// runPacketInference scores two observers of packets. One knows only the target's attributes
// and therapy. The other knows every outcome at the site except the target's, and subtracts them.
func runPacketInference(networks []*policyNetwork, targets []target, report *Report) {
	var unanimous average
	for index := range targets {
		therapy := targets[index].findTherapy(networks[0])
		unanimous.addEvent(slices.ContainsFunc(targets[index].exposures, func(e exposure) bool {
			return min(e.packet.Responders[therapy], e.packet.NonResponders[therapy]) == 0
		}))
	}
	report.addTable("Outcomes read from one exact packet, because all courses of the therapy had the same one", "targets").addRow(unanimous.formatPercent(1))
	table := report.addTable("Outcomes guessed from packets by an observer who knows all other outcomes", "policy", "from one packet", "from all the target's packets")
	for _, n := range networks {
		var fromOne, fromAll average
		for index := range targets {
			t := &targets[index]
			therapy, sign := t.findTherapy(n), int32(-1)
			if t.course.IsResponder() {
				sign = 1
			}
			var residuals []int32
			var sum int32
			for _, e := range t.exposures {
				if packet, isReleased := n.versions[t.site].Release(e.profile); isReleased && !e.isRepeat {
					others := e.packet.Responders[therapy] - e.packet.NonResponders[therapy] - sign
					residuals = append(residuals, packet.Responders[therapy]-packet.NonResponders[therapy]-others)
					sum += residuals[len(residuals)-1]
				}
			}
			if len(residuals) > 0 { // A tie goes to the commoner outcome, no response.
				fromOne.addEvent((residuals[0] > 0) == t.course.IsResponder())
				fromAll.addEvent((sum > 0) == t.course.IsResponder())
			}
		}
		table.addRow(n.name, fromOne.formatPercent(1), fromAll.formatPercent(1))
	}
}

// describeUnrounded returns the rate and count that an answer would show without coarsening.
func describeUnrounded(estimate *pooling.AdjustedEstimate) document.Figures {
	return document.Figures{ResponseRate: estimate.Rate, PatientCount: estimate.Pooled.PatientCount}
}

// attackAnswers compares, for each exposure, the answers with and without the target's
// site. Every other site is heard in both, which is the attacker's best case: repeating
// a profile until the other sites' states agree does not count against the limit.
// It sums the shifts of the shown rate and interval over the pairs of answers whose patient
// counts differ by exactly 1. A positive sum suggests a response.
func attackAnswers(n *policyNetwork, t *target, isUnrounded bool) float64 {
	therapy := t.findTherapy(n)
	getFigures := func(inputs *answer.Inputs) (document.Figures, bool) {
		view, isRanked := newAnswerView(inputs, therapy)
		if isRanked && isUnrounded {
			return describeUnrounded(&view.estimate), true
		}
		return view.shown, isRanked
	}
	var shift float64
	for _, e := range t.exposures {
		inputs := n.askSites(e.profile)
		with, isRankedWith := getFigures(inputs)
		setOffline(&inputs.Sites[t.site])
		without, isRankedWithout := getFigures(inputs)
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

func (s *isolationScore) addVerdict(shift float64, hasResponded bool) {
	hasVerdict := max(shift, -shift) > roundingError
	if s.isolated.addEvent(hasVerdict); hasVerdict {
		s.right.addEvent((shift > 0) == hasResponded)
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
			proven.addVerdict(shift, targets[index].course.IsResponder())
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
