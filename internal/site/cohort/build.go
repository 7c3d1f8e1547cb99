package cohort

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/profile"
)

// biomarkerInfo caches what one distinct biomarker contributes to a row.
type biomarkerInfo struct {
	hash              uint64
	criteria          []uint32
	targetedTherapies uint64 // bit mask of the therapies whose target gene it alters
}

// builder holds the state of one call of Build.
type builder struct {
	table       *Table
	vocabulary  *profile.Vocabulary
	hasher      *Hasher
	therapies   map[string]int
	cancerTypes map[string]uint16
	biomarkers  map[profile.Biomarker]biomarkerInfo
	criterionOf map[profile.Biomarker]uint32
	criteria    []profile.Biomarker
}

// Build converts courses to a Table. previous is the table of the preceding
// generation under the same key, or nil.
func Build(courses []Course, definition *profile.Definition, key []byte, previous *Table) (*Table, Changes, error) {
	if len(courses) > MaxCourseCount {
		return nil, Changes{}, fmt.Errorf("course count %d exceeds the limit of %d", len(courses), MaxCourseCount)
	}
	b := &builder{
		table:       &Table{CancerTypes: []string{""}, Lineages: [][]uint16{{0}}},
		vocabulary:  definition.Vocabulary,
		hasher:      NewHasher(key),
		therapies:   map[string]int{},
		cancerTypes: map[string]uint16{"": 0},
		biomarkers:  map[profile.Biomarker]biomarkerInfo{},
		criterionOf: map[profile.Biomarker]uint32{},
		criteria:    []profile.Biomarker{{}},
	}
	for index, therapy := range definition.Therapies {
		b.therapies[therapy.Name] = index
		b.table.TargetGenes = append(b.table.TargetGenes, therapy.TargetGenes)
	}
	var previousRows []Row
	if previous != nil {
		var err error
		if b.table.Generation, err = getNextGeneration(previous); err != nil {
			return nil, Changes{}, err
		}
		b.table.Pseudonyms, previousRows = slices.Clone(previous.Pseudonyms), previous.Rows
	}
	if err := b.appendCourses(courses); err != nil {
		return nil, Changes{}, err
	}
	b.sortRows()
	b.dropRareCriteria()
	if pairCount := b.table.countPairs(); pairCount > MaxPairCount {
		return nil, Changes{}, fmt.Errorf("the courses have %d pairs of biomarker criteria, above the limit of %d: restrict the export to a gene panel", pairCount, MaxPairCount)
	}
	return b.table, inheritGenerations(b.table.Rows, previousRows), nil
}

func getNextGeneration(previous *Table) (uint16, error) {
	if previous.Generation == math.MaxUint16 {
		return 0, fmt.Errorf("the site has reached the limit of %d evidence versions", math.MaxUint16+1)
	}
	return previous.Generation + 1, nil
}

// assignPatients returns each course's patient index. New patients are numbered
// by ascending biomarker count and then by a hash of the id. The numbering
// depends neither on file order nor on the key, and patients that match few
// profiles come first, which keeps the differencing guard's candidate lists short.
func (b *builder) assignPatients(courses []Course) []uint32 {
	type patient struct {
		pseudonym, idHash uint64
		biomarkerCount    int
		index             uint32
	}
	var patients []patient
	positionOf := make(map[string]uint32, len(courses))
	assigned := make([]uint32, len(courses))
	for index, course := range courses {
		position, isKnown := positionOf[course.PatientID]
		if !isKnown {
			position = uint32(len(patients))
			positionOf[course.PatientID] = position
			patients = append(patients, patient{pseudonym: b.hasher.GetPseudonym(course.PatientID), idHash: xxhash.Sum64String(course.PatientID)})
		}
		patients[position].biomarkerCount += len(course.Biomarkers)
		assigned[index] = position
	}
	indexOf := make(map[uint64]uint32, len(b.table.Pseudonyms))
	for index, pseudonym := range b.table.Pseudonyms {
		indexOf[pseudonym] = uint32(index)
	}
	var added []*patient
	for position := range patients {
		var isKnown bool
		if patients[position].index, isKnown = indexOf[patients[position].pseudonym]; !isKnown {
			added = append(added, &patients[position])
		}
	}
	slices.SortFunc(added, func(x, y *patient) int {
		return cmp.Or(x.biomarkerCount-y.biomarkerCount, cmp.Compare(x.idHash, y.idHash))
	})
	for _, patient := range added {
		patient.index = uint32(len(b.table.Pseudonyms))
		b.table.Pseudonyms = append(b.table.Pseudonyms, patient.pseudonym)
	}
	for index, position := range assigned {
		assigned[index] = patients[position].index
	}
	return assigned
}

