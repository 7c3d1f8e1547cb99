package disclosure

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/cohort"
)

// blockRows holds the rows of a release that have one child type of the profile's cancer type.
type blockRows struct {
	cancerType   uint16
	patientCount int
	// isChildRelease is set if rows are the release of the profile with that child type, on which the guard has ruled.
	isChildRelease bool
	rows           []cohort.Row
}

// splitter divides releases by cancer type. Its results depend only on the version's table and exceptions,
// so the guard's history and the audit export recompute them. It is not safe for concurrent use.
type splitter struct {
	version *Version
	blocks  []blockRows
	// blockEnds maps a cancer type to its index in blocks plus 1. It is zero between calls.
	blockEnds []int
	// divided holds the patients with matched rows under several child types, and moved those whom a block gives up.
	divided, moved, omitted []uint32
	matched                 []cohort.Row
	scratch                 Scratch
	layout                  blockLayout
}

func (v *Version) newSplitter() *splitter {
	return &splitter{version: v, blockEnds: make([]int, len(v.stored.Table.CancerTypes))}
}

func (v *Version) getBlockFloor() int {
	return max(evidence.MinBlockPatientCount, v.stored.Policy.Floor)
}

// mayHaveBlocks reports whether a release of patientCount patients can be divided. Blocks for refined profiles, and for
// two biomarkers at regimen level, would double the time of an import (journal/refined-profiles.md).
func (v *Version) mayHaveBlocks(parent parentProfile, patientCount int) bool {
	isRegimenPair := parent.query.GetListID() != 0 && parent.query.HasTwoBiomarkers()
	if isRegimenPair || parent.query.IsRefined() {
		return false
	}
	return patientCount >= v.getBlockFloor() && v.index.HasChildTypes(parent.cancerType)
}

// parentProfile is a profile whose release is divided. query can have another cancer type with the same rows.
type parentProfile struct {
	query      cohort.Query
	cancerType uint16
}

// listBlocks returns the blocks that the release of matched under d can have, largest first. They are valid until the next call.
// Each holds every released row of its patients, so the blocks and the remainder have no patient in common.
func (s *splitter) listBlocks(matched []cohort.Row, d *decision, parent parentProfile) []blockRows {
	s.groupRows(matched, parent.cancerType)
	codes, floor, blockCount := s.version.stored.Table.CancerTypes, s.version.getBlockFloor(), 0
	for index := range s.blocks {
		block := &s.blocks[index]
		if len(block.rows) < floor || !s.canBeBlock(block.cancerType, parent.cancerType) {
			continue
		}
		block.isChildRelease = block.isChildRelease && s.version.index.HasSameList(parent.query, block.cancerType)
		s.selectReleasedRows(block, d)
		if block.patientCount >= floor {
			s.blocks[blockCount], s.blocks[index] = s.blocks[index], s.blocks[blockCount]
			blockCount++
		}
	}
	slices.SortFunc(s.blocks[:blockCount], func(a, b blockRows) int {
		return cmp.Or(b.patientCount-a.patientCount, cmp.Compare(codes[a.cancerType], codes[b.cancerType]))
	})
	return s.blocks[:min(blockCount, evidence.MaxBlockCount)]
}

func (s *splitter) canBeBlock(childType, parentType uint16) bool {
	return childType != parentType && len(s.version.stored.Table.CancerTypes[childType]) <= evidence.MaxCancerTypeLength
}

// groupRows sets s.blocks to the matched rows of each child type, and sets s.divided.
func (s *splitter) groupRows(matched []cohort.Row, parentType uint16) {
	s.blocks, s.divided = s.blocks[:0], s.divided[:0]
	index := s.version.index
	var previousType uint16
	for position := range matched {
		row := &matched[position]
		childType := index.GetChildType(row.GetCancerType(), parentType)
		if position > 0 && row.Patient == matched[position-1].Patient && childType != previousType {
			s.divided = append(s.divided, row.Patient)
		}
		// The child's profile can count a course that this one skips for an earlier course of another cancer.
		for _, cancerType := range index.ListMultipleCancerTypes(row.Patient) {
			if otherType := index.GetChildType(cancerType, parentType); otherType != childType {
				s.getBlock(otherType).isChildRelease = false
			}
		}
		block := s.getBlock(childType)
		block.rows, previousType = append(block.rows, *row), childType
	}
	for position := range s.blocks {
		s.blockEnds[s.blocks[position].cancerType] = 0
	}
}

