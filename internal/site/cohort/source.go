package cohort

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
)

// Source holds an export in the terms of its import, under pseudonyms. A site builds a Table
// from it under any definition, without the export. The fields are exported for encoding/gob.
type Source struct {
	// DefinitionDigest names the definition under which CancerTypes and Findings are canonical.
	DefinitionDigest string
	// Pseudonyms becomes Table.Pseudonyms.
	Pseudonyms     []uint64
	CancerTypes    []string
	Regimens       []treatment
	Findings       []profile.Biomarker
	DependentTerms DependentTerms
	// DefinitionDependentRowCount is the number of the export's rows that only a new import can read under another definition.
	DefinitionDependentRowCount int
	// ExcludesSecondTargets enables fullyTargetedBit. A reader of evidence format 3 would ignore that bit, and match sets of courses on which the guard has not ruled.
	ExcludesSecondTargets bool
	// Backgrounds is empty exactly if a release before evidence format 5 made the import.
	Backgrounds []background
	// Courses is sorted by patient, and then in file order.
	Courses []sourceCourse
	// FindingLists concatenates lists of indexes into Findings. Courses can share a list.
	FindingLists []uint32
}

// treatment holds the fields of the same names in Course.
type treatment struct {
	Therapy     string
	Drugs       []string
	Regimen     []string
	UnreadGenes []string
	// ExcludedTherapies holds the therapies that a course of evidence format 2 did not count for. Only RecoverSource sets it.
	ExcludedTherapies []string
}

type sourceCourse struct {
	// FingerprintOffset is added to the fingerprints of the course's rows. Only RecoverSource sets it.
	FingerprintOffset            uint64
	Patient, CancerType, Regimen uint32
	FindingStart, FindingEnd     uint32
	Background                   uint32
	// Attributes has no therapy or outcome. Only RecoverSource sets targetAlteredBit.
	Attributes Attributes
	Outcomes   Outcomes
	EventTime  EventTime
}

// HasBackgrounds reports whether the import has read Course.Regimen, Course.EarlierDrugs and Course.ECOG.
func (s *Source) HasBackgrounds() bool { return len(s.Backgrounds) > 0 }

func (s *Source) getFindings(course *sourceCourse) []uint32 {
	return s.FindingLists[course.FindingStart:course.FindingEnd]
}

// NewSource stores courses, which are canonical under definition. previous is the table of
// the preceding generation under the same key, or nil. hasher must give each id in courses another pseudonym.
func NewSource(courses []Course, definition *definition.Definition, hasher *Hasher, previous *Table) (*Source, error) {
	if len(courses) > MaxCourseCount {
		return nil, fmt.Errorf("course count %d exceeds the limit of %d", len(courses), MaxCourseCount)
	}
	s := &Source{DefinitionDigest: definition.Digest(), Courses: make([]sourceCourse, len(courses)), Backgrounds: []background{{}}}
	if previous != nil {
		s.Pseudonyms = slices.Clone(previous.Pseudonyms)
	}
	var patients []uint32
	var assignment sync.WaitGroup
	assignment.Go(func() { patients = s.assignPatients(courses, hasher) })
	unsorted, err := s.internCourses(courses)
	assignment.Wait()
	if err != nil {
		return nil, err
	}
	// A renamed therapy is stored under its first name, which a further renaming keeps.
	for index := range s.Regimens {
		stored := &s.Regimens[index]
		stored.Therapy = definition.GetOriginalName(stored.Therapy)
		stored.Drugs, stored.Regimen = listOriginalNames(definition, stored.Drugs), listOriginalNames(definition, stored.Regimen)
	}
	for index := range s.Backgrounds {
		s.Backgrounds[index].EarlierDrugs = listOriginalNames(definition, s.Backgrounds[index].EarlierDrugs)
	}
	// Counting sort: nextIndexes[p] is the index in s.Courses of the next course of patient p.
	nextIndexes := make([]uint32, len(s.Pseudonyms)+1)
	for _, patient := range patients {
		nextIndexes[patient+1]++
	}
	for patient := range s.Pseudonyms {
		nextIndexes[patient+1] += nextIndexes[patient]
	}
	for index, course := range unsorted {
		course.Patient = patients[index]
		s.Courses[nextIndexes[course.Patient]] = course
		nextIndexes[course.Patient]++
	}
	return s, nil
}

