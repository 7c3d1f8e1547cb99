package review

import (
	"fmt"
	"slices"
)

// Unresolved values are not missing at random, so many of them bias the rates. journal/review-file.md has the reasons for these limits.
const (
	// maxRequiredPercent is the largest share of the patients that can have a required item.
	maxRequiredPercent = 5
	// maxPercent is the largest share of the patients that can have any item. It applies from minPatientCount affected patients.
	maxPercent      = 33
	minPatientCount = 20
)

// CheckRequiredLimit returns an error if too many of the export's patientCount patients have a required item.
func (l *List) CheckRequiredLimit(patientCount int) error {
	affectedCount := 0
	for _, isRequired := range l.isRequiredByPatient {
		if isRequired {
			affectedCount++
		}
	}
	return l.checkShare(affectedCount, patientCount, maxRequiredPercent)
}

// CheckLimit returns an error if too many of the export's patientCount patients have any item.
func (l *List) CheckLimit(patientCount int) error {
	if len(l.isRequiredByPatient) < minPatientCount {
		return nil
	}
	return l.checkShare(len(l.isRequiredByPatient), patientCount, maxPercent)
}

func (l *List) checkShare(affectedCount, patientCount, limitPercent int) error {
	if 100*affectedCount <= limitPercent*patientCount {
		return nil
	}
	first := slices.MaxFunc(l.ListEntries(), func(a, b Entry) int { return a.affectingCount - b.affectingCount })
	return fmt.Errorf("%d of %d patients have an unresolved term, more than %d%%; the most frequent is [%s] %.128q",
		affectedCount, max(patientCount, affectedCount), limitPercent, first.Table, first.Key)
}
