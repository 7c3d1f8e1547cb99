package consultation

import (
	"context"
	"slices"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/eligibility"
)

// searchStandard follows a broadening that has ended on a few patients with other therapies than the standard for a matched finding.
// It sets Broader to the first later step that has figures for that standard, and otherwise keeps the closest answer. It reads no outcome.
func (b *builder) searchStandard(ctx context.Context) {
	closest := b.GetClosest().Answer
	gene := findMissingStandard(closest)
	if gene == "" || !hasEnoughPatients(closest) || hasUnheardEvidence(closest) || slices.ContainsFunc(listRows(closest), isAmple) {
		return
	}
	// uncertain is the first step that may lack the standard only because of its unheard sites.
	var uncertain *Result
	for _, step := range b.laterSteps {
		// A standard that no first line has is one of later lines, and other stages give no suggestion.
		leavesSetting := step.Profile.Stage != closest.Profile.Stage || closest.Profile.Line == 1 && step.Profile.Line != 1
		if leavesSetting || !matchesGene(step.Profile, gene) {
			continue
		}
		result, isSkipped := b.takeStep(ctx, step)
		if isSkipped {
			continue
		} else if result == nil {
			return
		}
		if hasUnheardEvidence(result.Answer) {
			b.stopAtUnheardStep(result)
			return
		}
		if hasEnoughPatients(result.Answer) && !slices.ContainsFunc(result.Answer.Warnings, newStandardFilter(result.Answer, gene)) {
			b.Broader = result
			return
		}
		if uncertain == nil && couldUnheardHoldersChange(result.Answer) {
			uncertain = result
		}
	}
	if uncertain != nil {
		b.stopAtUnheardStep(uncertain)
	}
}

// findMissingStandard returns the gene of the first matched finding whose standard therapy is allowed and has no row in answer, or "".
func findMissingStandard(answer *client.Answer) string {
	for _, biomarker := range answer.Profile.Biomarkers {
		if slices.ContainsFunc(answer.Warnings, newStandardFilter(answer, biomarker.Gene)) {
			return biomarker.Gene
		}
	}
	return ""
}

// newStandardFilter returns the test for a warning that names a standard therapy for gene, which has no row in answer.
func newStandardFilter(answer *client.Answer, gene string) func(client.Warning) bool {
	return func(warning client.Warning) bool {
		hasRow := slices.ContainsFunc(listRows(answer), func(row client.RankedTherapy) bool { return row.Therapy == warning.Therapy })
		return warning.Code == eligibility.WarningUnlistedStandard && warning.Gene == gene && warning.Therapy != "" && !hasRow
	}
}

func matchesGene(tumor client.Profile, gene string) bool {
	return slices.ContainsFunc(tumor.Biomarkers, func(biomarker client.Biomarker) bool { return biomarker.Gene == gene })
}

func listRows(answer *client.Answer) []client.RankedTherapy {
	return slices.Concat(answer.Ranking, answer.Unranked)
}