func listOriginalNames(definition *definition.Definition, names []string) []string {
	names = slices.Clone(names)
	for index, name := range names {
		names[index] = definition.GetOriginalName(name)
	}
	return names
}

// appendKeyPart appends each of names after separator, which no name contains.
func appendKeyPart(key []byte, separator byte, names []string) []byte {
	for _, name := range names {
		key = append(append(key, separator), name...)
	}
	return key
}

// internCourses adds the terms of courses to s, and returns the courses without their patients.
func (s *Source) internCourses(courses []Course) ([]sourceCourse, error) {
	interned := make([]sourceCourse, len(courses))
	cancerTypeIndexes, regimenIndexes, findingIndexes := map[string]uint32{}, map[string]uint32{}, map[profile.Biomarker]uint32{}
	var stored sourceCourse
	var key []byte
	backgroundIndexes := map[string]uint32{"": 0}
	for index := range courses {
		course := &courses[index]
		var err error
		if stored.Attributes, err = packAttributes(course); err != nil {
			return nil, fmt.Errorf("course %d: %w", index+1, err)
		}
		if index == 0 || !slices.Equal(course.Biomarkers, courses[index-1].Biomarkers) {
			stored.FindingStart = uint32(len(s.FindingLists))
			for _, finding := range course.Biomarkers {
				s.FindingLists = append(s.FindingLists, internValue(&s.Findings, findingIndexes, finding, finding))
			}
			stored.FindingEnd = uint32(len(s.FindingLists))
		}
		key = appendKeyPart(append(key[:0], course.Therapy...), 0, course.Drugs)
		key = appendKeyPart(appendKeyPart(key, 1, course.UnreadGenes), 2, course.Regimen)
		stored.Regimen = internValue(&s.Regimens, regimenIndexes, string(key),
			treatment{Therapy: course.Therapy, Drugs: course.Drugs, Regimen: course.Regimen, UnreadGenes: course.UnreadGenes})
		key = appendKeyPart(append(key[:0], course.ECOG...), 0, course.EarlierDrugs)
		stored.Background = internValue(&s.Backgrounds, backgroundIndexes, string(key), background{course.EarlierDrugs, course.ECOG})
		stored.CancerType = internValue(&s.CancerTypes, cancerTypeIndexes, course.CancerType, course.CancerType)
		stored.Outcomes = course.Outcomes
		stored.EventTime = EventTimeUnknown
		if course.Outcomes[aliveIndex] != OutcomeUnknown {
			stored.EventTime = course.EventTime
		}
		interned[index] = stored
	}
	return interned, nil
}

// internValue returns the index in values of the value with the given key, and appends value if there is none.
func internValue[K comparable, V any](values *[]V, indexes map[K]uint32, key K, value V) uint32 {
	index, isKnown := indexes[key]
	if !isKnown {
		index = uint32(len(*values))
		indexes[key], *values = index, append(*values, value)
	}
	return index
}

func packAttributes(course *Course) (Attributes, error) {
	stage := slices.Index(stages, course.Stage)
	switch {
	case stage < 0:
		return 0, fmt.Errorf("stage %q is not I, II, III, IV or empty", course.Stage)
	case course.Line < 0 || course.Line > lineMask:
		return 0, fmt.Errorf("line %d is not between 0 and %d", course.Line, lineMask)
	case course.PatientID == "" || course.CancerType == "":
		return 0, fmt.Errorf("patient id or cancer type %q is empty", course.CancerType)
	case course.EventTime >= EventTimeCount:
		return 0, fmt.Errorf("event time %d is not below %d", course.EventTime, EventTimeCount)
	case len(course.Biomarkers) > MaxBiomarkerCount:
		return 0, fmt.Errorf("biomarker count %d exceeds the limit of %d", len(course.Biomarkers), MaxBiomarkerCount)
	}
	attributes := Attributes(stage<<stageShift | course.Line)
	if course.IsCombination {
		attributes |= combinationBit
	}
	return attributes, nil
}

