package suggestion

import "tolvera.example/oncopool/internal/method/evidence"

// describeUnsentEvidence returns the headline's sentence for MissingCouldChangeTop.
func (d *Decision) describeUnsentEvidence(sites []evidence.SiteResult) string {
	var hasUnpaid, hasUnheard bool
	for index := range sites {
		if account := sites[index].GetAccount(); account.UnsentBound+account.UnrefinedCount > 0 {
			hasUnpaid, hasUnheard = hasUnpaid || sites[index].IsHeard(), hasUnheard || !sites[index].IsHeard()
		}
	}
	switch {
	case d.methodVersion < MethodVersion5 || !hasUnpaid:
		return "Sites that were not heard could change the result."
	case hasUnheard:
		return "Sites that were not heard, or counts that others did not send to save their disclosure budgets, could change the result."
	}
	return "Counts that sites did not send, to save their disclosure budgets, could change the result."
}