func (b *builder) appendCourses(courses []Course) error {
	patients := b.assignPatients(courses)
	biomarkerCount := 0
	for index := range courses {
		biomarkerCount += len(courses[index].Biomarkers)
	}
	b.table.reserveRows(len(courses), 3*biomarkerCount) // a variant, its class and its gene
	var criteria []uint32
	var biomarkerHashes []uint64
	for index, course := range courses {
		attributes, err := b.packAttributes(course)
		if err != nil {
			return fmt.Errorf("course %d: %w", index+1, err)
		}
		criteria, biomarkerHashes = criteria[:0], biomarkerHashes[:0]
		for _, biomarker := range course.Biomarkers {
			info := b.internBiomarker(biomarker)
			criteria = append(criteria, info.criteria...)
			biomarkerHashes = append(biomarkerHashes, info.hash)
			if info.targetedTherapies>>attributes.GetTherapy()&1 != 0 {
				attributes |= targetAlteredBit
			}
		}
		slices.Sort(criteria)
		slices.Sort(biomarkerHashes)
		var biomarkerHash uint64
		for _, value := range slices.Compact(biomarkerHashes) {
			biomarkerHash += value
		}
		fingerprint := b.hasher.getFingerprint(b.table.Pseudonyms[patients[index]], attributes, course.CancerType, biomarkerHash)
		row := Row{Fingerprint: fingerprint, Patient: patients[index], Generation: b.table.Generation, Attributes: attributes}
		b.table.appendRow(row, b.internCancerType(course.CancerType), slices.Compact(criteria))
	}
	return nil
}

func (b *builder) packAttributes(course Course) (Attributes, error) {
	therapy, isKnown := b.therapies[course.Therapy]
	stage := slices.Index(stages, course.Stage)
	switch {
	case !isKnown:
		return 0, fmt.Errorf("therapy %q is not one of the network's therapies", course.Therapy)
	case stage < 0:
		return 0, fmt.Errorf("stage %q is not I, II, III, IV or empty", course.Stage)
	case course.Line < 0 || course.Line > lineMask:
		return 0, fmt.Errorf("line %d is not between 0 and %d", course.Line, lineMask)
	case course.PatientID == "" || course.CancerType == "":
		return 0, fmt.Errorf("patient id or cancer type %q is empty", course.CancerType)
	case len(course.Biomarkers) > MaxBiomarkerCount:
		return 0, fmt.Errorf("biomarker count %d exceeds the limit of %d", len(course.Biomarkers), MaxBiomarkerCount)
	}
	attributes := Attributes(therapy<<stratumBitCount | stage<<stageShift | course.Line)
	if course.IsResponder() {
		attributes |= respondedBit
	}
	return attributes, nil
}

func (b *builder) internCancerType(code string) uint16 {
	if index, isKnown := b.cancerTypes[code]; isKnown {
		return index
	}
	index := uint16(len(b.table.CancerTypes))
	b.cancerTypes[code] = index
	b.table.CancerTypes = append(b.table.CancerTypes, code)
	b.table.Lineages = append(b.table.Lineages, nil)
	lineage := []uint16{index}
	for _, ancestor := range b.vocabulary.Lineage(code) {
		if ancestor != code {
			lineage = append(lineage, b.internCancerType(ancestor))
		}
	}
	b.table.Lineages[index] = append(lineage, 0)
	return index
}

