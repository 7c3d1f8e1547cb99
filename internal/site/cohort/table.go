// Package cohort holds a site's treatment courses in a compact, pointer-free
// form and finds the courses that a tumor profile counts.
//
// A Source holds the courses in the terms of their import. A Table is a Source resolved under
// one network definition. Both are stored. An Index is derived from a Table in memory.
package cohort

import "tolvera.example/oncopool/internal/method/profile"

const (
	// MinPatientCount is the lowest floor. Criteria and profiles with fewer
	// patients can never be released, so they are not indexed.
	MinPatientCount = 3
	// MaxCourseCount is the largest supported export.
	MaxCourseCount = 20_000_000
	// MaxBiomarkerCount is the largest supported biomarker list of one course.
	MaxBiomarkerCount = 2000
	// MaxPairCount limits the sum, over the counted courses, of the pairs of releasable
	// criteria that a course meets. Each pair is a profile that the differencing
	// guard must rule on, so its time and memory are proportional to this sum.
	MaxPairCount = 200_000_000

	// maxRowCount is the number of rows that a posting can address.
	maxRowCount = 1 << (32 - stratumBitCount)
	// therapyIDLimit is the number of therapy ids that Row.getStableAttributes can encode.
	therapyIDLimit = 512
)

// stages maps a stage index to its name. Index 0 is unknown.
var stages = []string{"", "I", "II", "III", "IV"}

// Attributes packs the small fields of a row: bits 0-1 hold the line, 2-4 the stage
// index, 5-10 the therapy index, 11 the outcome, 12 whether the course has an alteration
// in a target gene of the therapy, 13 whether its regimen has several drugs, 14 whether
// profile.Therapy.IsFullyTargeted holds for one of those alterations and IsPartlyTargeted for one of its criteria,
// and 15 whether its ECOG is profile.ECOGHigh.
type Attributes uint16

const (
	lineMask          = 0b00011
	stageMask         = 0b11100
	stageShift        = 2
	stratumBitCount   = 5
	stratumCount      = 1 << stratumBitCount
	successBit        = 1 << 11
	targetAlteredBit  = 1 << 12
	combinationBit    = 1 << 13
	fullyTargetedBit  = 1 << 14
	highECOGBit       = 1 << 15
	therapyIndexLimit = 64

	courseNumberBitCount = 5
	maxCourseNumber      = 1<<courseNumberBitCount - 1
	traitsIndexLimit     = 1 << (32 - courseNumberBitCount)
)

// GetTherapy returns the index of the row's therapy in the network's list, or in its list of regimens.
func (a Attributes) GetTherapy() int { return int(a>>stratumBitCount) % therapyIndexLimit }

// IsSuccess reports whether the outcome for the row's endpoint is OutcomeSuccess.
func (a Attributes) IsSuccess() bool { return a&successBit != 0 }

// IsCombination reports whether the regimen has several drugs.
func (a Attributes) IsCombination() bool { return a&combinationBit != 0 }

// getStratum returns the stage and line bits.
func (a Attributes) getStratum() uint32 { return uint32(a) % stratumCount }

// getLineRank orders lines 1, 2, 3 and then unknown.
func (a Attributes) getLineRank() int { return (int(a) - 1) & lineMask }

// Row is one course, as it counts for one therapy and one endpoint.
type Row struct {
	// Fingerprint is a keyed hash of the patient id, the endpoint and the row's content.
	// It does not depend on the order of the network's therapies.
	Fingerprint uint64
	// Patient indexes Table.Pseudonyms and is stable across generations.
	Patient uint32
	// Generation is the one that added the row, or last corrected its patient for this endpoint.
	Generation uint16
	Attributes Attributes
	// Details is an index into Table.Traits, followed by the course number.
	Details uint32

	// The remaining fields are not stored; Table.CompleteRows copies them from the table.
	cancerType uint16
	therapyID  uint16
}

// isCounted is false for the zero Row, which stands for a course without the outcome or without a therapy.
func (r *Row) isCounted() bool { return r.Fingerprint != 0 }

// GetCancerType returns an index into Table.CancerTypes.
func (r *Row) GetCancerType() uint16 { return r.cancerType }

