package cohort

import (
	"fmt"
	"math/bits"
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// noTherapy is the therapy index of the row of a course that counts for no therapy of the network.
const noTherapy = 64

// pendingRow is a row before it is built.
type pendingRow struct {
	course           *sourceCourse
	therapy, sortKey int
	listID           uint8
	courseNumber     uint32
}

func (b *builder) appendRows() error {
	t := b.table
	b.countingLists = t.listCountingLists()
	if err := b.allocateRows(); err != nil {
		return err
	}
	var pending []pendingRow // of one patient
	pairCount := 0
	for index := range b.source.Courses {
		course := &b.source.Courses[index]
		t.CourseCounts[course.Patient]++
		b.patientCourses = b.source.Courses[index+1-int(t.CourseCounts[course.Patient]) : index+1]
		if course.Outcomes != (Outcomes{}) {
			pending = b.appendPendingRows(pending, course)
			if pending[len(pending)-1].therapy != noTherapy {
				criterionCount := len(b.mergeFindings(course).criteria)
				pairCount += criterionCount * (criterionCount - 1) / 2
			}
		}
		if pairCount > MaxPairCount {
			return fmt.Errorf("the courses have more pairs of biomarker criteria than the limit of %d: restrict the export to a gene panel", MaxPairCount)
		}
		if index+1 == len(b.source.Courses) || b.source.Courses[index+1].Patient != course.Patient {
			slices.SortStableFunc(pending, func(x, y pendingRow) int { return x.sortKey - y.sortKey })
			for _, entry := range pending {
				b.appendRow(entry)
			}
			pending = pending[:0]
		}
	}
	if len(t.Traits) > traitsIndexLimit {
		return fmt.Errorf("the courses have %d combinations of partners and altered targets, above the limit of %d", len(t.Traits), traitsIndexLimit)
	}
	return nil
}

// appendPendingRows appends a row for each class that course counts for, and one for each list that can count it.
// course is the last of b.patientCourses.
func (b *builder) appendPendingRows(pending []pendingRow, course *sourceCourse) []pendingRow {
	courseNumber := b.findCourseNumber(course)
	addRow := func(listID uint8, therapy int) {
		sortKey := int(b.table.ListTherapyIDs(listID)[therapy])<<2 | course.Attributes.getLineRank()
		pending = append(pending, pendingRow{course, therapy, sortKey, listID, courseNumber})
	}
	mask := b.getTherapyMask(course)
	if mask == 0 {
		pending = append(pending, pendingRow{course: course, therapy: noTherapy, sortKey: -1})
	}
	for ; mask != 0; mask &= mask - 1 {
		addRow(0, bits.TrailingZeros64(mask))
	}
	for _, listID := range b.countingLists[b.cancerTypes[course.CancerType]] {
		list := &b.lists[listID]
		therapy := int(list.rowIndexes[course.Regimen])
		if b.findRegimenFlags(course, list.ruleIndexes[therapy])&isUnread == 0 {
			addRow(listID, therapy)
		}
	}
	return pending
}

// findCourseNumber returns the result of Row.GetCourseNumber. An export can repeat a regimen with each of its therapies.
func (b *builder) findCourseNumber(course *sourceCourse) uint32 {
	if !b.table.HasTraits() {
		return 0
	}
	drugNames := b.source.Regimens[course.Regimen].Regimen
	index := len(b.patientCourses) - 1
	if len(drugNames) > 0 {
		index = slices.IndexFunc(b.patientCourses, func(other sourceCourse) bool {
			isSameLine := other.CancerType == course.CancerType && other.Attributes == course.Attributes
			return isSameLine && slices.Equal(b.source.Regimens[other.Regimen].Regimen, drugNames)
		})
	}
	return uint32(index%maxCourseNumber + 1)
}

// getTherapyMask returns the therapies that course counts for. As in an import, there are none if a target's finding is unread.
func (b *builder) getTherapyMask(course *sourceCourse) uint64 {
	mask := b.therapyMasks[course.Regimen]
	isUnreadTarget := func(finding uint32) bool { return mask&b.findings[finding].unreadTherapies != 0 }
	if mask&b.unreadTherapies != 0 && slices.ContainsFunc(b.source.getFindings(course), isUnreadTarget) {
		return 0
	}
	return mask
}

func (b *builder) allocateRows() error {
	t, rowCount, maxCriterionCount := b.table, 0, 0
	for index := range b.source.Courses {
		if course := &b.source.Courses[index]; course.Outcomes != (Outcomes{}) {
			courseRowCount := max(bits.OnesCount64(b.getTherapyMask(course)), 1) + len(b.countingLists[b.cancerTypes[course.CancerType]])
			rowCount, maxCriterionCount = rowCount+courseRowCount, maxCriterionCount+courseRowCount*int(b.criterionCounts[course.Patient])
		}
	}
	if rowCount > maxRowCount {
		return fmt.Errorf("the courses count %d times for a therapy, above the limit of %d", rowCount, maxRowCount)
	}
	t.CourseCounts = make([]uint32, len(t.Pseudonyms))
	t.RowPatients, t.RowCancerTypes = make([]uint32, 0, rowCount), make([]uint16, 0, rowCount)
	t.RowCriteria, t.RowCriteriaOffsets = make([]uint32, 0, min(maxCriterionCount, MaxPairCount)), make([]uint32, 1, rowCount+1)
	return nil
}

func (b *builder) appendRow(entry pendingRow) {
	t, course := b.table, entry.course
	merged, rowIndex := b.mergeFindings(course), len(t.RowPatients)
	t.RowPatients, t.RowCancerTypes = append(t.RowPatients, course.Patient), append(t.RowCancerTypes, b.cancerTypes[course.CancerType])
	t.RowCriteria = append(t.RowCriteria, merged.criteria...)
	t.RowCriteriaOffsets = append(t.RowCriteriaOffsets, uint32(len(t.RowCriteria)))
	if t.HasNamedDimensions() {
		t.RowBackgrounds = append(t.RowBackgrounds, course.Background)
	}
	if entry.therapy == noTherapy {
		return
	}
	template := b.buildTemplate(entry, merged)
	var contentHashes [OutcomeSuccess + 1]uint64 // by outcome, since endpoints share them
	for endpoint, outcome := range course.Outcomes {
		if outcome == OutcomeUnknown {
			continue
		}
		row := template
		if outcome == OutcomeSuccess {
			row.Attributes |= successBit
		}
		if contentHashes[outcome] == 0 {
			contentHashes[outcome] = b.hashContent(entry, row, merged)
		}
		row.Fingerprint = deriveFingerprint(contentHashes[outcome], endpoint, row.Attributes)
		if endpoint == aliveIndex && t.HasEventTimes {
			traits := t.GetTraits(&row)
			traits.EventTime = course.EventTime
			t.setTraits(&row, traits, b.traitsIndexes)
		}
		if t.EndpointRows[endpoint] == nil {
			t.EndpointRows[endpoint] = make([]Row, cap(t.RowPatients))
		}
		t.EndpointRows[endpoint][rowIndex] = row
	}
}

// buildTemplate returns the row of entry without an outcome or a fingerprint.
func (b *builder) buildTemplate(entry pendingRow, merged *resolvedFinding) Row {
	t, course, therapy := b.table, entry.course, entry.therapy
	row := Row{Patient: course.Patient, Generation: t.Generation, Attributes: course.Attributes | Attributes(therapy<<stratumBitCount)}
	var traits Traits
	if entry.listID == 0 {
		traits = b.describeClassRow(&row, course, merged)
	} else {
		traits = b.describeRegimenRow(&row, course, &b.lists[entry.listID])
	}
	if t.HasNamedDimensions() && b.source.Backgrounds[course.Background].ECOG == profile.ECOGHigh {
		row.Attributes |= highECOGBit
	}
	if t.HasTraits() {
		traits.ListID = entry.listID
		row.Details = internValue(&t.Traits, b.traitsIndexes, traits, traits)<<courseNumberBitCount | entry.courseNumber
	}
	t.completeRow(&row, b.cancerTypes[course.CancerType])
	return row
}

// describeClassRow sets the bits of the target-gene rule in row, and returns its traits.
func (b *builder) describeClassRow(row *Row, course *sourceCourse, merged *resolvedFinding) Traits {
	therapy := row.Attributes.GetTherapy()
	if merged.targetedTherapies>>therapy&1 != 0 {
		row.Attributes |= targetAlteredBit
	} else if len(b.table.TargetGenes[therapy]) == 0 {
		row.Attributes &^= targetAlteredBit
	}
	// Without a partly targeted criterion, the bit would change Table.RematchedRowCount and no match.
	if (merged.fullyTargetedTherapies&merged.partlyTargetedTherapies)>>therapy&1 != 0 {
		row.Attributes |= fullyTargetedBit
	}
	if merged.isStain || row.Attributes&fullyTargetedBit != 0 {
		b.table.RematchedRowCount++
	}
	traits := Traits{AlteredTargets: merged.targetedTherapies}
	if course.Attributes.IsCombination() {
		traits.Partners = b.findRegimenTherapies(course) &^ (1 << therapy)
	}
	return traits
}

// describeRegimenRow is describeClassRow for a row of list.
func (b *builder) describeRegimenRow(row *Row, course *sourceCourse, list *resolvedList) (traits Traits) {
	const hasSecondTarget = isFullyTargeted | isPartlyTargeted
	if !slices.ContainsFunc(b.source.getFindings(course), func(index uint32) bool { return b.findings[index].ruleFlags != nil }) {
		return traits
	}
	for therapy, ruleIndexes := range list.ruleIndexes {
		flags := b.findRegimenFlags(course, ruleIndexes)
		if flags&isTargeted == 0 {
			continue
		}
		traits.AlteredTargets |= 1 << therapy
		if therapy != row.Attributes.GetTherapy() {
			continue
		}
		row.Attributes |= targetAlteredBit
		if flags&hasSecondTarget == hasSecondTarget {
			row.Attributes |= fullyTargetedBit
		}
	}
	return traits
}
