// Package cohort holds a site's treatment courses in a compact, pointer-free
// form and finds the courses that a tumor profile counts.
//
// A Table is the stored form. An Index is derived from it in memory.
package cohort

const (
	// MinPatientCount is the lowest floor. Criteria and profiles with fewer
	// patients can never be released, so they are not stored or indexed.
	MinPatientCount = 3
	// MaxCourseCount is the largest supported table.
	MaxCourseCount = 20_000_000
	// MaxBiomarkerCount is the largest supported biomarker list of one course.
	MaxBiomarkerCount = 2000
	// MaxPairCount limits the sum, over the courses, of the pairs of releasable
	// criteria that a course meets. Each pair is a profile that the differencing
	// guard must rule on, so its time and memory are proportional to this sum.
	MaxPairCount = 200_000_000
)

// stages maps a stage index to its name. Index 0 is unknown.
var stages = []string{"", "I", "II", "III", "IV"}

// Attributes packs the small fields of a course: bits 0-1 hold the line, 2-4
// the stage index, 5-10 the therapy index, 11 the outcome, and 12 whether the
// course has an alteration in a target gene of its therapy.
type Attributes uint16

const (
	lineMask          = 0b00011
	stageMask         = 0b11100
	stageShift        = 2
	stratumBitCount   = 5
	stratumCount      = 1 << stratumBitCount
	respondedBit      = 1 << 11
	targetAlteredBit  = 1 << 12
	therapyIndexLimit = 64
)

// GetTherapy returns the index of the course's therapy in the network's list.
func (a Attributes) GetTherapy() int { return int(a>>stratumBitCount) % therapyIndexLimit }

// IsResponder reports whether the best response was CR or PR.
func (a Attributes) IsResponder() bool { return a&respondedBit != 0 }

// GetResultCode identifies the therapy, line and outcome. It is below 2^16.
func (a Attributes) GetResultCode() uint64 { return uint64(a &^ (stageMask | targetAlteredBit)) }

// getStratum returns the stage and line bits.
func (a Attributes) getStratum() uint32 { return uint32(a) % stratumCount }

// getLineRank orders lines 1, 2, 3 and then unknown.
func (a Attributes) getLineRank() int { return (int(a) - 1) & lineMask }

// Row is one course. Rows are sorted by patient, therapy, line (unknown last)
// and file order, so the first matching row of a patient and therapy is the
// counted one.
type Row struct {
	// Fingerprint is a keyed hash of the patient id and the course's content.
	Fingerprint uint64
	// Patient indexes Table.Pseudonyms and is stable across generations.
	Patient uint32
	// Generation is the import that added the course or last corrected its patient.
	Generation uint16
	Attributes Attributes
}

// GetHash identifies the course. A correction of the patient changes it.
func (r Row) GetHash() uint64 { return r.Fingerprint * (2*uint64(r.Generation) + 1) }

// Table is the stored form of a cohort. It holds no patient id.
type Table struct {
	// Generation counts the tables that precede this one.
	Generation uint16
	// Pseudonyms holds a keyed hash of the id of every patient of every
	// generation. It only grows, so patient indexes stay comparable.
	Pseudonyms []uint64
	// TargetGenes lists the target genes of each therapy.
	TargetGenes [][]string
	// CancerTypes lists the codes in use and their ancestors. Index 0 is "",
	// which stands for any cancer type.
	CancerTypes []string
	// Lineages maps a cancer type to itself and its ancestors, ending with 0.
	Lineages [][]uint16
	// CriterionNames concatenates "GENE:variant" for each biomarker criterion;
	// criterion c ends at CriterionEnds[c]. Criterion 0 is empty and stands for
	// no criterion.
	CriterionNames string
	CriterionEnds  []uint32

	Rows           []Row
	RowCancerTypes []uint16
	// RowCriteria concatenates the criteria that each row meets; those of row r
	// are at RowCriteriaOffsets[r] up to RowCriteriaOffsets[r+1].
	RowCriteria        []uint32
	RowCriteriaOffsets []uint32
}

// CountPatients returns the number of patients that have a row.
func (t *Table) CountPatients() int { return CountPatients(t.Rows) }

// CountPatients returns the number of distinct patients in rows sorted by patient.
func CountPatients(rows []Row) int {
	patientCount := 0
	for index := range rows {
		if index == 0 || rows[index].Patient != rows[index-1].Patient {
			patientCount++
		}
	}
	return patientCount
}

// RemovePatients returns the next generation of the table without the rows of
// the patients whose pseudonym isRemoved selects.
func (t *Table) RemovePatients(isRemoved func(pseudonym uint64) bool) (*Table, error) {
	next := *t
	var err error
	if next.Generation, err = getNextGeneration(t); err != nil {
		return nil, err
	}
	next.reserveRows(len(t.Rows), len(t.RowCriteria))
	for index, row := range t.Rows {
		if !isRemoved(t.Pseudonyms[row.Patient]) {
			next.appendRow(row, t.RowCancerTypes[index], t.getRowCriteria(uint32(index)))
		}
	}
	return &next, nil
}

func (t *Table) countPairs() int {
	pairCount := 0
	for index := range uint32(len(t.Rows)) {
		criterionCount := len(t.getRowCriteria(index))
		pairCount += criterionCount * (criterionCount - 1) / 2
	}
	return pairCount
}

// reserveRows replaces the rows with empty slices of the given capacities.
func (t *Table) reserveRows(rowCount, criterionCount int) {
	t.Rows, t.RowCancerTypes = make([]Row, 0, rowCount), make([]uint16, 0, rowCount)
	t.RowCriteria, t.RowCriteriaOffsets = make([]uint32, 0, criterionCount), make([]uint32, 1, rowCount+1)
}

func (t *Table) appendRow(row Row, cancerType uint16, criteria []uint32) {
	t.Rows = append(t.Rows, row)
	t.RowCancerTypes = append(t.RowCancerTypes, cancerType)
	t.RowCriteria = append(t.RowCriteria, criteria...)
	t.RowCriteriaOffsets = append(t.RowCriteriaOffsets, uint32(len(t.RowCriteria)))
}

func (t *Table) getRowCriteria(rowIndex uint32) []uint32 {
	return t.RowCriteria[t.RowCriteriaOffsets[rowIndex]:t.RowCriteriaOffsets[rowIndex+1]]
}
