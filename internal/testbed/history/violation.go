package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Promise names a guarantee of the system.
type Promise string

// The promises that a history is checked against.
const (
	// PromiseSaved: a returned answer is saved, and every read of it gives the same bytes.
	PromiseSaved Promise = "saved"
	// PromiseCountedOnce: each site contributes at most once, with the counts of
	// its cases, and the answer can be recomputed from the packets.
	PromiseCountedOnce Promise = "counted_once"
	// PromiseBudget: the packets that a site sent cost no more than its budget.
	PromiseBudget Promise = "budget"
	// PromiseCoverage: below the required coverage the answer is an escalation.
	PromiseCoverage Promise = "coverage"
	// PromiseDisclosure: nothing under the floors is released, and no packet comes from a coordinator's memory.
	PromiseDisclosure Promise = "disclosure"
	// PromiseAvailable: a client that retries gets its saved answer within 3 s while the
	// faults are tolerated ones, and overload is refused instead of being saved as escalations.
	PromiseAvailable Promise = "available"
)

const maxExamplesPerPromise = 10

// Violations collects broken promises. It is safe for concurrent use.
type Violations struct {
	mutex    sync.Mutex
	Counts   map[Promise]int      `json:"counts"`
	Examples map[Promise][]string `json:"examples"`
}

// NewViolations returns an empty collection.
func NewViolations() *Violations {
	return &Violations{Counts: map[Promise]int{}, Examples: map[Promise][]string{}}
}

// Addf records one violation about subject, a query id or a site name.
func (v *Violations) Addf(promise Promise, subject, format string, arguments ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.Counts[promise]++
	if v.Counts[promise] <= maxExamplesPerPromise {
		v.Examples[promise] = append(v.Examples[promise], subject+": "+fmt.Sprintf(format, arguments...))
	}
}

// Err returns nil, or an error that lists examples of each broken promise.
func (v *Violations) Err() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.Counts) == 0 {
		return nil
	}
	var text strings.Builder
	for _, promise := range slices.Sorted(maps.Keys(v.Counts)) {
		fmt.Fprintf(&text, "\npromise %q was violated %d times:\n  %s", promise, v.Counts[promise], strings.Join(v.Examples[promise], "\n  "))
	}
	return fmt.Errorf("the history check failed:%s", text.String())
}
