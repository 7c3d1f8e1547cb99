package liveness

import (
	"testing"
	"time"
)

const roundTrip = 80 * time.Millisecond

// probedWitness counts the probes of one coordinator.
type probedWitness struct {
	Witness
	probeCount int
}

func (w *probedWitness) isSilent(now time.Duration) bool {
	return containsName(w.ListSilent([]string{"relay"}, now, func(string) time.Duration {
		w.probeCount++
		return roundTrip
	}), "relay")
}

func TestManyAskersShareTheProbesOfASilentCoordinator(t *testing.T) {
	var w probedWitness
	for now := time.Duration(0); now < time.Second; now += time.Millisecond {
		if actual, expected := w.isSilent(now), now >= silenceTimeout+roundTrip; actual != expected {
			t.Fatalf("isSilent is %t at %v, expected %t", actual, now, expected)
		}
	}
	if expected := int(time.Second / probeInterval); w.probeCount != expected {
		t.Errorf("%d probes were sent, expected %d", w.probeCount, expected)
	}
	w.RecordResponse("relay", false)
	if w.isSilent(time.Second) {
		t.Error("the coordinator is silent after its response")
	}
}

func TestPauseOfTheWitnessIsNoSilence(t *testing.T) {
	var w probedWitness
	w.isSilent(0)
	for range 100 {
		if w.isSilent(time.Minute) {
			t.Fatal("a call that waited for the witness found the coordinator silent")
		}
	}
}

func TestCoordinatorIsDownOnlyWhileAMajorityReportsIt(t *testing.T) {
	var tally Tally
	for nodeIndex := range 3 {
		if tally.IsDown("relay", 1) || tally.HasQuorum(1) {
			t.Fatalf("%d of 5 reports count as a majority", nodeIndex)
		}
		for range 3 {
			tally.Add(Report{NodeIndex: nodeIndex, NodeCount: 5, SilentNames: []string{"relay"}}, 0)
		}
	}
	if !tally.IsDown("relay", 1) || tally.IsDown("other", 1) || tally.IsDown("relay", ReportLifetime) {
		t.Error("expected only the listed coordinator to be down, and only until the reports expire")
	}
	tally.Add(Report{NodeCount: 5}, 2)
	tally.Add(Report{NodeCount: 5, SilentNames: []string{"relay"}}, 1)
	if tally.IsDown("relay", 3) || !tally.HasQuorum(3) {
		t.Error("expected the report of the latest call to end the verdict, and to keep the quorum")
	}
}

func TestReturnedCoordinatorIsUnattachedUntilItRespondsOtherwise(t *testing.T) {
	var w Witness
	checkVerdicts := func(now time.Duration, isDown, isDownOrUnattached bool) {
		t.Helper()
		var tally Tally
		tally.Add(Report{NodeCount: 1, SilentNames: w.ListSilent([]string{"relay"}, now, func(string) time.Duration { return 0 })}, now)
		if tally.IsDown("relay", now) != isDown || tally.IsDownOrUnattached("relay", now) != isDownOrUnattached {
			t.Errorf("the reports at %v are %v, expected isDown %t and isDownOrUnattached %t", now, tally.reports, isDown, isDownOrUnattached)
		}
	}
	checkVerdicts(0, false, false)
	checkVerdicts(250*time.Millisecond, false, false)
	checkVerdicts(500*time.Millisecond, true, true)
	w.RecordConnection("relay")
	checkVerdicts(750*time.Millisecond, false, true)
	w.RecordResponse("relay", false)
	checkVerdicts(time.Second, false, false)
	// A response from before a gap in the probes says nothing.
	w.RecordResponse("relay", true)
	checkVerdicts(time.Minute, false, false)
}