// ListPatients yields each patient's pseudonym and courses, which have no PatientID.
// The slice and the courses' biomarkers are reused.
func (s *Source) ListPatients() iter.Seq2[uint64, []Course] {
	return func(yield func(uint64, []Course) bool) {
		var courses []Course
		var findings []profile.Biomarker
		for index := range s.Courses {
			stored, start := &s.Courses[index], len(findings)
			for _, finding := range s.getFindings(stored) {
				findings = append(findings, s.Findings[finding])
			}
			courses = append(courses, Course{
				CancerType: s.CancerTypes[stored.CancerType], Stage: stages[stored.Attributes&stageMask>>stageShift], Line: int(stored.Attributes & lineMask),
				Therapy: s.Regimens[stored.Regimen].Therapy, Drugs: s.Regimens[stored.Regimen].Drugs,
				IsCombination: stored.Attributes.IsCombination(), Outcomes: stored.Outcomes, Biomarkers: slices.Clip(findings[start:]),
				Regimen: s.Regimens[stored.Regimen].Regimen, EventTime: stored.EventTime,
			})
			if course := &courses[len(courses)-1]; s.HasBackgrounds() {
				course.EarlierDrugs, course.ECOG = s.Backgrounds[stored.Background].EarlierDrugs, s.Backgrounds[stored.Background].ECOG
			}
			if index+1 == len(s.Courses) || s.Courses[index+1].Patient != stored.Patient {
				if !yield(s.Pseudonyms[stored.Patient], courses) {
					return
				}
				courses, findings = courses[:0], findings[:0]
			}
		}
	}
}

// RemovePatients returns the source without the courses and findings of the patients whose pseudonym isRemoved selects.
func (s *Source) RemovePatients(isRemoved func(pseudonym uint64) bool) *Source {
	next := *s
	next.Courses, next.Findings, next.FindingLists = make([]sourceCourse, 0, len(s.Courses)), nil, nil
	findingIndexes := map[uint32]uint32{}
	var lastFindings []uint32
	for _, course := range s.Courses {
		if isRemoved(s.Pseudonyms[course.Patient]) {
			continue
		}
		if findings := s.getFindings(&course); !slices.Equal(findings, lastFindings) {
			for _, finding := range findings {
				next.FindingLists = append(next.FindingLists, internValue(&next.Findings, findingIndexes, finding, s.Findings[finding]))
			}
			lastFindings = findings
		}
		course.FindingStart, course.FindingEnd = uint32(len(next.FindingLists)-len(lastFindings)), uint32(len(next.FindingLists))
		next.Courses = append(next.Courses, course)
	}
	return &next
}

// assignPatients returns each course's patient index. New patients are numbered
// by ascending biomarker count and then by a hash of the id. The numbering
// depends neither on file order nor on the key, and patients that match few
// profiles come first, so few sets share the lowest patients, which key the differencing guard's search.
func (s *Source) assignPatients(courses []Course, hasher *Hasher) []uint32 {
	type patient struct {
		pseudonym, idHash uint64
		biomarkerCount    int
		index             uint32
	}
	// A patient's courses are usually adjacent, so the number of runs is a close bound of the number of patients.
	runCount := 0
	for index := range courses {
		if index == 0 || courses[index].PatientID != courses[index-1].PatientID {
			runCount++
		}
	}
	patients, positionOf := make([]patient, 0, runCount), make(map[string]uint32, runCount)
	assigned := make([]uint32, len(courses))
	for index := range courses {
		course := &courses[index]
		position, isKnown := positionOf[course.PatientID]
		if !isKnown {
			position = uint32(len(patients))
			positionOf[course.PatientID] = position
			patients = append(patients, patient{pseudonym: hasher.GetPseudonym(course.PatientID), idHash: xxhash.Sum64String(course.PatientID)})
		}
		patients[position].biomarkerCount += len(course.Biomarkers)
		assigned[index] = position
	}
	indexOf := make(map[uint64]uint32, len(s.Pseudonyms))
	for index, pseudonym := range s.Pseudonyms {
		indexOf[pseudonym] = uint32(index)
	}
	var added []*patient
	for position := range patients {
		var isKnown bool
		patients[position].index, isKnown = indexOf[patients[position].pseudonym]
		if !isKnown {
			added = append(added, &patients[position])
		}
	}
	slices.SortFunc(added, func(x, y *patient) int {
		return cmp.Or(x.biomarkerCount-y.biomarkerCount, cmp.Compare(x.idHash, y.idHash))
	})
	for _, patient := range added {
		patient.index = uint32(len(s.Pseudonyms))
		s.Pseudonyms = append(s.Pseudonyms, patient.pseudonym)
	}
	for index, position := range assigned {
		assigned[index] = patients[position].index
	}
	return assigned
}