func (s *splitter) getBlock(cancerType uint16) *blockRows {
	if s.blockEnds[cancerType] == 0 {
		s.blocks = slices.Grow(s.blocks, 1)[:len(s.blocks)+1]
		added := &s.blocks[len(s.blocks)-1]
		*added, s.blockEnds[cancerType] = blockRows{cancerType: cancerType, isChildRelease: true, rows: added.rows[:0]}, len(s.blocks)
	}
	return &s.blocks[s.blockEnds[cancerType]-1]
}

// selectReleasedRows reduces the matched rows of block to those that the child's profile releases, less
// each patient of whom parent releases other rows. Such patients, and enough others for minDistance, move to the remainder.
func (s *splitter) selectReleasedRows(block *blockRows, parent *decision) {
	child := s.version.findDecision(block.rows, s.omitted[:0])
	s.omitted, s.moved = child.omitted, append(s.moved[:0], s.divided...)
	isComplete := !child.isAbstention
	for index := range block.rows {
		row := &block.rows[index]
		isReleased := child.isReleased(row)
		if isReleased != parent.isReleased(row) {
			s.moved = append(s.moved, row.Patient)
		}
		isComplete = isComplete && isReleased
	}
	if !isComplete {
		block.rows = child.appendReleased(block.rows[:0], block.rows)
	}
	childCount := cohort.CountPatients(block.rows)
	block.patientCount = childCount
	if len(s.moved) == 0 {
		return
	}
	slices.Sort(s.moved)
	block.rows = slices.DeleteFunc(block.rows, func(row cohort.Row) bool {
		_, isMoved := slices.BinarySearch(s.moved, row.Patient)
		return isMoved
	})
	block.patientCount = cohort.CountPatients(block.rows)
	if block.patientCount < childCount {
		block.trimPatients(max(childCount-minDistance, 0))
	}
}

// trimPatients makes the block a release of its own with at most patientCount patients. It returns the rows of the newest ones, which it removes.
func (b *blockRows) trimPatients(patientCount int) (removed []cohort.Row) {
	end := len(b.rows)
	for b.patientCount > patientCount {
		end--
		if end == 0 || b.rows[end].Patient != b.rows[end-1].Patient {
			b.patientCount--
		}
	}
	b.rows, removed, b.isChildRelease = b.rows[:end], b.rows[end:], false
	return removed
}

// appendRemainder appends the rows that d releases of matched and that are in none of blocks. rows can be matched[:0].
func (s *splitter) appendRemainder(rows, matched []cohort.Row, d *decision, blocks []blockRows, parentType uint16) []cohort.Row {
	// pending[0] stays empty, for the types without a block.
	var pending [1 + evidence.MaxBlockCount][]cohort.Row
	for index := range blocks {
		pending[1+index], s.blockEnds[blocks[index].cancerType] = blocks[index].rows, 1+index
	}
	for index := range matched {
		row := &matched[index]
		next := &pending[s.blockEnds[s.version.index.GetChildType(row.GetCancerType(), parentType)]]
		if len(*next) > 0 && (*next)[0].Fingerprint == row.Fingerprint {
			*next = (*next)[1:]
		} else if d.isReleased(row) {
			rows = append(rows, *row)
		}
	}
	for index := range blocks {
		s.blockEnds[blocks[index].cancerType] = 0
	}
	return rows
}

// splitRows returns the blocks in layout, which the guard decided on for these arguments, and the
// remainder. The blocks are valid until the next call, and the remainder overwrites matched.
func (s *splitter) splitRows(matched []cohort.Row, d *decision, parent parentProfile, layout *blockLayout) ([]blockRows, []cohort.Row) {
	blocks, keptCount := s.listBlocks(matched, d, parent), 0
	for index := range blocks {
		position := slices.IndexFunc(layout.blocks, func(b storedBlock) bool { return b.cancerType == blocks[index].cancerType })
		if position < 0 {
			continue
		}
		if record := layout.blocks[position].tally; len(record) > 0 {
			blocks[index].trimPatients(parsePatientCount(record))
		}
		blocks[keptCount], blocks[index] = blocks[index], blocks[keptCount]
		keptCount++
	}
	return blocks[:keptCount], s.appendRemainder(matched[:0], matched, d, blocks[:keptCount], parent.cancerType)
}

// listOwnReleases returns the results of splitRows that need not be the release of any profile.
func (s *splitter) listOwnReleases(matched []cohort.Row, d *decision, parent parentProfile, layout *blockLayout) (releases [][]cohort.Row) {
	blocks, remainder := s.splitRows(matched, d, parent, layout)
	for _, block := range blocks {
		if !block.isChildRelease {
			releases = append(releases, block.rows)
		}
	}
	if len(remainder) > 0 {
		releases = append(releases, remainder)
	}
	return releases
}
