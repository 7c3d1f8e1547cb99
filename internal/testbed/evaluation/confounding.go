package evaluation

import (
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// runLeaders scores the answers under each kind of confounding.
func runLeaders(m *model, options *Options, report *Report) {
	regimes := slices.Concat(confoundingRegimes, prescribingRegimes, ownLineRegimes)
	scores := mapInParallel(len(regimes), func(index int) *regimeScore {
		return scoreRegime(m, &regimes[index], answer.MethodVersion4, options, nil)
	})
	reportRankings("Answers by confounder, method version 4 → 5; 400 sites and 20,000 cases unless stated ("+m.name+" model)", scores, report)
}

// targetingScore describes the leaders of the all-sites answers of a workload.
type targetingScore struct {
	// offTarget is the share of suggestions led by a therapy whose target genes the profile does not name.
	offTarget average
	// clearIfOnTarget is the share of the on-target leaders that are clear.
	clearIfOnTarget, clearIfUntargeted average
}

func scoreTargeting(w *workload) (score targetingScore) {
	defaults := eligibility.DefaultTherapies()
	for _, q := range w.traffic {
		leader := getLeader(q.allSites, defaults)
		if leader < 0 {
			continue
		}
		targets := defaults[leader].TargetGenes
		isOnTarget := slices.ContainsFunc(q.profile.Biomarkers, func(b profile.Biomarker) bool { return slices.Contains(targets, b.Gene) })
		score.offTarget.addEvent(len(targets) > 0 && !isOnTarget)
		if isClear := q.allSites.Frozen.Separation == answer.SeparationClear; isOnTarget {
			score.clearIfOnTarget.addEvent(isClear)
		} else {
			score.clearIfUntargeted.addEvent(isClear)
		}
	}
	return score
}

// runTargetGeneRule compares a network with the same one built without target genes.
func runTargetGeneRule(withRule, withoutRule *workload, report *Report) {
	table := report.addTable("The target-gene rule (patient-level workload)",
		"therapies", "leader targets a gene that the profile lacks", "`clear` if the leader is on target", "`clear` otherwise")
	score, baseline := scoreTargeting(withRule), scoreTargeting(withoutRule)
	table.addRow("with target genes", score.offTarget.formatPercent(2), score.clearIfOnTarget.formatPercent(0), score.clearIfUntargeted.formatPercent(0))
	table.addRow("without", baseline.offTarget.formatPercent(2), baseline.clearIfOnTarget.formatPercent(0), baseline.clearIfUntargeted.formatPercent(0))
	report.requireAtMost("suggestions led by a therapy whose target the profile lacks, %", score.offTarget.computePercent(), 1)
}
