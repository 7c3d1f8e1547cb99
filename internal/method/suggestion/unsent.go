package suggestion

import "tolvera.example/oncopool/internal/method/evidence"

// describeUnsentEvidence returns the headline's sentence for MissingCouldChangeTop. It names the cause with the larger bounds.
func (d *Decision) describeUnsentEvidence(sites []evidence.SiteResult) string {
	var heardBound, unheardBound int64
	for index := range sites {
		if bound := int64(sites[index].GetAccount().UnsentBound); sites[index].IsHeard() {
			heardBound += bound
		} else {
			unheardBound += bound
		}
	}
	if d.methodVersion >= MethodVersion5 && heardBound > unheardBound {
		return "Counts that sites did not send, to save their disclosure budgets, could change the result."
	}
	return "Sites that were not heard could change the result."
}
