// Package liveness lets the store nodes witness whether a coordinator is alive.
//
// A coordinator cannot tell another one's outage from a failure of the path between them. Every working coordinator
// reaches a majority of the store nodes, and majorities intersect. A coordinator that is silent at a majority is
// therefore down for the whole network. The nodes probe only on request, so a healthy network sends nothing.
//
// Witness is a store node's state and Tally a coordinator's. Neither has I/O or a clock, or is safe for concurrent use.
package liveness

import (
	"slices"
	"time"
)

const (
	// KindAsk is a call from a coordinator: the names of coordinators in CBOR, with Report.SilentNames.
	KindAsk = 80
	// KindProbe is a call from a store node. It succeeds while the coordinator is unattached: since this connection opened, no site has
	// begun to attach to it or sent on a stream. Otherwise its response is a failure, as is that of a release which serves no calls of the store.
	KindProbe = 81
)

const (
	// silenceTimeout is how long a probe may exceed the round trip. It allows for one TCP retransmission.
	silenceTimeout = 400 * time.Millisecond
	// probeInterval limits the probes of one coordinator, however many others ask about it.
	probeInterval = 100 * time.Millisecond
	// minProbeCount keeps a node that was itself paused from reporting a response that it has not read yet as silence.
	minProbeCount = 3
	// maxCoordinatorCount bounds the memory that calls with unknown names can take.
	maxCoordinatorCount = 4096
	// ReportLifetime is how long a report counts, from the start of its call.
	ReportLifetime = time.Second
	// unattachedSuffix marks an unattached coordinator in a report. No name has a space, so an earlier release ignores that element.
	unattachedSuffix = " unattached"
	// heardSuffix likewise marks any other coordinator that has responded to its previous probe.
	heardSuffix = " heard"
)

// Witness holds a store node's probes. The zero value is ready for use.
type Witness struct{ probesByName map[string]probeState }

type probeState struct {
	// unansweredCount probes were sent since the last response, the first of them at unansweredSince.
	unansweredCount int
	unansweredSince time.Duration
	nextProbeAt     time.Duration
	roundTrip       time.Duration
	// isHeard is set by a response until a probe is overdue, and isUnattached is that of the last one. A gap in the probes clears both.
	isHeard, isUnattached bool
}

// ListSilent returns Report.SilentNames for names. It calls sendProbe for each probe that is
// due. sendProbe returns the round trip of the coordinator's connections, or 0 without any, and must not block.
func (w *Witness) ListSilent(names []string, now time.Duration, sendProbe func(name string) time.Duration) []string {
	if w.probesByName == nil || len(w.probesByName) > maxCoordinatorCount {
		w.probesByName = map[string]probeState{}
	}
	var silentNames []string
	for _, name := range names {
		state := w.probesByName[name]
		if now >= state.nextProbeAt {
			if now >= state.nextProbeAt+ReportLifetime {
				state.isHeard, state.isUnattached = false, false
			}
			state.isHeard = state.isHeard && (state.unansweredCount == 0 || now < state.unansweredSince+state.roundTrip+probeInterval)
			if state.unansweredCount == 0 {
				state.unansweredSince = now
			}
			state.unansweredCount++
			state.nextProbeAt, state.roundTrip = now+probeInterval, sendProbe(name)
			w.probesByName[name] = state
		}
		switch {
		case state.unansweredCount >= minProbeCount && now-state.unansweredSince >= silenceTimeout+state.roundTrip:
			silentNames = append(silentNames, name)
		case state.isUnattached:
			silentNames = append(silentNames, name+unattachedSuffix)
		case state.isHeard:
			silentNames = append(silentNames, name+heardSuffix)
		}
	}
	slices.Sort(silentNames)
	return silentNames
}

// RecordResponse takes the named coordinator's response to a probe.
func (w *Witness) RecordResponse(name string, isUnattached bool) {
	if state, isProbed := w.probesByName[name]; isProbed {
		state.unansweredCount, state.isHeard, state.isUnattached = 0, true, isUnattached
		w.probesByName[name] = state
	}
}

// RecordConnection takes a new connection of the named coordinator. One that owed a response counts as unattached until its next one.
func (w *Witness) RecordConnection(name string) {
	if w.probesByName[name].unansweredCount > 0 {
		w.RecordResponse(name, true)
	}
}

// Report is one store node's response to KindAsk.
type Report struct {
	// NodeIndex is below NodeCount, the size of the store.
	NodeIndex, NodeCount int
	// SilentNames holds the names that have ignored their probes, and others with unattachedSuffix or heardSuffix. It is sorted.
	// It is empty for a node that is no witness, which so never declares a coordinator down.
	SilentNames []string
}

func containsName(sortedNames []string, name string) bool {
	_, isFound := slices.BinarySearch(sortedNames, name)
	return isFound
}

// Asker calls the store nodes.
type Asker interface {
	// AskWitnesses sends KindAsk to each node, and passes each response within ReportLifetime to onReport.
	// It does not block, and runs onReport on other goroutines.
	AskWitnesses(names []string, onReport func(Report))
}

// Tally holds the latest report of each store node. The zero value is ready for use.
type Tally struct{ reports []timedReport }

type timedReport struct {
	silentNames []string
	expiresAt   time.Duration
}

// Add takes the report of a call that started at askedAt.
func (t *Tally) Add(report Report, askedAt time.Duration) {
	if len(t.reports) != report.NodeCount {
		t.reports = make([]timedReport, report.NodeCount)
	}
	if expiresAt := askedAt + ReportLifetime; expiresAt > t.reports[report.NodeIndex].expiresAt {
		t.reports[report.NodeIndex] = timedReport{report.SilentNames, expiresAt}
	}
}

// HasQuorum reports whether a majority of the nodes has a current report.
func (t *Tally) HasQuorum(now time.Duration) bool {
	return t.hasMajority(now, func([]string) bool { return true })
}

// IsDown reports whether the current reports of a majority list the named coordinator as silent.
func (t *Tally) IsDown(name string, now time.Duration) bool {
	return t.hasMajority(now, func(silentNames []string) bool { return containsName(silentNames, name) })
}

// IsHeard reports whether any node has heard the named coordinator, by a report to one of the last two polls.
func (t *Tally) IsHeard(name string, now time.Duration) bool {
	return slices.ContainsFunc(t.reports, func(report timedReport) bool {
		return now < report.expiresAt-ReportLifetime/2 && containsName(report.silentNames, name+heardSuffix)
	})
}

// IsDownOrUnattached reports whether the current reports of a majority show that the named coordinator serves no site.
func (t *Tally) IsDownOrUnattached(name string, now time.Duration) bool {
	return t.hasMajority(now, func(silentNames []string) bool {
		return containsName(silentNames, name) || containsName(silentNames, name+unattachedSuffix)
	})
}

func (t *Tally) hasMajority(now time.Duration, isCounted func(silentNames []string) bool) bool {
	count := 0
	for _, report := range t.reports {
		if now < report.expiresAt && isCounted(report.silentNames) {
			count++
		}
	}
	return 2*count > len(t.reports)
}
