package suggestion

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
)

// A site's weight grows more slowly than its patient count, so a small share of the patients can change the answer.
func TestSmallSitesThatOutweighTheirPatientsAreFlaggedAndAwaited(t *testing.T) {
	heard := slices.Concat(
		newSiteList("a 740/2000, b 600/2000", "a 1110/3000, b 900/3000", "a 1480/4000, b 1200/4000"), newAbstained(5, evidence.ReasonNone),
	)
	small := newSiteList("a 22/100, b 55/100", "a 23/100, b 54/100")
	complete := decideSites(heard, small)
	for _, reason := range []evidence.Reason{evidence.ReasonOffline, evidence.ReasonLate} {
		partial := decideSites(heard, newUnheard(reason, small))
		if !isChanged(partial, complete) || !partial.MissingCouldChangeTop || partial.ShouldWait != (reason == evidence.ReasonLate) {
			t.Errorf("with the reason %v, decision = %s and ShouldWait = %t; with all sites, decision = %s", reason, summarize(partial), partial.ShouldWait, summarize(complete))
		}
	}
}
