package refresh

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/duplicates"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/site/cohort"
)

// Patients yields the pseudonym and the courses of each patient of an evidence version.
// The courses are valid until the next yield.
type Patients = iter.Seq2[uint64, []cohort.Course]

// hashSet returns a hash that ignores the order and the repetitions of hashes, which it overwrites.
func hashSet(hashes []uint64) (sum uint64) {
	slices.Sort(hashes)
	for _, hash := range slices.Compact(hashes) {
		sum += hash
	}
	return sum
}

func hashPair(first, second uint64) uint64 {
	var buffer [16]byte
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer[:0], first), second))
}

// hashCourse covers the diagnosis, line, treatment and outcomes. A stated therapy stands for
// the drugs, which evidence of format 2 lacks, so that the same export has the same hash in both formats.
func hashCourse(course *cohort.Course) uint64 {
	buffer := make([]byte, 0, 128)
	for _, text := range []string{course.CancerType, course.Stage, course.Therapy} {
		buffer = append(append(buffer, text...), 0)
	}
	for _, outcome := range course.Outcomes {
		buffer = append(buffer, byte(outcome))
	}
	hash := xxhash.Sum64(append(buffer, byte(course.Line)))
	if course.Therapy != "" {
		return hash
	}
	return hashPair(hash, hashDrugs(course.Drugs))
}

func hashDrugs(drugs []string) uint64 {
	hashes := make([]uint64, 0, 8)
	for _, drug := range drugs {
		hashes = append(hashes, xxhash.Sum64String(drug))
	}
	return hashSet(hashes)
}

// hashRecord identifies a patient's record: the set of courses, each with its altered genes. It is the
// same at every site. It omits the variants, whose spelling depends on the vocabulary of the import.
func hashRecord(courses []cohort.Course) uint64 {
	courseHashes, geneHashes := make([]uint64, 0, 16), make([]uint64, 0, 64)
	for index := range courses {
		geneHashes = geneHashes[:0]
		for _, biomarker := range courses[index].Biomarkers {
			if biomarker.IsAlteration() {
				geneHashes = append(geneHashes, xxhash.Sum64String(biomarker.Gene))
			}
		}
		courseHashes = append(courseHashes, hashPair(hashCourse(&courses[index]), hashSet(geneHashes)))
	}
	return hashSet(courseHashes)
}

// hashStratum identifies the diagnoses, lines and altered genes of a patient, whatever the treatments and outcomes.
func hashStratum(courses []cohort.Course) uint64 {
	untreated := make([]cohort.Course, len(courses))
	for index, course := range courses {
		untreated[index] = cohort.Course{CancerType: course.CancerType, Stage: course.Stage, Line: course.Line, Biomarkers: course.Biomarkers}
	}
	return hashRecord(untreated)
}

// hashContent identifies all values of a patient's courses in their order, which decides the course that a packet counts.
func hashContent(courses []cohort.Course) (hash uint64) {
	findingHashes := make([]uint64, 0, 64)
	for index := range courses {
		course := &courses[index]
		findingHashes = findingHashes[:0]
		for _, biomarker := range course.Biomarkers {
			findingHashes = append(findingHashes, hashPair(xxhash.Sum64String(biomarker.Gene), xxhash.Sum64String(biomarker.Variant)))
		}
		hash = hashPair(hashPair(hash, hashCourse(course)), hashPair(hashDrugs(course.Drugs), hashSet(findingHashes)))
	}
	return hash
}

// ComputeSketch returns the sketch by which coordinators find the site's duplicates, or nil if it has none.
func ComputeSketch(catalogKey []byte, patients Patients) duplicates.Sketch {
	var records []duplicates.Record
	var contentHashes []uint64
	for _, courses := range patients {
		records = append(records, duplicates.Record{Hash: hashRecord(courses), StratumHash: hashStratum(courses)})
		contentHashes = append(contentHashes, hashContent(courses))
	}
	return duplicates.AppendDigest(duplicates.ComputeSketch(catalogKey, records), catalogKey, contentHashes)
}

// ComputeSketches adds to ComputeSketch the sketch of the records with their current cancer types under networkVocabulary, and with only
// their responses. The other outcomes follow from dates, by rules that differ between releases.
func ComputeSketches(catalogKey []byte, patients Patients, networkVocabulary *vocabulary.Vocabulary) duplicates.Sketches {
	sketches := duplicates.Sketches{Full: ComputeSketch(catalogKey, patients)}
	if sketches.Full == nil {
		return sketches
	}
	var records []duplicates.Record
	var stableCourses []cohort.Course
	currentCodes, isChanged, responseIndex := map[string]string{}, false, profile.EndpointResponse.Index()
	for _, courses := range patients {
		stableCourses = append(stableCourses[:0], courses...)
		for index := range stableCourses {
			course, storedCode := &stableCourses[index], courses[index].CancerType
			if currentCodes[storedCode] == "" {
				code, _ := notation.NormalizeStoredCode(networkVocabulary, storedCode) // A code without a successor stays.
				currentCodes[storedCode] = cmp.Or(code, storedCode)
			}
			course.CancerType, course.Outcomes = currentCodes[storedCode], cohort.Outcomes{}
			course.Outcomes[responseIndex] = courses[index].Outcomes[responseIndex]
			isChanged = isChanged || course.CancerType != storedCode || course.Outcomes != courses[index].Outcomes
		}
		records = append(records, duplicates.Record{Hash: hashRecord(stableCourses), StratumHash: hashStratum(stableCourses)})
	}
	if isChanged {
		sketches.Stable = duplicates.ComputeSketch(catalogKey, records)
	}
	return sketches
}