// GetCourseNumber returns a number from 1 to 31 that the rows of one course share, at both levels, and that differs
// from those of the patient's 30 nearest courses. It is 0 before evidence format 5.
func (r *Row) GetCourseNumber() uint32 { return r.Details & maxCourseNumber }

// GetOutcomeCode returns a number below 8 that identifies the line, and has the outcome in its lowest bit.
func (r *Row) GetOutcomeCode() uint32 {
	return uint32(r.Attributes&lineMask)<<1 | uint32(r.Attributes/successBit&1)
}

// GetHash identifies the row. A correction of the patient changes it.
func (r *Row) GetHash() uint64 { return r.Fingerprint * (2*uint64(r.Generation) + 1) }

// getStableAttributes returns the attributes in mask, and the therapy id in bits 5-10 and 13-15.
// Stored fingerprints and sketches depend on this layout.
func (r *Row) getStableAttributes(mask Attributes) uint16 {
	return uint16(r.Attributes&mask) | r.therapyID%therapyIndexLimit<<stratumBitCount | r.therapyID/therapyIndexLimit<<13
}

// GetResultCode identifies the therapy, line and outcome in every generation.
func (r *Row) GetResultCode() uint64 {
	return uint64(r.therapyID/therapyIDLimit)<<16 | uint64(r.getStableAttributes(lineMask|successBit))
}

// GetStratumCode identifies the therapy and the case-mix stratum in every generation.
func (x *Index) GetStratumCode(r *Row) uint64 {
	return uint64(x.cancerTypeHashes[r.cancerType])<<32 | uint64(r.therapyID)<<16 | uint64(r.Attributes&(highECOGBit|stageMask|lineMask))
}

// GetCombinationCode identifies the therapy and Attributes.IsCombination in every generation.
func (r *Row) GetCombinationCode() uint64 {
	return uint64(r.therapyID)<<16 | uint64(r.Attributes&combinationBit)
}

// GetCaseMixStratum returns a number below Table.CountCaseMixStrata that identifies the
// cancer type, stage, line and whether ECOG is 2 or more, and whether the stage and line are known.
func (r *Row) GetCaseMixStratum() (stratum int, isKnown bool) {
	stratum = (2*int(r.cancerType)+int(r.Attributes/highECOGBit))*stratumCount + int(r.Attributes.getStratum())
	return stratum, r.Attributes&stageMask != 0 && r.Attributes&lineMask != 0
}

