package entry

import (
	"errors"
	"fmt"
	"slices"
)

// CheckInvariants returns the violated invariants of the package comment, or nil. They hold between any two calls of
// the machine, except for a query that is in PrepareDecision. Its cost is linear in the sites times the open queries.
func (m *Machine) CheckInvariants() error {
	err := errors.Join(m.checkAdmission(), m.checkRelays(), m.checkStreams())
	for id, q := range m.queries {
		if queryErr := q.checkInvariants(id); queryErr != nil {
			err = errors.Join(err, fmt.Errorf("query %q: %w", q.ID, queryErr))
		}
	}
	return err
}

func (m *Machine) checkAdmission() error {
	switch {
	case len(m.queue)+max(len(m.admissionTimes), len(m.queries)) > m.queryCount, m.queryCount > maxRequestCount:
		return fmt.Errorf("of %d queries, %d are queued, %d have credit and %d are open",
			m.queryCount, len(m.queue), len(m.admissionTimes), len(m.queries))
	case !slices.IsSorted(m.admissionTimes):
		return fmt.Errorf("the admission times %v are not sorted", m.admissionTimes)
	case slices.ContainsFunc(m.queue, (*Query).IsAdmitted):
		return errors.New("an admitted query is still queued")
	}
	return nil
}

func (m *Machine) checkRelays() error {
	reachableCount := 0
	for index, relay := range m.relays {
		if relay.isClosed || index > 0 && m.relays[index-1].Name >= relay.Name {
			return fmt.Errorf("the connection to %s is closed, repeated or out of order", relay.Name)
		}
		if relay.isReachable() {
			reachableCount++
		}
	}
	if reachableCount != m.reachableCount {
		return fmt.Errorf("%d relays are reachable, but reachableCount is %d", reachableCount, m.reachableCount)
	}
	return nil
}

func (m *Machine) checkStreams() error {
	for _, site := range m.trackedSites {
		for _, relay := range site.relays {
			if !relay.isReachable() {
				return fmt.Errorf("%s has a stream at %s, which is unreachable", site.name, relay.Name)
			}
		}
		for _, relay := range site.workingRelays {
			if !slices.Contains(site.relays, relay) {
				return fmt.Errorf("%s has a working stream at %s, but no stream there", site.name, relay.Name)
			}
		}
	}
	return nil
}

func (q *Query) checkInvariants(id uint64) error {
	if q.id != id || q.isClosed || !q.IsAdmitted() {
		return fmt.Errorf("it is open under the id %d, but has the id %d, is closed or was not admitted", id, q.id)
	}
	if len(q.deferred) > 0 && q.frozenSurvey == nil {
		return fmt.Errorf("%d responses are deferred without a frozen survey", len(q.deferred))
	}
	repliedCount, unreportedCount := 0, 0
	for index := range q.sites {
		site := &q.sites[index]
		if !site.isReported {
			unreportedCount++
		}
		if site.replyNumber == 0 {
			continue
		}
		repliedCount++
		if owner := q.replies[site.replyNumber-1].siteIndex; owner != index {
			return fmt.Errorf("the site with index %d has the reply of the site with index %d", index, owner)
		}
	}
	if repliedCount != q.repliedCount || unreportedCount != q.unreportedCount {
		return fmt.Errorf("%d sites have replied and %d are unreported, but the counts are %d and %d",
			repliedCount, unreportedCount, q.repliedCount, q.unreportedCount)
	}
	return nil
}
