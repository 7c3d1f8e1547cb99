// Package refresh compares a site's export with the evidence version that it replaces, to find
// damaged, copied and old data before it is published. journal/refresh-plausibility.md has the figures.
//
// The thresholds are in the help of `oncopool site import`. A column is the cancer type, stage, line, therapy, biomarkers,
// response or landmark outcome. A value is, for example, one gene, one variant, or success of one therapy in one cancer type.
// Longer follow-up can reverse a success at 6 or 12 months, so only the threshold for one value applies to those.
package refresh

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/site/cohort"
)

// Errors of Comparison.Check. A field of Confirmations overrides each.
var (
	ErrChangedRecords = errors.New("the export changes the records of many patients")
	ErrRemovedCourses = errors.New("the export removes courses of many patients")
	ErrCopiedPatients = errors.New("the export seems to hold duplicate patients")
)

// Confirmations are the changes that the operator says are intended.
type Confirmations struct{ Changes, Removals, Duplicates bool }

// patient is the summary of one patient's courses.
type patient struct {
	// Both are sorted sets.
	courseHashes []uint64
	facts        []factID
}

type patientRecord struct {
	recordHash uint64
	isAdded    bool
}

// recordCount counts the patients with one record.
type recordCount struct {
	cancerType string // of one of the courses
	// retained patients are in both versions, and added ones only in the next.
	retained, added int
}

// Comparison is the difference between two evidence versions.
type Comparison struct {
	// contentHash is equal for versions with the same records, whatever their ids and order.
	contentHash, previousContentHash uint64
	// hasNewCourses is false if the next version has no patient, course or outcome that the previous one lacks.
	hasNewCourses bool

	facts        *factTable
	columnLosses []string
	// records holds the patients of the next version, by pseudonym.
	records      map[uint64]patientRecord
	addedCount   int
	recordCounts map[uint64]*recordCount
}

// Compare takes time in proportion to the size of the versions. previous is nil for a first import.
func Compare(definition *definition.Definition, previous, next Patients) *Comparison {
	c := &Comparison{facts: newFactTable(definition), records: map[uint64]patientRecord{}, recordCounts: map[uint64]*recordCount{}}
	earlierPatients := map[uint64]patient{}
	if previous != nil {
		for pseudonym, courses := range previous {
			earlierPatients[pseudonym] = c.summarizePatient(courses)
			c.previousContentHash += hashPair(hashRecord(courses), 0)
		}
	}
	for pseudonym, courses := range next {
		recordHash := hashRecord(courses)
		c.contentHash += hashPair(recordHash, 0)
		count := c.recordCounts[recordHash]
		if count == nil {
			count = &recordCount{cancerType: courses[0].CancerType}
			c.recordCounts[recordHash] = count
		}
		earlier, isRetained := earlierPatients[pseudonym]
		c.records[pseudonym] = (patientRecord{recordHash, !isRetained})
		if !isRetained {
			count.added++
			c.addedCount, c.hasNewCourses = c.addedCount+1, true
			continue
		}
		count.retained++
		later := c.summarizePatient(courses)
		hasNewCourse := slices.ContainsFunc(later.courseHashes, func(hash uint64) bool { return !containsSorted(earlier.courseHashes, hash) })
		c.hasNewCourses = c.hasNewCourses || hasNewCourse
		c.facts.countChanges(earlier.facts, later.facts, !hasNewCourse && len(later.courseHashes) < len(earlier.courseHashes))
	}
	return c
}

func (c *Comparison) summarizePatient(courses []cohort.Course) patient {
	var summary patient
	for index := range courses {
		courseHash := hashCourse(&courses[index])
		summary.courseHashes = append(summary.courseHashes, courseHash)
		summary.facts = c.facts.appendFacts(summary.facts, &courses[index], courseHash)
	}
	slices.Sort(summary.courseHashes)
	slices.Sort(summary.facts)
	return patient{slices.Compact(summary.courseHashes), slices.Clone(slices.Compact(summary.facts))}
}

func containsSorted[Element factID | uint64](set []Element, element Element) bool {
	_, isFound := slices.BinarySearch(set, element)
	return isFound
}

// Check returns an error for each implausible difference that is not confirmed. export holds the
// courses of the next version with their patient ids, and hasher maps those to its pseudonyms.
func (c *Comparison) Check(export []cohort.Course, hasher *cohort.Hasher, confirmed Confirmations) error {
	var problems []error
	changes, removals := c.facts.listFindings()
	changes = append(changes, c.columnLosses...)
	if len(changes) > 0 && !confirmed.Changes {
		problems = append(problems, fmt.Errorf("%w: %s. Check the export's columns and its mapping, or pass --confirm-changes if this is intended",
			ErrChangedRecords, strings.Join(changes, "; ")))
	}
	if len(removals) > 0 && !confirmed.Removals {
		problems = append(problems, fmt.Errorf("%w: %s. An export must be complete; pass --confirm-removals if this is intended",
			ErrRemovedCourses, strings.Join(removals, "; ")))
	}
	if !confirmed.Duplicates {
		if finding := c.findCopies(export, hasher); finding != "" {
			problems = append(problems, fmt.Errorf("%w: %s. Copies count twice, also toward the floor. "+
				"Export each patient once, or pass --confirm-duplicates if they are different people", ErrCopiedPatients, finding))
		}
	}
	return errors.Join(problems...)
}