func (b *builder) internBiomarker(biomarker profile.Biomarker) biomarkerInfo {
	info, isKnown := b.biomarkers[biomarker]
	if isKnown {
		return info
	}
	info.hash = hashCriterion(biomarker)
	if biomarker.IsAlteration() {
		info.targetedTherapies = b.table.getTargetingTherapies(biomarker.Gene)
	}
	for _, criterion := range profile.MatchedCriteria(biomarker) {
		if _, isKnown := b.criterionOf[criterion]; !isKnown {
			b.criterionOf[criterion] = uint32(len(b.criteria))
			b.criteria = append(b.criteria, criterion)
		}
		info.criteria = append(info.criteria, b.criterionOf[criterion])
	}
	b.biomarkers[biomarker] = info
	return info
}

// getTargetingTherapies returns the bit mask of the therapies that target gene.
func (t *Table) getTargetingTherapies(gene string) uint64 {
	var mask uint64
	for therapy, genes := range t.TargetGenes {
		if slices.Contains(genes, gene) {
			mask |= 1 << therapy
		}
	}
	return mask
}

// sortRows establishes the order that Row documents.
func (b *builder) sortRows() {
	const rowIndexBitCount = 26
	unsorted := *b.table
	keys := make([]uint64, len(unsorted.Rows))
	for index, row := range unsorted.Rows {
		key := uint64(row.Patient)<<8 | uint64(row.Attributes.GetTherapy()<<2|row.Attributes.getLineRank())
		keys[index] = key<<rowIndexBitCount | uint64(index)
	}
	slices.Sort(keys)
	t := b.table
	t.reserveRows(len(keys), len(unsorted.RowCriteria))
	for _, key := range keys {
		index := uint32(key % (1 << rowIndexBitCount))
		t.appendRow(unsorted.Rows[index], unsorted.RowCancerTypes[index], unsorted.getRowCriteria(index))
	}
}

// dropRareCriteria removes the criteria with fewer than MinPatientCount patients
// and renumbers the rest by ascending patient count, then variants before genes,
// then by name. Each row's criteria end up sorted.
func (b *builder) dropRareCriteria() {
	t := b.table
	patientCounts, lastPatients := make([]int, len(b.criteria)), make([]uint32, len(b.criteria))
	for index, row := range t.Rows {
		for _, criterion := range t.getRowCriteria(uint32(index)) {
			if lastPatients[criterion] != row.Patient+1 {
				lastPatients[criterion] = row.Patient + 1
				patientCounts[criterion]++
			}
		}
	}
	var kept []uint32
	for criterion, patientCount := range patientCounts {
		if patientCount >= MinPatientCount {
			kept = append(kept, uint32(criterion))
		}
	}
	slices.SortFunc(kept, func(x, y uint32) int {
		// The empty variant of a gene-only criterion sorts last in descending order.
		return cmp.Or(patientCounts[x]-patientCounts[y],
			strings.Compare(b.criteria[y].Variant, b.criteria[x].Variant),
			strings.Compare(b.criteria[x].Gene, b.criteria[y].Gene))
	})
	var names strings.Builder
	renumbered := make([]uint32, len(b.criteria))
	t.CriterionEnds = []uint32{0}
	for _, criterion := range kept {
		renumbered[criterion] = uint32(len(t.CriterionEnds))
		names.WriteString(b.criteria[criterion].Gene + ":" + b.criteria[criterion].Variant)
		t.CriterionEnds = append(t.CriterionEnds, uint32(names.Len()))
	}
	t.CriterionNames = names.String()

	rowCriteria := make([]uint32, 0, len(t.RowCriteria))
	offsets := make([]uint32, 1, len(t.Rows)+1)
	for index := range t.Rows {
		for _, criterion := range t.getRowCriteria(uint32(index)) {
			if renumbered[criterion] != 0 {
				rowCriteria = append(rowCriteria, renumbered[criterion])
			}
		}
		slices.Sort(rowCriteria[offsets[index]:])
		offsets = append(offsets, uint32(len(rowCriteria)))
	}
	t.RowCriteria, t.RowCriteriaOffsets = rowCriteria, offsets
}