// Table is a cohort under one network definition. It holds no patient id.
//
// A course with any outcome has one row per class that it counts for, or a single row if there is none.
// It also has one row for each list of regimens that its cancer type or an ancestor uses.
// Rows are sorted by patient, therapy id, line (unknown last) and file order, so the
// first matching row of a patient and therapy is the counted one.
type Table struct {
	// Generation counts the tables that precede this one.
	Generation uint16
	// Pseudonyms holds a keyed hash of the id of every patient of every
	// generation. It only grows, so patient indexes stay comparable.
	Pseudonyms []uint64
	// CourseCounts holds each patient's number of courses in the Source.
	CourseCounts []uint32
	// TherapyNames maps a therapy id to its name. It only grows, so ids stay comparable.
	TherapyNames []string
	// TherapyIDs and TargetGenes follow the network's therapy list.
	TherapyIDs  []uint16
	TargetGenes [][]string
	// CancerTypes lists the codes in use and their ancestors. Index 0 is "",
	// which stands for any cancer type.
	CancerTypes []string
	// FirstCodes maps a code that has been renamed to the one under which the site first imported it.
	FirstCodes map[string]string
	// Lineages maps a cancer type to itself and its ancestors, ending with 0.
	Lineages [][]uint16
	// CriterionNames concatenates "GENE:variant" for each biomarker criterion;
	// criterion c ends at CriterionEnds[c]. Criterion 0 is empty and stands for
	// no criterion.
	CriterionNames string
	CriterionEnds  []uint32
	// NamedTherapies holds, per criterion, the bit mask of the therapies of which it names a
	// target gene. It is stored so that a table matches alike under every later vocabulary.
	NamedTherapies []uint64
	// PartlyNamedTherapies holds the part of each of those for which profile.Therapy.ExcludesFullyTargeted holds. It is empty before evidence format 4.
	PartlyNamedTherapies []uint64
	// RematchedRowCount is the number of rows that evidence format 3 matched with other profiles, for a stain or a second targeted
	// variant. They keep their fingerprints, so that only packets with other courses are charged again.
	RematchedRowCount int
	// HasDeferredPartners is set if a finding that meets no criterion for an unknown gene also names a known one.
	HasDeferredPartners bool
	// Traits holds the distinct traits of the rows. It is empty exactly before evidence format 5.
	Traits []Traits
	// HasEventTimes is set if a course has a Course.EventTime.
	HasEventTimes bool

	// The next fields are empty unless HasNamedDimensions holds.
	//
	// Refinements is sorted, so it begins with the zero value. BackgroundRefinements holds the sorted
	// indexes into it that each of Source.Backgrounds meets, and RowBackgrounds is parallel to RowPatients.
	Refinements           []Refinement
	BackgroundRefinements [][]uint16
	RowBackgrounds        []uint32
	// RefinementHash changes with the refinements that a course meets. Fingerprints do not, so other packets stay paid.
	RefinementHash uint64
	// RecordedPatientCounts holds, by named dimension, the patients who have a course with an outcome and a value of it.
	RecordedPatientCounts []int
	// RegimenLists is indexed by list id. CancerTypeLists holds the list id of each cancer type, and CriterionTargets
	// an index into RegimenList.NamedRegimens for each criterion. Both are empty if no course has a known regimen.
	RegimenLists     []RegimenList
	CancerTypeLists  []uint8
	CriterionTargets []uint32

	// EndpointRows holds the rows by endpoint index. A slice is parallel to RowPatients and can be longer,
	// or is empty if the endpoint counts no row.
	EndpointRows   [profile.EndpointCount][]Row
	RowPatients    []uint32
	RowCancerTypes []uint16
	// RowCriteria concatenates the sorted criteria that each row meets; those of row r
	// are at RowCriteriaOffsets[r] up to RowCriteriaOffsets[r+1].
	RowCriteria        []uint32
	RowCriteriaOffsets []uint32

	// Rows is set only by decoding evidence format 2, until UpgradeFormat2.
	Rows []Row
}

// CompleteRows sets the fields of the rows that are not stored. A decoded table needs it before any other use.
func (t *Table) CompleteRows() {
	for _, rows := range t.EndpointRows {
		for index := range rows {
			if row := &rows[index]; row.isCounted() {
				t.completeRow(row, t.RowCancerTypes[index])
			}
		}
	}
}

func (t *Table) completeRow(row *Row, cancerType uint16) {
	row.cancerType, row.therapyID = cancerType, t.ListTherapyIDs(t.GetTraits(row).ListID)[row.Attributes.GetTherapy()]
}

// CountCaseMixStrata returns the limit of Row.GetCaseMixStratum.
func (t *Table) CountCaseMixStrata() int { return 2 * len(t.CancerTypes) * stratumCount }

// CountImported returns the number of patients and courses in the Source, whether or not a packet can count them.
func (t *Table) CountImported() (patientCount, courseCount int) {
	for _, count := range t.CourseCounts {
		patientCount, courseCount = patientCount+min(int(count), 1), courseCount+int(count)
	}
	return patientCount, courseCount
}

// CountPatients returns the number of distinct patients in rows sorted by patient.
func CountPatients(rows []Row) int {
	patientCount := min(len(rows), 1)
	for index := 1; index < len(rows); index++ {
		patientCount += int(min(rows[index].Patient-rows[index-1].Patient, 1))
	}
	return patientCount
}

func (t *Table) getRowCriteria(rowIndex uint32) []uint32 {
	return t.RowCriteria[t.RowCriteriaOffsets[rowIndex]:t.RowCriteriaOffsets[rowIndex+1]]
}

// HasOutcomes reports whether at least patientCount patients have a counted row for the endpoint with the given index.
func (t *Table) HasOutcomes(endpoint, patientCount int) bool {
	rows, patientEnd := t.EndpointRows[endpoint], uint32(0)
	for index := 0; index < len(rows) && patientCount > 0; index++ {
		if row := &rows[index]; row.isCounted() && row.Patient+1 != patientEnd {
			patientCount, patientEnd = patientCount-1, row.Patient+1
		}
	}
	return patientCount == 0
}
