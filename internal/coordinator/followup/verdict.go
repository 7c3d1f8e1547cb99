package followup

import (
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// verdict says how far a new answer closes the gap of the first.
type verdict int

const (
	// verdictNoProgress means that no site of the gap is heard, or that absent sites still cause an escalation.
	verdictNoProgress verdict = iota
	// verdictDeparted means that every site of the gap has left the network.
	verdictDeparted
	// verdictPartial means that some have returned, and that absent sites could still change the result.
	verdictPartial
	// verdictFigures is verdictPartial, for an answer with figures in place of one without.
	verdictFigures
	verdictComplete
)

// judgeCandidate also returns the sites whose return is a reason to ask again. returnedSites holds the sites of the gap that
// an earlier attempt has heard. In a large gap some site is late in every attempt, which does not undo its return. hasChanged is the result of isChanged.
func judgeCandidate(first, candidate *answer.Record, changes *siteChanges, returnedSites map[string]bool, hasChanged bool) (_ verdict, awaitedSites []string) {
	current, decision := findGap(candidate), candidate.Decision
	switch {
	case len(changes.returned)+len(changes.absent)+changes.coveredCount == 0:
		return verdictDeparted, nil
	case current.severity == severityEscalated:
		return verdictNoProgress, current.siteNames
	case len(changes.returned) == 0:
		return verdictNoProgress, findGap(first).siteNames
	case current.severity != severityNone && !decision.HasFigures():
		return verdictPartial, current.siteNames
	case decision.HasFigures() && !decision.MissingCouldChangeTop:
		return verdictComplete, nil
	}
	// A site that was lost meanwhile matters only if its loss may be what the clinician would be told of.
	isLossSuspected := hasChanged || !decision.HasFigures()
	for index := range candidate.Inputs.Sites {
		site := &candidate.Inputs.Sites[index]
		isOnlyLate := returnedSites[site.Name] && (site.Reason == evidence.ReasonLate || site.Reason == evidence.ReasonShed)
		isAbsent := slices.Contains(changes.absent, site.Name) && site.Bound > 0 && !isOnlyLate
		if isAbsent || isLossSuspected && slices.Contains(changes.lost, site.Name) {
			awaitedSites = append(awaitedSites, site.Name)
		}
	}
	switch {
	case len(awaitedSites) == 0:
		return verdictComplete, nil
	case decision.HasFigures() && !first.Decision.HasFigures():
		return verdictFigures, awaitedSites
	}
	return verdictPartial, awaitedSites
}
