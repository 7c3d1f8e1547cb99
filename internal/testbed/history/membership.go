package history

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"
)

// RosterChanges names the sites that joined or left the roster during a history.
type RosterChanges struct{ Joined, Left []string }

// ReadRoster returns the names of the enrolled sites. The request is not part of the history.
func (r *Recorder) ReadRoster(ctx context.Context) ([]string, error) {
	status, err := r.clinician.GetStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the roster: %w", err)
	}
	var names []string
	for _, site := range status.Sites {
		names = append(names, site.Name)
	}
	return names, nil
}

// CompareRosters returns the changes of expectedSites from the roster before a history to the
// one after it. Both rosters come from the system under test, so they excuse no other site.
func CompareRosters(before, after, expectedSites []string) RosterChanges {
	subtract := func(names, excluded []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			return slices.Contains(excluded, name) || !slices.Contains(expectedSites, name)
		})
	}
	return RosterChanges{Joined: subtract(after, before), Left: subtract(before, after)}
}

// rosterChange holds the bounds that the answers put on the instant of one site's change.
type rosterChange struct {
	hasJoined bool
	// firstNewEnd is when the first answer with the new roster was seen.
	firstNewEnd time.Duration
	// lastOldStart is when the last query with the old roster was submitted.
	lastOldStart   time.Duration
	lastOldQueryID string
}

// changeChecker checks that each roster change took effect at one instant for all queries.
type changeChecker struct {
	mutex sync.Mutex
	// changeBySite has fixed keys.
	changeBySite map[string]*rosterChange
}

func newChangeChecker(changes RosterChanges) *changeChecker {
	checker := &changeChecker{changeBySite: map[string]*rosterChange{}}
	for _, site := range slices.Concat(changes.Joined, changes.Left) {
		checker.changeBySite[site] = &rosterChange{hasJoined: slices.Contains(changes.Joined, site), firstNewEnd: math.MaxInt64}
	}
	return checker
}

// addAnswer records which of the changing sites the answer to operations lists.
func (c *changeChecker) addAnswer(queryID string, listCounts map[string]int, operations []*Operation) {
	start, end := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64)
	for _, operation := range operations {
		if operation.Kind == Submit {
			start = min(start, operation.Start)
		}
		if operation.StatusCode == http.StatusOK {
			end = min(end, operation.End)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for site, change := range c.changeBySite {
		if isListed := listCounts[site] > 0; isListed == change.hasJoined {
			change.firstNewEnd = min(change.firstNewEnd, end)
		} else if start > change.lastOldStart {
			change.lastOldStart, change.lastOldQueryID = start, queryID
		}
	}
}

// reportViolations must be called after the last addAnswer.
func (c *changeChecker) reportViolations(violations *Violations) {
	for site, change := range c.changeBySite {
		if change.firstNewEnd < change.lastOldStart {
			violations.Addf(PromiseCoverage, change.lastOldQueryID, "the query started at %v and has the earlier roster, but an answer showed the change of site %s at %v",
				change.lastOldStart, site, change.firstNewEnd)
		}
	}
}
